#!/usr/bin/env python3
"""Runs a variant of the audit's lecture hall, and prints a line for each phase.

    run.py AUDIT_DIR PROGRAM|libtorrent OUT VARIANT[+VARIANT...]

bells: the two bells alone, with no copy on the hall's campus.  crowd: 150 laptops open one fresh 2 MB blob.
Either takes +labs (eleven on the campus), +nat, +wifi, +slow (labs have 100 Mbit/s) and +kill (the hall's labs die midway).
Any other name is one of the audit's workloads; +short keeps only a third of each phase that has load, and +70s at most that long.
All take +nolabs, +lossy (1% loss) and +NUMBER (the seed).
eduroam+tunnels is a few laptops on idle cells, most of them without UDP.
HALL_PROGRAM, if set, is run by the hall's lab machines in place of PROGRAM.
"""
import json, os, shutil, subprocess, sys

audit, program, out, name = sys.argv[1:]
base, *options = name.split('+')
bare = base in ('bells', 'crowd')
w = json.load(open(f'{audit}/workloads/{"lecture-hall" if bare else base}.json'))
if bare:
    doors, bell, _, _, second = w['phases']
    w['blobs']['preload'] = 20
    doors['seconds'] = 25
    doors['events'][0].update(at_s=0, over_s=10)
    w['phases'] = [doors, bell, second]
if base == 'crowd':
    w['fleet'].update(nodes=32, campuses=16, always_on_share=0.5)
    w['blobs'].update(mean_bytes=2000000, sigma=0)
    doors['events'][0]['count'] = 150
    bell['seconds'] = 1
    bell['load'].update(hot_keys=1, gets_per_node_s=4)
    bell['expect']['crossings'] = 2
    w['phases'].pop()
if 'labs' in options:
    w['fleet'].update(nodes=56, always_on_share=0.65, largest_campus_share=0.3)
if 'nat' in options:
    w['fleet']['behind_nat_share'] = 0.7
if 'wifi' in options:
    w['links'].update(cell_nodes=12, cell_mbit_s=400)
if 'slow' in options:
    w['links']['always_on_mbit_s'] = 100
if 'kill' in options:
    bell['events'] = [dict(at_s=0.15 if base == 'crowd' else 0.5, do='crash', campus=0, always_on=True)]
    bell['expect'] = dict(gets_in_time_percent=99)
if 'tunnels' in options:
    w['fleet'].update(nodes=16, campuses=4, largest_campus_share=0, always_on_share=0.5, behind_nat_share=1, udp_blocked_share=0.75)
    w['blobs']['preload'] = 60
    w['phases'] = [dict(name='afternoon', seconds=30, load=dict(gets_per_node_s=0.4))]
if 'short' in options:
    w['blobs']['preload'] //= 2
    w['phases'] = [p for p in w['phases'] if 'load' in p or 'events' in p]
    for p in w['phases']:
        if p['seconds'] > 60:
            p['seconds'] //= 3
for most in [int(o[:-1]) for o in options if o[:-1].isdigit() and o[-1] == 's']:
    w['phases'] = [dict(p, seconds=min(p['seconds'], most)) for p in w['phases'] if 'load' in p or 'events' in p]
if 'nolabs' in options:
    w['fleet']['always_on_share'] = 0
if 'lossy' in options:
    w['links']['loss_percent'] = 1
for seed in filter(str.isdigit, options):
    w['seed'] = int(seed)

out = os.path.abspath(out)
os.makedirs(out + '/disks', exist_ok=True)
json.dump(w, open(out + '/workload.json', 'w'))
target = ['--libtorrent']
if program != 'libtorrent':
    program = os.path.abspath(program)
    target = ['--driftwood', out + '/wrapper' if bare else program]
    with open(out + '/wrapper', 'w') as f:  # the hall's campus has no room for durable copies
        f.write(f'''#!/bin/bash
[[ "$*" == *"--campus campus-0 "* ]] && touch "${{@: -1}}.hall"
[[ -e $3.hall && "$*" == *--always-on* ]] && exec {os.environ.get("HALL_PROGRAM", program)} "$@" --store-size 1
[[ -e $3.hall ]] && exec {program} "$@" --store-size 1
exec {program} "$@"
''')
    os.chmod(out + '/wrapper', 0o755)
with open(out + '/output', 'w') as log:
    subprocess.run([audit + '/run', *target, '--temp', out + '/disks', '--out', out + '/results', out + '/workload.json'], stdout=log, stderr=log)
shutil.rmtree(out + '/disks')
print(os.path.basename(program), name, open(out + '/output').read().splitlines()[-1].split('|')[0][:40], flush=True)
subprocess.run([os.path.dirname(os.path.abspath(__file__)) + '/summary.py', out + '/results'])
