#!/usr/bin/env python3
"""Prints a run of the audit in a few lines: each phase's figures, and what its slowest first reads waited for.

    summary.py RESULTS_DIR [SLOWEST]

A get's time is split into its own bytes on its link, the bytes of its node's other gets meanwhile, and the rest.
SLOWEST lists so many of the gets whose rest was longest.
"""
import collections, json, sys

BODY_BYTES_PER_MS = 100e6 / 8 / 1000 * 0.95  # a laptop's link, less headers


def ms(value):
    return 'miss' if value is None else f'{value:.0f}'


def split(get, others, is_lab):
    rate = BODY_BYTES_PER_MS * (10 if is_lab else 1)
    end = lambda g: g['t'] + g['ms'] / 1000
    shared = sum(g['size'] * max(0, min(end(get), end(g)) - max(get['t'], g['t'])) / (g['ms'] / 1000)
                 for g in others if g['key'] != get['key'])
    own = get['size'] / rate
    beside = max(0, min(shared / rate, get['ms'] - own))
    return own, beside, get['ms'] - own - beside


def print_tail(phase, history, slowest):
    nodes = {n['node']: n for n in phase['cost']['nodes']}
    gets = [h for h in history if h['phase'] == phase['name'] and h['op'] == 'get' and h.get('size') and h['node'] in nodes and not h.get('excluded')]
    fetched = collections.defaultdict(list)
    for g in gets:
        if g.get('hops'):
            fetched[g['node']].append(g)
    first = sorted((g for g in gets if g.get('first_read')), key=lambda g: -g['ms'])
    parts = [split(g, fetched[g['node']], nodes[g['node']]['always_on']) for g in first]
    if len(first) >= 1000:
        top = parts[:len(first) // 100]
        rests = sorted(p[2] for p in parts)
        print('  slowest 1%: own {:.0f}, beside {:.0f}, rest {:.0f};'.format(*(sum(column) / len(top) for column in zip(*top))),
              'rest of all:', '/'.join(ms(rests[int(q * len(rests))]) for q in (.5, .99, .999)))
    for g, p in sorted(zip(first, parts), key=lambda pair: -pair[1][2])[:slowest]:
        print(f"   {g['t']:.2f} {g['node']} campus {nodes[g['node']]['campus']} {g['key'][:4]} {g['size'] // 1000} kB {g['outcome']}", *map(ms, p))


report = json.load(open(sys.argv[1] + '/report.json'))
history = [json.loads(line) for line in open(sys.argv[1] + '/history.jsonl')]
for p in report['phases']:
    good, first, floor, cost = p['gets']['within_2s'], p['first_reads'], p['first_read_floor'], p['cost']
    if good['of']:
        moved = f"{cost['crossings']:.2f} x" if cost['crossings'] else f"{cost['bytes_per_byte']:.2f} B/B, puts {ms(p['puts']['p99_ms'])}"
        print(f" {p['name']}: {good['good']}/{good['of']}, all {ms(p['gets']['p50_ms'])}/{ms(p['gets']['p99_ms'])},",
              f"first {ms(first['p50_ms'])}/{ms(first['p99_ms'])} ({ms(floor['p50_ms'])}/{ms(floor['p99_ms'])}), {moved},",
              f"cpu {sum(n['cpu_seconds'] for n in cost['nodes']) / p['seconds']:.1f} {p['harness']['cpu_busy_percent']:.0f}%", *['OVERLOADED'][:len(p['harness'].get('overload', []))])
        print_tail(p, history, int(sys.argv[2]) if sys.argv[2:] else 0)
    for c in p['checks'] or []:
        if c['result'] not in ('ok', 'n/a') or c['name'] == 'maintenance_bytes_s':
            print(f"  {p['name']} {c['name']} {c['result']}: {c.get('got', '')[:60]}", *(e[:150] for e in c.get('examples', [])[:1]))
