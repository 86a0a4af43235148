"""Who learns of a read? After each, the memory of every node is searched for the key."""
from rig import *


def learnt(node, keys):
    needles, found = {key: bytes.fromhex(key)[8:] for key in keys}, set()  # a lookup may carry the first 8 bytes
    with open(f"/proc/{node.process.pid}/mem", "rb", buffering=0) as memory:
        for line in open(f"/proc/{node.process.pid}/maps").readlines():
            span, rights = line.split()[:2]
            start, end = (int(x, 16) for x in span.split("-"))
            if rights.startswith("rw"):
                data = os.pread(memory.fileno(), end - start, start)
                found |= {key for key, needle in needles.items() if needle in data}
    return found


def main():
    r, labs = random.Random(SEED), [Node(i % 3) for i in range(7)]
    laptops = [Node(c, False) for c in (0, 0, 1, 3, 3)]
    private = [Node(c, False, ["--private"]) for c in (0, 3)]
    boot()

    def read(reader):
        blobs = {sha(b): b for b in map(r.randbytes, 2 * [500, 61441, 2_000_000])}
        for key, body in blobs.items():
            assert labs[2].put(body)["reply"] and reader.get(key, body)["status"] == 200
        absent = r.randbytes(32).hex()
        reader.get(absent, b"")
        time.sleep(1)
        return blobs, [n for n in laptops + private if n is not reader and learnt(n, [*blobs, absent])]

    for reader in (laptops[0], laptops[3]):
        _, told = read(reader)
        expect(all(n.campus == reader.campus for n in told), "no laptop of another campus learns of a read", [n.n for n in told])
    expect(told, "the search finds a key at the laptop that is its home")
    for reader in private:
        sent = reader.metric('body_bytes_total{direction="sent"}')
        blobs, told = read(reader)
        expect(not told, "no laptop learns of a private read", [n.n for n in told])
        neighbours = [n for n in laptops if n.campus == reader.campus]
        each(Node.pause, labs)  # the private node has the only copies in reach
        answers = each(lambda x: x[0].get(*x[1])["status"], [(n, blob) for n in neighbours for blob in blobs.items()])
        unknown = [r.randbytes(32).hex() for _ in range(4)]
        each(lambda key: reader.get(key, b""), unknown)
        told = [n.n for n in laptops if learnt(n, unknown)]
        each(Node.resume, labs)
        expect(not told, "nor when every lab is silent", told)
        expect(set(answers) == {503} and reader.metric('body_bytes_total{direction="sent"}') == sent, "a private node lends nothing", answers)
        assert until(lambda: all(each(lambda n: n.put(os.urandom(9))["reply"], NODES)), 80)


run(main)
