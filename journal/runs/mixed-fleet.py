#!/usr/bin/env python3
# usage: NEW=program mixed-fleet.py OLD-PROGRAM, with the harness of the shared cases on PYTHONPATH.
# Upgrades 60 labs one at a time under load. One that was switched off comes back with the old program after the others share lists.
import sys

sys.dont_write_bytecode = True
from checks import *

NEW = os.environ["NEW"]


def changes(labs, last={}):  # since the last call, as far as the running processes have counted
    def opened(n):
        body = n.call("GET", "/metrics")[1].decode()
        count = sum(int(l.split()[-1]) for l in body.splitlines() if l.startswith("driftwood_configurations_opened_total"))
        was, last[n.p.pid] = last.get(n.p.pid, 0), count
        return count - was
    counts = pmap(opened, [n for n in labs if n.p], 8)
    return "%d by %d labs" % (sum(counts), sum(c > 0 for c in counts))


def stop(n):
    n.p.terminate()
    n.p.wait()
    n.p = None


def upgrade(n, join):
    stop(n)
    n.start(join, NEW)
    if until(lambda: n.call("GET", "/readyz?voting")[0] == 200, 60, 0.05) is None:
        broken("%s has no votes back after a minute" % n.id)


def main():
    labs = fleet(opt("LAYOUT", "12,12,12,12,12"))
    boot(labs, 20)
    say("changes:", changes(labs))
    old, new = reader(0, labs[:3]), reader(1, labs[:3])
    stop(new)
    new.start(labs[:3], NEW)
    until(new.ready, 30)
    keys = fill(300, labs)
    straggler = labs[-1]
    stop(straggler)
    load, absences, probing = Load(keys, [old, new], 20, 4), collections.Counter(), [True]

    def probe_absent():
        while probing:
            absences.update(absent(1, [old, new]))
            time.sleep(0.25)
    threading.Thread(target=probe_absent, daemon=True).start()

    def phase(name, seconds=0):
        time.sleep(seconds)
        say(name, "| changes:", changes(labs), "| so far: gets", dict(load.g), "puts", dict(load.p), "absent keys", dict(absences))

    for i, n in enumerate(R.sample(labs[:-1], len(labs) - 1)):
        upgrade(n, labs[:3])
        if i == len(labs) // 2:
            phase("half are upgraded", 30)
    phase("all are upgraded")
    phase("they share lists", 150)
    straggler.start(labs[:3])
    phase("an old one is back", 45)
    upgrade(straggler, labs[:3])
    phase("it is upgraded", 150)
    for n in labs[4::5]:
        stop(n)
    phase("a campus is off", 30)
    probing.clear()
    load.stop(put_share=0.99)
    for me in old, new:
        works([me], 80)
        serves(keys, [me])
    crashed()


run(main)
