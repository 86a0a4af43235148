"""Classes read fresh blobs while their homes and holders fail in mid-transfer, beside steady gets, puts and editions."""
from load import *

PLACES = [0, 0x6A09E667F3BCC908, 0xBB67AE8584CAA73B, 0x3C6EF372FE94F82B, 0xA54FF53A5F1D36F1, 0x510E527FADE682D1]
UPLINK = 200e6 / 8
doomed, rotted, failing = [], set(), set()


def home(key, campus):
    def distance(node):
        gaps = [(int(key[:16], 16) - place - int(node.id, 16)) % 2**64 for place in PLACES]
        return min(min(gap, 2**64 - gap) for gap in gaps)

    homes = labs(campus) or [n for n in NODES if n.campus == campus and "--private" not in n.flags]
    return min([n for n in homes if n not in failing], key=distance)


def doomed_get(r):
    if doomed:
        key = r.choice(doomed)
        r.choice(NODES).get(key, bodies[key], "doomed", local=r.random() < 0.2)


def race(r):
    """A campus asks before a put, during it, and the moment that it is acknowledged."""
    key, campus = fresh(r, 2_000_000 if r.random() < 0.08 else r.choice(SMALL)), r.randrange(4)
    readers = [n for n in NODES if n.campus == campus]
    for node in r.sample(readers, 2):
        later(node.get, key, bodies[key], "racing")
        time.sleep(r.choice([0, 0.002, 0.05]))
    if put(r.choice(NODES), key):
        for node in r.sample(readers, 3):
            later(node.get, key, bodies[key], "just put")


def rot(r):
    """Every cached copy of a blob, and two durable ones. Each is then read."""
    key = r.choice(acked[:-10] or acked)
    if key in rotted:
        return
    rotted.add(key)
    holders = [n for n in labs() if key in n.files("store")]
    victims = [(n, "cache") for n in NODES] + [(n, "store") for n in r.sample(holders, 2 if len(holders) > 3 else 0)]
    hit = [(n, where) for n, where in victims if flip(n.files(where).get(key, ""), r.random())]
    for node, where in hit:
        note(op="rot", at=node.n, key=key, where=where)
    for node in r.sample(NODES, 3) + [n for n, _ in hit]:
        node.get(key, bodies[key], "rotted")


def take_down(keys, at):
    note(op="ordering", keys=keys)
    if cli("authority", "takedown", ROOT + "/auth", *keys, "--api", at.api).returncode == 0:
        note(op="ordered", keys=keys)
        doomed.extend(keys)


def watch_order(node, key):
    if until(lambda: node.json("GET", "/v1/takedowns/" + key)["reply"].get("taken_down"), 30, 0.2):
        note(op="knows", at=node.n, key=key)
        node.get(key, bodies[key], "doomed")


def fail(kind, node, key, seconds):
    if kind in ("cut", "cut campus"):
        with cut_off([n for n in NODES if n is node or kind == "cut campus" and n.campus == node.campus]):
            time.sleep(2 * seconds)
    elif kind == "pause":
        node.pause()
        time.sleep(2 * seconds)
        node.resume()
    elif kind == "rot":
        spooled = [f"{node.data}/spool/{f}" for f in os.listdir(node.data + "/spool")]
        hits = [flip(path, 0.1) for path in spooled] + [flip(node.files(w).get(key, ""), 0.9) for w in ("store", "cache")]
        note(op="rot", at=node.n, key=key, where="transit", hits=sum(hits))
    else:
        node.kill() if kind == "kill" else node.power_off()
        if kind in ("wipe", "restore"):
            node.wipe() if kind == "wipe" else node.restore()
        time.sleep(seconds)
        node.start()
    for old in doomed + acked[-8:]:  # its first answers are the likeliest to be wrong
        later(node.get, old, bodies[old], "on return")
    failing.discard(node)


def lesson(kind, whom, size, campus, old):
    key, delay, seconds = fresh(R, size), R.uniform(0.25, 0.7) * size / UPLINK, R.uniform(3, 7)
    holders = []
    until(lambda: holders.extend(put(random.choice([n for n in labs() if n.campus != campus and n not in failing]), key)) or holders, 15)
    afar = [n for n in holders if n.campus != campus and n not in failing]
    if not afar:
        return say("no lesson for", kind, whom)
    victim = home(key, campus) if whom == "home" else afar[0]
    pupils = [n for n in NODES if n.campus == campus and not n.lab]
    for node in pupils[1:]:
        later(node.get, key, bodies[key], "class")
    time.sleep(0 if kind == "takedown" else delay)
    note(op="fault", kind=kind, whom=whom, at=victim.n, key=key, size=size)
    later(pupils[0].get, key, bodies[key], "class")
    if kind == "takedown":
        for node in NODES:
            later(watch_order, node, key)
        return take_down([key, old.pop(), old.pop(0)], victim)
    failing.add(victim)
    later(fail, kind, victim, key, seconds)


def lecture(owner, editions):
    """One writer, so each change's outcome is known: a key, or none for a withdrawn course."""
    r = random.Random(SEED)
    while not stopping.wait(1):
        what = r.choice(["publish", "publish", "revert", "withdraw", "withdraw edition"])
        key = r.choice(editions[:3] if what == "revert" else editions[3:])
        if what == "withdraw":
            change(owner, "solo", what, "DELETE", "", to=[None])
            time.sleep(1.5)
            continue
        made = change(owner, "solo", "revert" if what == "revert" else "publish", "PUT", "", {"key": key}, to=[key])
        if made and what == "withdraw edition":
            time.sleep(0.7)
            change(owner, "solo", what, "DELETE", "/editions/%d" % made["number"], to=[k for k in editions + [None] if k != key])


def co_lecture(owner, assistant, editions):
    r = random.Random(SEED)
    publish = lambda node: change(node, "duet", "publish", "PUT", "", {"key": r.choice(editions)})
    while not stopping.wait(1):
        change(owner, "duet", "share", "PUT", "/shared/" + assistant.id)
        for writers in ([assistant], [owner, assistant], [owner], [owner, assistant]):
            each(publish, writers)
            stopping.wait(1)
        later(publish, assistant)
        until(lambda: change(owner, "duet", "unshare", "DELETE", "/shared"), 5, 1)
        publish(assistant)


def main():
    for i in range(12):
        Node(i % 3)
    small_cache = ["--cache-size", "100MiB"]
    laptops = [Node(c, False, small_cache) for c in (0, 0, 0, 1, 1, 2, 2, 3, 3, 3)]
    private = [Node(c, False, small_cache + ["--private"]) for c in (0, 3)]
    guest = Node(1, False, small_cache)
    sh("nft 'add table ip nat1; add chain ip nat1 c { type filter hook input priority 0; };"
       f"add rule ip nat1 c ip daddr {guest.ip} ip saddr != 127.0.0.1 ct state new drop'")
    sh("tc qdisc add dev lo root handle 1: htb; tc filter add dev lo parent 1: prio 1 protocol ip u32 match ip src 127.0.0.1 flowid 1:0")
    for c in range(1, 5):  # each campus has one uplink
        sh(f"tc class add dev lo parent 1: classid 1:{c} htb rate {UPLINK * 8:.0f}bit burst 128k quantum 60000 &&"
           f"tc qdisc add dev lo parent 1:{c} bfifo limit 1000000 &&"
           f"tc filter add dev lo parent 1: prio 1 protocol ip u32 match ip src 127.{c}.0.0/16 match ip dst 127.{c}.0.0/16 flowid 1:0 &&"
           f"tc filter add dev lo parent 1: prio 2 protocol ip u32 match ip dst 127.{c}.0.0/16 flowid 1:{c}")
    for lab in labs(0):  # no room for large blobs, so this campus's homes must relay them
        lab.flags += ["--store-size", "1MiB"]
    boot()
    for size in [0] + 3 * SMALL + 4 * [2_000_000]:
        put(R.choice(NODES), fresh(R, size))
    old = [fresh(R, size) for size in (500, 1024, 1025, BLOCK, BLOCK + 1, 2_000_000)]  # in every cache and backup, until taken down
    for key in old:
        put(NODES[1], key)
        each(lambda n: n.get(key, bodies[key]), NODES)
    owner, assistant = laptops[5], laptops[3]
    texts = [b"edition %d" % i for i in range(16)]
    editions = each(lambda text: json.loads(cli("publish", folder({"a": text}), "--json", "--api", owner.api).stdout)["key"], texts, 4)
    for name in ("solo", "duet"):
        assert change(owner, name, "publish", "PUT", "", {"key": editions[0]}, to=editions[:1])
    for node in (laptops[0], NODES[4]):
        node.json("PUT", "/v1/follows/solo")
    for node in NODES:
        node.back_up()

    def open_course(r):
        node, name = r.choice(NODES), r.choice(["solo", "solo", "duet"])
        ref = r.choice([name, name + "@" + owner.id])
        if name == "duet" or r.random() < 0.4:
            return note(op="name", name=name, **node.json("GET", "/v1/courses/" + ref))
        way = r.choice(["files", "dav", "s3"])
        entry, text = node.http("GET", f"/{way}/{ref}/a")
        note(op="file", name=name, way=way, edition=dict(zip(texts, editions)).get(text), **entry)

    for rate, f in ((40, any_get), (3, absent_get), (8, doomed_get), (5, race), (1, rot), (15, open_course)):
        steadily(rate, f)
    later(lecture, owner, editions)
    later(co_lecture, owner, assistant, editions)
    kinds = [(k, w) for k in ("kill", "pause", "reboot", "wipe", "restore", "cut", "cut campus", "rot") for w in ("home", "holder")]
    sizes = R.sample(4 * [64 * MIB] + 5 * [12 * MIB] + 7 * [2_000_000], 16)
    plan = [(*k, s) for k, s in zip(kinds, sizes)] + [("takedown", "holder", s) for s in (2_000_000, 64 * MIB)]
    R.shuffle(plan)
    began = now()
    for i, (kind, whom, size) in enumerate([("takedown", "holder", 12 * MIB)] + plan):
        until(lambda: len(failing) < 2, 20)
        lesson(kind, whom, size, R.choice([0, 0, 0, 3, 3, 1] if kind != "takedown" else [0, 3]), old)
        time.sleep(max(2, began + 8 * (i + 1) - now()))
    until(lambda: not failing, 30)
    stop_clients()

    kept = set(judge.acknowledged(record())) & set(bodies) - set(doomed)
    for entry in record():  # rot is only promised to be found once it is read
        if entry["op"] == "rot" and entry["where"] != "cache":
            NODES[entry["at"]].get(entry["key"], bodies[entry["key"]], local=True)
    copies = collections.Counter()

    def mended():
        copies.clear()
        for keys in each(lambda n: n.sound(kept), labs(), 3):
            copies.update(keys)
        return min(copies[key] for key in kept) >= 3

    expect(until(mended, 60, 3), "three sound copies of all within 60 s", dict(collections.Counter(copies[k] for k in kept)),
           [k for k in kept if copies[k] < 3][:5])
    each(lambda key: random.choice(NODES).get(key, bodies[key], "last"), kept, 6)
    each(lambda n: [n.get(key, bodies[key], "last doomed") for key in doomed], NODES)
    left = [f"{d}/{f}" for n in NODES for d, _, names in os.walk(n.data) for f in names if is_doomed(f"{d}/{f}")]
    expect(not left, "no disk keeps what was taken down", left[:5])
    expect(guest.metric("guest") == 1, "the guest is one")
    judge_record(*judge.BLOBS, *judge.TAKEDOWNS, *judge.EDITIONS, *judge.WITHDRAWALS)


def is_doomed(path):
    try:
        start = open(path, "rb").read(400)
    except OSError:
        return False
    return any(key in path or bodies[key][:400] == start for key in doomed)


run(main)
