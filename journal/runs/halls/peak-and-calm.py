#!/usr/bin/env python3
"""Plays workloads at the peak, variants of them and shortened calm ones at once, each on its own cores, in about 140 s.

    peak-and-calm.py SHARED_DIR PROGRAM CORES:WORKLOAD...

A peak's row is peak.py's: its exit code, and for each phase the share in time and the p50/p99. A calm's row is as in main-job.py.
"""
import importlib, json, os, re, shutil, subprocess, sys, tempfile

main_job = importlib.import_module('main-job')
CALM = {'afternoon': dict(afternoon=90), 'lossy': dict(afternoon=90), 'lecture-hall': None}
# base, seed, campuses, nodes, labs' share, Mbit/s, bytes, sigma, round trips, buffer in ms, loss in %
VARIANTS = {
    'ten': ('campus-lost-at-peak', 31, 10, 70, 0.29, 90, 2_000_000, 0, [10, 60], 50, 1),
    'small': ('split-at-peak', 32, 8, 64, 0.25, 40, 1_000_000, 0, [10, 60], 50, 0.1),
    'deep': ('split-at-peak', 33, 8, 64, 0.5, 80, 2_000_000, 0, [10, 60], 200, 0.1),
    'twelve': ('split-at-peak', 34, 12, 72, 0.34, 50, 1_000_000, 0, [10, 60], 20, 0.1),
    'uneven': ('campus-lost-at-peak', 35, 6, 48, 0.25, 60, 2_000_000, 0.5, [20, 100], 50, 0.1),
}


def crossing_load(w, mbit):
    """The part of an uplink that gets need, for each get a second of a node."""
    fleet = w['fleet']
    return fleet['nodes'] / fleet['campuses'] * (1 - 4 / fleet['campuses']) * w['blobs']['mean_bytes'] * 8 / mbit / 1e6


def variant(shared, name):
    """Its uplinks are as full as those of the workload that it is made from."""
    base, seed, campuses, nodes, labs, mbit, size, sigma, rtt, buffer, loss = VARIANTS[name]
    w = json.load(open(f'{shared}/peak/workloads/{base}.json'))
    load = crossing_load(w, 80)
    w.update(name=name, seed=seed)
    w['fleet'].update(nodes=nodes, campuses=campuses, always_on_share=labs)
    w['blobs'].update(mean_bytes=size, sigma=sigma, **({'max_bytes': 3 * size} if sigma else {}))
    w['links'].update(wan_rtt_ms=rtt, loss_percent=loss, queue_ms=buffer)
    w['phases'][0]['events'][0]['campus_mbit_s'] = mbit
    for phase in w['phases']:
        phase['load']['gets_per_node_s'] *= load / crossing_load(w, mbit)
    return w


def start(shared, program, cores, name, out):
    os.makedirs(out + '/disks')
    env, options = dict(os.environ, AUDIT=shared + '/audit/run'), ['--temp', out + '/disks']
    command = [shared + '/peak/peak.py', program, out + '/w.json', out + '/results', *options]
    if name in CALM:
        w = json.load(open(f'{shared}/audit/workloads/{name}.json'))
        if CALM[name]:
            w['phases'] = [dict(p, seconds=CALM[name][p['name']]) for p in w['phases'] if p['name'] in CALM[name]]
        command = [env['AUDIT'], '--driftwood', program, '--out', out + '/results', *options, out + '/w.json']
    elif name in VARIANTS:
        w = variant(shared, name)
    else:
        w = json.load(open(f'{shared}/peak/workloads/{name}.json'))
    if '+' in cores:  # the audit's, and the nodes'
        cores, env['NODE_CORES'] = cores.split('+')
    json.dump(w, open(out + '/w.json', 'w'))
    return subprocess.Popen(['timeout', '-s', 'INT', '-k', '8', os.environ.get('LIMIT', '170'), 'taskset', '-c', cores, *command],
                            env=env, stdout=open(out + '/log', 'w'), stderr=subprocess.STDOUT)


def peak_rows(name, code, out):
    text = open(out + '/log').read()
    phases = re.findall(r'^\w+: \d+ of \d+ in reach, ([\d.]+)% in time, p50 (\w+) p90 \w+ p99 (\w+)', text, re.M)
    overloaded = any(p['harness'].get('overload') for p in json.load(open(out + '/results/report.json'))['phases'][2:])
    busy = ''.join(re.findall(r'busy in each 5 s:(.*)', text))
    yield f'{name} exit {code} ' + '; '.join(f'{share} {p50}/{p99}' for share, p50, p99 in phases) + ' OVER' * overloaded + busy


if __name__ == '__main__':
    shared, program = map(os.path.abspath, sys.argv[1:3])
    folder = tempfile.mkdtemp(dir='/dev/shm')
    rigs = [(rig.split(':')[1], f'{folder}/{i}', start(shared, program, *rig.split(':'), f'{folder}/{i}')) for i, rig in enumerate(sys.argv[3:])]
    for name, out, rig in rigs:
        code = rig.wait()
        main_job.show(main_job.audit_rows(name, out + '/results') if name in CALM else peak_rows(name, code, out))
    shutil.rmtree(folder, ignore_errors=True)
