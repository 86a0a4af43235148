"""Open-loop clients, and demands that something works again in time."""
from rig import *

BLOCK = 60 << 10
SMALL = [1, 100, 1023, 1024, 1025, 1200, BLOCK - 1, BLOCK, BLOCK + 1, 2 * BLOCK, 2 * BLOCK + 1]
FORTY_ROUNDS = 80
R = random.Random(SEED)
bodies, acked, won, threads, gone, destroyed = {}, [], [], [], set(), set()
stopping = threading.Event()


def later(f, *args):
    threads.append(spawn(f, *args))


def members():
    return [n for n in NODES if n not in gone]


def running():
    return [n for n in NODES if n.process]


def labs(campus=None):
    return [n for n in members() if n.lab and campus in (None, n.campus)]


def fresh(r, size):
    body = r.randbytes(size) if size <= 2 * MIB else r.randbytes(size // 64 + 1) * 63 + r.randbytes(size // 64 - 63)
    key = sha(body)
    bodies[key] = body
    return key


def put(node, key):
    holders = node.put(bodies[key], key)["reply"].get("holders", [])
    if holders and len(bodies[key]) <= 2 * MIB:
        acked.append(key)
    return [n for n in NODES if n.id in holders]


def change(node, name, what, method, path, body=None, **more):
    return note(op="change", name=name, what=what, **more, **node.json(method, "/v1/courses/" + name + path, body))["reply"]


def steadily(rate, f):
    def tick():
        for i in range(10**9):
            if stopping.wait(1 / rate):
                return
            later(f, random.Random(f"{SEED} {f.__name__} {i}"))

    later(tick)


def stop_clients():
    stopping.set()
    note(op="calm")
    for thread in threads:
        thread.join()
    say("the faults are over")


def any_get(r):
    key, node = r.choice(acked[-30:] if r.random() < 0.4 else acked), r.choice(members())
    size = len(bodies[key])
    node.get(key, bodies[key], "steady", sorted(r.sample(range(size + 1), 2)) if size and r.random() < 0.15 else None)


def absent_get(r):
    r.choice(members()).get(r.randbytes(32).hex(), b"", "absent")


def any_put(r):
    """Another node reads it the moment that it is acknowledged."""
    key = fresh(r, 2_000_000 if r.random() < 0.03 else r.choice(SMALL[1:]))
    if put(r.choice(members()), key):
        r.choice(members()).get(key, bodies[key], "just put")


def census(nodes):
    """The holders of each sound copy on these machines' disks."""
    keys, holders = set(bodies), collections.defaultdict(set)
    for node, held in zip(nodes, each(lambda n: n.sound(keys), nodes, 3)):
        for key in held:
            holders[key].add(node.n)
    return holders


def order(*words, at):
    done = cli("authority", words[0], ROOT + "/auth", *words[1:], "--api", at.api)
    expect(done.returncode == 0, "the operator can " + words[0], *[done.stderr] * bool(done.returncode))


def await_votes(nodes, after):
    demand(after, nodes, "votes are back")


def probe(want, node, nodes, mark):
    """Makes the calls by which judge.WANTS tells whether something works at a node."""
    ask = lambda op, path, **more: [note(op=op, **more, **mark, **node.json("GET", path))]
    ring = sorted(n.id for n in nodes)
    after = lambda position: next((x for x in ring if x >= position), ring[0])
    if want == "puts work":
        return [node.put(bodies[key], key, **mark) for key in (fresh(random, 40), fresh(random, 3000))]
    if want == "stored blobs are served":
        return [node.get(key, bodies[key], "probe", **mark) for key in random.choices([k for k in acked if k not in destroyed], k=8)]
    if want in ("names are confirmed", "names open"):
        return ask("name", "/v1/courses/solo", name="solo")
    if want == "titles open":
        return sum([ask("title", "/v1/courses/" + name, name=name) for name in won[-2:] + random.choices(won, k=2)], [])
    if want == "searches are complete":
        return ask("search", "/v1/catalogue?q=zebra&limit=1000")
    if want == "votes are back":
        return [note(op="ready", **mark, **node.http("GET", "/readyz?voting")[0])]
    if want == "the ring is right":
        entry = node.json("GET", "/v1/status")
        first = [peer["id"] for peer in entry.pop("reply").get("successors", [])[:1]]
        return [note(op="successor", got_id=first, due_id=[after(node.id + "0")], **mark, **entry)]
    if want == "lookups find the owner":
        key = os.urandom(32).hex()
        return ask("lookup", "/v1/lookup/" + key, due_id=after(key[:16]))
    return [node.get(os.urandom(32).hex(), b"", "absent", **mark) for _ in range(4)]


def insist(want, after, sweep, limit):
    """Sweeps until two in a row are good, or a call that began after the limit is bad."""
    began, good = now(), []
    mark = dict(want=want, after=after, deadline=began + limit)
    while len(good) < 2:
        swept = now()
        bad = [e for e in sweep(mark) if not judge.WANTS[want](e)]
        good = [] if bad else good + [swept]
        if any(e["t"] > began + limit for e in bad):
            break
        time.sleep(0.7)
    took = (good or [now()])[0] - began
    note(op="demand", t=began, want=want, after=after, good_from=began + took, took=round(took, 1))
    say(want, after + ":", "%.1f s" % took if good else "NOT IN TIME")


def demand(after, nodes, *wants, limit=FORTY_ROUNDS):
    sweep = lambda want: lambda mark: sum(each(lambda n: probe(want, n, nodes, mark), nodes), [])
    each(lambda want: insist(want, after, sweep(want), limit), wants)


def demand_copies(after, limit=60):
    """Of all that has been acknowledged so far."""
    keys = set(acked) - destroyed

    def count(mark):
        began, holders = now(), census([n for n in labs() if n.process])
        return [note(op="copies", t=began, short=[k for k in keys if len(holders[k]) < 3][:20], **mark)]

    insist("every blob has three copies", after, count, limit)


def read_everything():
    kept = set(judge.acknowledged(record())) & set(bodies) - destroyed
    each(lambda key: random.choice(running()).get(key, bodies[key], "last"), kept, 6)


@contextlib.contextmanager
def period(*whats):
    began = now()
    yield
    for what in whats:
        note(op="period", what=what, t=began, end=now())


def note_losses(before):
    """Compares the disks with a census from just before some were destroyed."""
    after = census(labs())
    for key in set(judge.acknowledged(record())) & set(bodies) - destroyed:
        if before[key] and not after[key]:
            destroyed.add(key)
            note(op="destroyed", key=key, copies=len(before[key]))


def out_of_reach():
    """Bounds on what has no copy on a running machine: the acknowledged blobs, and also what notes and refused puts left on those that are down."""
    keys = set(judge.acknowledged(record()))
    keys_down = {key for n in NODES if not n.process for key in n.files("store")}
    in_reach = {key for n in running() for key in n.files("store")}
    return keys - in_reach, (keys | keys_down) - in_reach


def demand_health(after, at, code, down=()):
    def ask(mark):
        began, done = now(), cli("health", "--json", "--api", at.api)
        health, (least, most) = json.loads(done.stdout or "{}"), map(len, out_of_reach())
        return [note(op="health", t=began, code=done.returncode, due_code=code, lost=health.get("blobs", {}).get("lost", -1), least=least, most=most,
                     down={c["name"]: c["down"] for c in health.get("campuses") or [] if c["down"]},
                     due_down=dict(collections.Counter("c%d" % n.campus for n in down)), findings=[f["text"] for f in health.get("findings") or []], **mark)]

    insist("health is right", after, ask, FORTY_ROUNDS + 30)  # its figures can be half a minute old


def ok_to_stop(nodes, at, *words):
    """Records the answer, and the blobs that only these machines had, both before and after it."""
    keys, others = set(acked) - destroyed, [n for n in labs() if n.process and n not in nodes]
    elsewhere = lambda: {key for n in others for key in n.files("store")}
    keys -= elsewhere()
    code = cli("ok-to-stop", *words, "--api", at.api, "--retry", "4s").returncode
    return note(op="ok-to-stop", nodes=[n.n for n in nodes], code=code, only_there=sorted(keys - elsewhere())[:5])["code"]
