"""Rot in a body that is on its way, rot in every copy, a campus that is cut off, and one that sleeps through a takedown."""
from rig import *

SIZES = [1, 1024, 1025, 61440, 61441, 2_000_000]
whole = lambda e: e["status"] == 200 and e["got"] == e["key"]
tally = lambda entries: dict(collections.Counter("short" if e["status"] == 200 and not whole(e) else e["status"] for e in entries))


def main():
    r = random.Random(SEED)
    holders, home = [Node(1 + i % 3) for i in range(6)], Node(0, flags=["--store-size", "4096"])
    pupils = [Node(0, False) for _ in range(3)]
    campus, answers = [home] + pupils, []
    sh("tc qdisc add dev lo root handle 1: htb; tc class add dev lo parent 1: classid 1:1 htb rate 200mbit burst 128k quantum 60000;"
       "tc qdisc add dev lo parent 1:1 bfifo limit 1000000")
    for holder in holders:
        sh(f"tc filter add dev lo parent 1: protocol ip u32 match ip src {holder.ip} match ip dst 127.1.0.0/16 flowid 1:1")
    boot()

    def put(size):
        body = r.randbytes(size)
        assert holders[0].put(body)["reply"]
        return sha(body), body

    def read(nodes, blobs, **how):
        entries = each(lambda x: x[0].get(*x[1], **how), [(n, blob) for n in nodes for blob in blobs], 32)
        answers.extend(entries)
        return entries

    def rot_spool(node):
        spooled = lambda: [f"{node.data}/spool/{f}" for f in os.listdir(node.data + "/spool")]
        assert until(spooled, 5, 0.01)
        time.sleep(0.3)
        assert all(flip(path, 0.999) and flip(path, 0.9) for path in spooled())  # a body arrives from its end

    for node in (home, pupils[0]):
        large = put(24 * MIB)
        spawn(rot_spool, node)
        expect(all(map(whole, got := read(pupils[:2], [large]) + read(pupils, [large]))), "rot in the spool of node %d costs no answer" % node.n, tally(got))
        time.sleep(1)
    got = read(pupils[1:2], [large], midway=lambda: expect(flip(pupils[1].files("cache")[large[0]], 0.95), "a cached copy rots as it is sent"))
    expect(all(map(whole, got)), "and that costs no answer", tally(got))

    blobs = [put(size) for size in SIZES]
    time.sleep(2)
    rotten = [path for n in holders + [home] for key, path in n.files("store").items() if key in dict(blobs) and flip(path, 0.5)]
    expect(tally(got := read(pupils, blobs)).keys() == {503}, "a blob whose copies are all rotten gets 503", tally(got))
    expect(not (left := list(filter(os.path.exists, rotten))), "and those reads have found the rot", len(rotten), left)

    blobs = [put(size) for size in SIZES]
    read(pupils[:1], blobs)
    time.sleep(2)
    rots = sum(flip(home.files("cache").get(key, ""), 0.5) for key, _ in blobs[1::2])
    for n in holders:
        sh(f"ip rule add pref 10 from {n.ip} to 127.1.0.0/16 blackhole; ip rule add pref 10 from 127.1.0.0/16 to {n.ip} blackhole")
    got = read(pupils[1:], blobs)
    expect(all(map(whole, got)), f"a campus that is cut off serves what its home has, or a laptop if the home's copy has rotted ({rots}): {tally(got)}",
           "refused sizes:", [e["size"] for e in got if not whole(e)])
    for _ in 2 * holders:
        sh("ip rule del pref 10")

    for stop, start in ((Node.pause, Node.resume), (Node.power_off, Node.start)):
        blobs = [put(size) for size in SIZES]
        assert until(lambda: all(map(whole, read(pupils[:1], blobs))), 40)
        time.sleep(1)
        each(stop, campus)
        assert cli("authority", "takedown", ROOT + "/auth", *dict(blobs), "--api", holders[0].api).returncode == 0
        time.sleep(20)
        got = sum(each(lambda n: start(n) or read([n], blobs), campus), [])
        expect(200 not in tally(got), "a campus that missed a takedown (%s) serves nothing of it" % stop.__name__, tally(got))
        expect(until(lambda: not any(key in n.files("cache") for n in campus for key in dict(blobs)), 20), "and erases it")
    expect(all(e["got"] == e["due"] for e in answers if e["status"] == 200), "no wrong byte", len(answers))


run(main)
