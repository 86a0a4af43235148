"""Three labs' caches have all the spare disk when the store, and then the machine's owner, need it."""
from rig import *

free = lambda node: shutil.disk_usage(node.disk).free // MIB
cached = lambda node: int(node.metric('disk_bytes{in="cache"}')) // MIB


def reserve(path, mib):  # takes room on the disk, and none in its image
    with open(path, "wb") as f:
        os.posix_fallocate(f.fileno(), 0, mib * MIB)


def main():
    r, labs = random.Random(SEED), [Node(i) for i in range(3)]
    for lab in labs:
        lab.own_disk("16G")
    boot()
    for lab in labs:
        lab.kill()
        for _ in range(120):
            reserve(f"{lab.data}/cache/{r.randbytes(32).hex()}.{50 * MIB}", 50)
        lab.start()
    time.sleep(6)
    expect(all(cached(n) == 6000 for n in labs), "a large cache outlasts a restart", each(cached, labs))
    for lab in labs:
        reserve(lab.disk + "/owner", free(lab) - 2000)
    expect(until(lambda: all(cached(n) <= 2048 for n in labs), 60), "the cache gives way to the owner", each(cached, labs))
    for lab in labs:
        reserve(lab.disk + "/owner2", free(lab) - 530)  # the store leaves 512 MiB
    bodies = [r.randbytes(size) for size in [64 * MIB] + 40 * [2_000_000, 1024, 61441] + [64 * MIB]]
    puts = each(lambda body: random.choice(labs).put(body), bodies, 6)
    expect(all(p["reply"] for p in puts), "the cache gives way to the store", collections.Counter(p.get("error") for p in puts), each(cached, labs), each(free, labs))
    keys = {p["key"] for p in puts if p["reply"]}
    expect(all(n.sound(keys) == keys for n in labs), "all is on three disks")
    for lab in labs:
        reserve(lab.disk + "/owner3", free(lab) - 20)
    time.sleep(6)
    puts = [labs[0].put(r.randbytes(size)) for size in (64 * MIB, 2_000_000, 1000)]
    expect(all(p["reply"] for p in puts), "so it does on a disk that has no other room", [p.get("error") for p in puts], each(cached, labs), each(free, labs))


run(main)
