#!/usr/bin/env python3
"""Plays shortened forms of afternoon, lossy, lecture-hall and busy-hosts at once on 32 cores, in under five minutes.

    main-job.py AUDIT_DIR PROMISES_DIR PROGRAM DRIFTWOOD_BENCH

Small puts are timed first, while busy-hosts boots. A row is gets late/of, first reads' p50/p90/p99 in ms,
crossings (x) or bytes sent for each delivered (b), the nodes' cores (c), and puts' p99.
"""
import json, os, re, shutil, subprocess, sys, tempfile, time

SECONDS = {
    'afternoon': dict(afternoon=110, settle=20),
    'lossy': dict(afternoon=110, settle=20),
    'lecture-hall': {'doors-open': 40, 'morning': 50, 'afternoon': 80},
}
CORES = {'afternoon': '4-12', 'lossy': '13-21', 'lecture-hall': '22-31'}
LIMIT = 292


def start(cores, log, *command, limit=LIMIT):
    left = max(1, int(began + limit - time.time()))
    return subprocess.Popen(['timeout', '-s', 'INT', '-k', '8', str(left), 'taskset', '-c', cores, *command], stdout=open(log, 'w'), stderr=subprocess.STDOUT)


def shorten_busy_hosts(folder):
    """Its churn lasts 15 s, not 45, and it ends with the last phase of P16."""
    text = open(folder + '/scenarios.py').read()
    for old, new in [('on a busy host", 45)', 'on a busy host", 15)'),
                     (', w.recovery("P25", "every lab restarts, on a busy host", least=100))\n    await w.read_back()', ')')]:
        assert text.count(old) == 1
        text = text.replace(old, new)
    open(folder + '/scenarios.py', 'w').write(text)


def ms(value):
    return 'miss' if value is None else f'{value:.0f}'


def audit_rows(name, results):
    report = json.load(open(results + '/report.json'))
    yield f"{name} {report['verdict']} {report.get('stopped', '')[:30]} " + '+'.join(ms(p['seconds']) for p in report['phases'])
    for p in report['phases']:
        gets, first, cost = p['gets']['within_2s'], p['first_reads'], p['cost']
        if gets['of']:
            cores = sum(n['cpu_seconds'] for n in cost['nodes'] or []) / max(1, p['seconds'])
            moved = f"{cost['crossings']:.3f}x" if cost['crossings'] else f"{cost['bytes_per_byte']:.3f}b put {ms(p['puts']['p99_ms'])}"
            yield (f" {p['name'][:4]} {gets['of'] - gets['good']}/{gets['of']} " + '/'.join(ms(first[f'p{q}_ms']) for q in (50, 90, 99))
                   + f" {cores:.2f}c {moved}" + ''.join(' OVER ' + o[:22] for o in (p['harness'].get('overload') or [])[:1]))
        if p['name'] == 'quiet':
            yield f" quiet {cost['node_bytes_s']['mean']:.0f}/{cost['node_bytes_s']['max']:.0f} B/s, repeats {p.get('repeats', 0)}"
        yield from [f" !{p['name'][:4]} {c['name'][:25]} {c['result']} {c.get('got', '')[:22]}" for c in p['checks'] or [] if c['result'] not in ('ok', 'n/a')][:2]


def busy_rows(verdicts):
    text = open(verdicts).read()
    phases = re.findall(r'busy-hosts[^:]*: (.*?),? on a busy host, gets in time: \d+ of (\d+) \(([\d.]+)%\) p50 (\w+) ms.*?(\d+)% busy;(.*)', text)
    yield 'busy ' + '; '.join(f'{what.split()[-1][:5]} {share} n{of} {p50}ms {busy}%' for what, of, share, p50, busy, _ in phases)
    upkeep = max(map(int, re.findall(r'(\d+) B/s on machine', text)), default=0)
    yield f" upkeep {upkeep} " + ' '.join(re.findall(r'^BROKEN.*|^UNFINISHED', text, re.M))
    yield ' ' + (min(phases, key=lambda p: float(p[2]))[5][:75] if phases else text[-150:])


def put_rows(log):
    text = open(log).read()
    yield '; '.join(' '.join(line.replace('1.0 KiB x32', '').split()) for line in text.splitlines() if re.match(r'put .* x32|get .* x32.*second|.*error', line))[:260] or text[-150:]


def show(rows):
    try:
        for row in rows:
            print(row)
    except Exception as e:  # one rig's failure must not hide the others' figures
        print('no figures:', repr(e)[:120])


if __name__ == '__main__':
    audit, promises, program, bench = map(os.path.abspath, sys.argv[1:])
    began, out = time.time(), tempfile.mkdtemp(dir='/dev/shm')
    shorten_busy_hosts(shutil.copytree(promises, out + '/promises'))
    seeds = {'1': '0-1', '2': '2-3'}
    rigs = [start(cores, f'{out}/busy{seed}.log', sys.executable, out + '/promises/check.py', program, 'busy-hosts', '--seed', seed, '--out', out + '/records')
            for seed, cores in seeds.items()]
    start('8-15', out + '/puts.log', bench, program, '--only', 'blobs', '--sizes', '1KiB', '--span', '1s', limit=24).wait()
    for name, seconds in SECONDS.items():
        w = json.load(open(f'{audit}/workloads/{name}.json'))
        w['phases'] = [dict(p, seconds=seconds.get(p['name'], p['seconds'])) for p in w['phases']]
        os.makedirs(f'{out}/{name}/disks')
        json.dump(w, open(f'{out}/{name}.json', 'w'))
        rigs.append(start(CORES[name], f'{out}/{name}.log', audit + '/run', '--driftwood', program,
                          '--temp', f'{out}/{name}/disks', '--out', f'{out}/{name}/results', f'{out}/{name}.json'))
    for rig in rigs:
        rig.wait()
    for judge in [start('0-31', f'{out}/verdicts{seed}', sys.executable, out + '/promises/judge.py', f'{out}/records/busy-hosts-{seed}.jsonl', '--figures', limit=LIMIT + 30)
                  for seed in seeds]:
        judge.wait()
    for name in SECONDS:
        show(audit_rows(name, f'{out}/{name}/results'))
    for seed in seeds:
        show(busy_rows(f'{out}/verdicts{seed}'))
    show(put_rows(out + '/puts.log'))
    shutil.rmtree(out, ignore_errors=True)
