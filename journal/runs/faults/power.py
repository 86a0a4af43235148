"""Every lab loses power, and all that it had not synced, in a flood of puts. Each holder that a receipt named must still have the blob."""
from rig import *


def main():
    r, labs, bodies = random.Random(SEED), [Node(i % 3) for i in range(5)], {}
    for lab in labs:
        lab.own_disk("2G")
    boot()
    for _ in range(4):
        receipts, cut = [], threading.Event()

        def flood(r):
            while not cut.is_set():
                body = r.randbytes(r.choice([0, 9, 1023, 1024, 1025, 1300] * 6 + [61439, 61440, 61441]))
                receipt = random.choice(labs).put(body)["reply"]
                if receipt:
                    receipts.append(receipt)
                    bodies[receipt["key"]] = body

        seeds = [r.random() for _ in range(10)]
        clients = [spawn(flood, random.Random(seed)) for seed in 2 * seeds]  # two clients put each blob, at about the same time
        time.sleep(r.uniform(1.5, 3))
        for lab in labs:
            lab.pause()
            with open(lab.disk + "/unsynced", "w") as f:
                f.write("x")
            lab.lose_unsynced()
        cut.set()
        each(Node.power_off, labs)
        each(threading.Thread.join, clients)
        for lab in labs:
            sh("umount " + lab.disk)
            lab.mount()
        expect(not sh(f"cat {ROOT}/*/unsynced 2>/dev/null; true"), "the cut loses unsynced writes")
        has = {lab.id: lab.sound(bodies) for lab in labs}
        lacking = [(x["key"], x["size"], holder) for x in receipts for holder in x["holders"] if x["key"] not in has[holder]]
        expect(receipts and not lacking, "every named holder has its copy", len(receipts), "receipts", lacking[:5])
        each(Node.start, labs)
        read = lambda: collections.Counter(each(lambda x: random.choice(labs).get(x["key"], bodies[x["key"]])["status"], receipts[-150:]))
        before = read()
        expect(404 not in before, "no false 404 before the vouch", dict(before))
        until(lambda: all(len(n.json("GET", "/v1/status")["reply"]["successors"]) >= 4 for n in labs), 40)
        cli("authority", "vouch", ROOT + "/auth", "--no-disk-was-restored", "--api", labs[0].api)
        expect(until(lambda: all(each(lambda n: n.put(os.urandom(9))["reply"], 4 * labs)), 80), "puts work after the vouch")
        after = read()
        expect(set(after) == {200}, "all is served", dict(after))


run(main)
