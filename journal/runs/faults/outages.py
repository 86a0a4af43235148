"""An operator's bad week under load: restarts, a campus without power, a patch night, a split, a power cut, and a restore."""
from load import *
import re, urllib.parse

WORKS = "puts work", "absent keys get 404", "stored blobs are served", "names are confirmed", "titles open"
titles, editions, shelved = [], {}, {}


def publish(node, files, *flags):
    return json.loads(cli("publish", folder(files), "--json", "--api", node.api, *flags).stdout)["key"]


def edition_with(holds):
    return next((key for key, files in editions.items() if holds(files)), None)


def start_clients(owner, rival, follower, site):
    for i in range(8):
        files = {"a": b"edition %d" % i, **{"f%d-%d" % (j, i): R.randbytes(R.choice(SMALL)) for j in range(4)}}
        editions[publish(owner, files)] = files
    keys = list(editions)
    shelved.update(notes=R.randbytes(3000), lecture=R.randbytes(9_000_000))
    shelf = publish(owner, shelved, "--name", "shelf")
    assert change(owner, "solo", "publish", "PUT", "", {"key": keys[0]}, to=keys[:1])
    assert cli("follow", "shelf", "--api", follower.api).returncode == 0
    gate = lambda r: r.choice([(site, PUBLIC), (r.choice(NODES), API)])

    def lecture():
        r = random.Random(SEED)
        while not stopping.wait(1.5):
            key = r.choice(keys)
            change(owner, "solo", "publish", "PUT", "", {"key": key}, to=[key])

    def open_course(r):
        (node, port), ref, way = gate(r), r.choice(["solo", "solo@" + owner.id]), r.choice(["files", "dav", "s3"])
        if port == API and r.random() < 0.6:
            return note(op="name", name="solo", **node.json("GET", "/v1/courses/" + ref))
        entry, text = node.http("GET", f"/{way}/{ref}/a", port=port)
        note(op="file", name="solo", way=way, port=port, edition=edition_with(lambda files: files["a"] == text), **entry)

    def list_bucket(r):
        (node, port), names, token = gate(r), [], ""
        while token is not None:
            entry, page = node.http("GET", "/s3/solo/?list-type=2&max-keys=2" + token, port=port)
            if entry["status"] != 200 or entry.get("short"):
                return
            names += re.findall("<Key>(.*?)</Key>", page.decode())
            more = re.search("<NextContinuationToken>(.*?)<", page.decode())
            token = more and "&continuation-token=" + urllib.parse.quote(more[1])
            time.sleep(1)  # so that editions come between pages
        note(op="listing", at=node.n, names=names, edition=edition_with(lambda files: sorted(files) == names))

    def fetch(r):
        target = tempfile.mkdtemp(dir=ROOT)
        code = cli("fetch", "solo", "-o", target, "--api", r.choice(NODES).api, "--retry", "3s").returncode
        got = {name: open(f"{target}/{name}", "rb").read() for name in os.listdir(target) if not name.startswith(".")}
        note(op="fetch", code=code, edition=edition_with(lambda files: files == got))

    def play_lecture(r):
        (node, port), body = gate(r), shelved["lecture"]
        node.get(sha(body), body, "lecture", sorted(r.sample(range(len(body)), 2)), path=f"/{r.choice(['files', 's3'])}/{shelf}/lecture", port=port)

    def read_followed(r):
        name = r.choice(list(shelved))
        follower.get(sha(shelved[name]), shelved[name], "followed", path="/files/shelf/" + name)

    def trespass(r):
        method, path = r.choice([("POST", "/v1/blobs"), ("PUT", "/v1/courses/solo"), ("DELETE", "/v1/courses/solo"), ("PUT", "/s3/solo/a"), ("DELETE", "/dav/solo/a"),
                                 ("POST", "/v1/files"), ("PUT", "/v1/follows/solo"), ("POST", "/v1/drain"), ("GET", "/v1/follows"), ("GET", "/v1/waits")])
        note(op="trespass", call=method + " " + path, **site.http(method, path, None if method == "GET" else b"{}", port=PUBLIC)[0])

    def claim(r):
        """Two lecturers on two campuses want one title at once."""
        name = "t" + r.randbytes(4).hex()
        titles.append(name)
        bid = lambda n: note(op="claim", name=name, **n.json("PUT", "/v1/courses/" + name, {"key": keys[0], "title": "Zebra " + name}))["reply"]
        won.extend(name for made in each(bid, r.sample([owner, rival], r.choice([1, 2, 2]))) if made and not made.get("full_name_only"))

    def open_title(r):
        if titles:
            name = r.choice(titles[-r.choice([2, 1000]):])
            note(op="title", name=name, **r.choice(NODES).json("GET", "/v1/courses/" + name))

    def search(r):
        note(op="search", **r.choice(NODES[-6:]).json("GET", "/v1/catalogue?q=zebra&limit=1000"))

    later(lecture)
    for rate, f in ((30, any_get), (3, absent_get), (6, any_put), (10, open_course), (0.5, list_bucket), (0.3, fetch), (0.5, play_lecture),
                    (0.7, read_followed), (1, trespass), (0.3, claim), (3, open_title), (1, search)):
        steadily(rate, f)


def stop(nodes, how):
    each(how, nodes)
    return [n for n in NODES if n not in nodes]


def restart():
    stop(NODES, Node.kill)
    time.sleep(R.uniform(0, 4))
    each(Node.start, NODES)
    demand("after every process restarts", NODES, *WORKS, "votes are back", "the ring is right")


def lose_power_on_a_campus():
    dark = labs(R.randrange(3))
    others = stop(dark, Node.power_off)
    demand("while a campus has no power", others, *WORKS, "the ring is right")
    demand_copies("while a campus has no power")
    demand_health("while a campus has no power", others[0], 1, dark)
    each(Node.start, dark)
    demand("after a campus has rebooted", NODES, *WORKS, "votes are back", "the ring is right")


def patch():
    """As the guide has it: the next wave goes as soon as ok-to-stop allows."""
    desk = NODES[-1]
    waves = cli("ok-to-stop", "--waves", "--api", desk.api).stdout.split()
    named = lambda wave: [n for n in labs() if n.id in wave or wave == "--campus=c%d" % n.campus]
    expect(sorted(n.n for wave in waves for n in named(wave)) == [n.n for n in labs()], "the waves have every lab once", waves)
    for i, wave in enumerate(waves):
        expect(until(lambda: ok_to_stop(named(wave), desk, wave) == 0, 120, 1), "wave %d becomes safe" % i)
        demand("while wave %d is off" % i, stop(named(wave), Node.power_off), "stored blobs are served", limit=10)
        each(Node.start, named(wave))
    demand("after a patch night with no vouch", NODES, *WORKS, "votes are back")


def split():
    campus = R.randrange(3)
    inside, outside = [n for n in NODES if n.campus == campus], [n for n in NODES if n.campus != campus]
    with cut_off(inside), period(*["cut %d" % n.n for n in inside]):
        demand("beside a campus that is cut off", outside, *WORKS, "the ring is right")
        demand("on a campus that is cut off", inside, "the ring is right")
        time.sleep(R.uniform(5, 15))
    demand("after a heal", NODES, *WORKS, "the ring is right", "lookups find the owner")


def lose_all_power(follower):
    with period("may have a gap after reboots"):
        stop(NODES, Node.power_off)
        follower.start()
        time.sleep(6)
        each(Node.start, [n for n in NODES if n is not follower])
        demand("after a power cut", NODES, "stored blobs are served", "names open", "absent keys ask for a vouch", "the ring is right")
        demand_health("after a power cut", R.choice(NODES), 1)
        order("vouch", "--no-disk-was-restored", at=R.choice(labs()))
        demand("after a vouch", NODES, *WORKS, "searches are complete")
        demand_health("after a vouch", R.choice(NODES), 0)


def restore():
    """Two campuses go back to their first backups, while the only one that remembers is frozen."""
    witnesses = labs(R.randrange(3))
    restored = [n for n in labs() if n not in witnesses]
    demand_copies("before a restore")
    with period("may have a gap after reboots", "may have a gap after write-off"):
        stop(witnesses, Node.pause)
        stop(restored, Node.power_off)
        before = census(labs())
        each(Node.restore, restored)
        note_losses(before)
        each(Node.start, restored)
        time.sleep(25)
        each(Node.resume, witnesses)
        demand("after a restore", NODES, "stored blobs are served", "the ring is right")
        voteless = [n for n in restored if n.http("GET", "/readyz?voting")[0]["status"] == 503]  # these take an order that names them
        order("write-off", "--they-are-gone", *[n.id for n in restored], at=R.choice(witnesses + voteless))
        in_gap = "puts work", "stored blobs are served", "absent keys speak of a gap and ask for no order"
        demand("after the restored are written off", NODES, *in_gap, "names open")
        order("vouch", "--no-disk-was-restored", at=R.choice(labs()))
        time.sleep(10)
        demand("though a vouch follows the write-off", NODES, *in_gap, limit=0)
        demand_copies("after a restore")
        stop_clients()
        each(lambda key: [n.get(key, bodies[key], "destroyed") for n in NODES[::4]], list(destroyed)[:40], 40)


def main():
    for i in range(12):
        Node(i % 3)
    owner, rival, follower, site = (Node(c, False) for c in (0, 1, 2, 1))
    site.flags += ["--public", "%s:%d" % (site.ip, PUBLIC)]
    silence_the_dead()
    boot()
    for size in 4 * SMALL[1:] + 4 * [2_000_000]:
        put(R.choice(NODES), fresh(R, size))
    calm = list(acked)
    start_clients(owner, rival, follower, site)
    demand_health("in a calm", owner, 0)
    assert until(lambda: won, 30)
    time.sleep(5)
    holders = census(labs())
    for key in calm:
        note(op="placed", key=key, copies=len(holders[key]))
    for node in labs():
        node.back_up()
    for outage in R.sample([restart, lose_power_on_a_campus, patch, split, lambda: lose_all_power(follower)], 5):
        outage()
    restore()
    read_everything()
    judge_record(*judge.BLOBS, *judge.EDITIONS, *judge.TITLES, *judge.OUTAGES)


run(main)
