#!/usr/bin/env python3
"""A lab is off while a blob is taken down. Its neighbour on the campus misses the takedown too, and takes itself for informed.
The lab returns. The neighbour answers at once, and the other campuses after DELAY ms each way. It must not serve the blob.
MODE=revoked: the neighbour was expelled just before, and is shunned. MODE=blip: its link was down for some seconds.
HOW is "reboot", "restart" or "sleep". CONTROL=1 leaves the links fast.
MODE=dead plays no takedown: the other campuses are gone, and it prints how long the lab's first get waits.
It needs the cases' machines.py and checks.py on PYTHONPATH, Go and /dev/net/tun."""
from checks import *
import machines

MODE, HOW = opt("MODE", "revoked"), opt("HOW", "reboot")


def order(at, *words):
    done = at.inside(cli, "authority", words[0], ROOT + "/auth", *words[1:], "--api", at.api)
    assert done.returncode == 0, done.stderr


def watch(lab, key, last):
    began, seen = time.time(), collections.defaultdict(list)
    while time.time() - began < 40 and not seen[last]:
        seen[lab.get(key)[0]].append(round(time.time() - began, 2))
        time.sleep(0.02)
    say({status: "%d from %s to %s s" % (len(at), at[0], at[-1]) for status, at in seen.items() if status and at})
    return seen


def main():
    labs = machines.labs("2,2,2,2")
    boot(labs, 15)
    keys = fill(40, labs, size=5000)
    lab, stale = [n for n in labs if n.campus == 3]
    rest = [n for n in labs if n.campus != 3]
    key = R.choice([k for k in keys if k in lab.keys()])
    {"reboot": lab.power_off, "restart": lab.kill, "sleep": lab.pause}[HOW]()
    if MODE == "dead":
        for n in rest:
            n.set(Down=True)
    else:
        order(rest[0], "revoke", stale.id) if MODE == "revoked" else stale.set(Down=True)
        time.sleep(2)
        order(rest[0], "takedown", key)
        assert until(lambda: all(n.get(key)[0] == 410 for n in rest), 15) is not None
        for n in [] if opt("CONTROL", 0) else rest:
            n.set(Delay=opt("DELAY", 400))
    time.sleep(4)
    stale.set(Down=False)
    lab.resume() if HOW == "sleep" else lab.start([stale] + rest[:2])
    seen = watch(lab, key, 200 if MODE == "dead" else 410)
    if MODE != "dead" and seen[200]:
        broken("the taken-down blob was served %d times, though machines in reach had the order" % len(seen[200]))
    elif not seen[200 if MODE == "dead" else 410]:
        broken("it gave no answer in 40 s")


run(main)
