"""`publish` over rotten copies; every way to open what was withdrawn or taken down; an allowed course's scripts in Chromium."""
from rig import *
import http.server, re

PAGE = b"""<!doctype html><body><script>(async () => {
const got = {}, targets = await (await fetch('targets.json')).json()
for (const [name, [url, options]] of Object.entries(targets))
  got[name] = await fetch(url, options).then(async r => r.ok ? await r.text() : '', () => '')
localStorage.seen = (localStorage.seen || '') + got.own
document.body.textContent = 'RESULT' + JSON.stringify({got, seen: localStorage.seen, host: location.hostname}) + 'END'
})()</script>"""


def publish(node, path, *flags):
    done = cli("publish", path, "--json", "--api", node.api, "--retry", "30s", *flags)
    assert done.returncode == 0, done.stderr
    return json.loads(done.stdout)["key"]


def republish(r, labs, owner):
    before = {key for n in labs for key in n.files("store")}
    path = folder({"f%d" % i: r.randbytes(size) for i, size in enumerate(150 * [300, 1024, 1025, 61441] + [9_000_000])})
    sums = lambda: [(key, sha(open(copy, "rb").read())) for n in labs for key, copy in n.files("store").items() if key not in before]
    for publisher in (owner, labs[0]):
        publish(publisher, path)
        time.sleep(5)
        publish(publisher, path)  # so whatever remembers a check has just done so
        keys = {key for key, its_sum in sums() if key == its_sum}
        notes = {key: its_sum for key, its_sum in sums() if publisher.id in key}  # a note's key has its author, and is not its sum
        sound = [(key, key) for key in keys] + list(notes.items())
        for key in set(notes) | set(r.sample(sorted(keys), len(keys) // 4)):
            copies = [n.files("store")[key] for n in labs if key in n.files("store")]
            damage = r.choice([lambda p: flip(p, r.random()), os.remove, lambda p: os.truncate(p, 7)])
            for copy in r.sample(copies, r.randint(2, len(copies))):
                damage(copy)
        publish(publisher, path)
        copies = collections.Counter(sums())
        expect(notes and len(keys) > 600 and min(copies[s] for s in sound) >= 3, "publish ends with three sound copies",
               dict(collections.Counter(copies[s] for s in sound)), [s[0] for s in sound if copies[s] < 3][:3])


def withdraw(r, labs, owner, student):
    secret, large = r.randbytes(500), r.randbytes(5_000_000)
    publish(owner, folder({"a": secret, "large": large}), "--name", "tides")
    assert cli("follow", "tides", "--api", student.api).returncode == cli("follow", "tides", "--api", labs[0].api).returncode == 0

    def leaks(name, body):
        paths = [p for ref in ("tides", "tides@" + owner.id) for p in (
            f"/files/{ref}/{name}", f"/dav/{ref}/{name}", f"/s3/{ref}/{name}", f"/files/{ref}/?zip",
            f"/files/{ref}/{name}?edition={edition}", f"/dav/{ref}/edition-{edition}/{name}")]
        return [(n.n, p) for n in (labs[0], labs[1], owner, student) for p in paths if body[:400] in n.http("GET", p)[1]]

    first = student.json("GET", "/v1/courses/tides")["reply"]
    edition = "%d-%s" % (first["number"], first["key"][:12])
    expect(len(leaks("a", secret)) >= 40 <= len(leaks("large", large)), "the course opens by every way")
    assert cli("authority", "takedown", ROOT + "/auth", "tides/large", "--api", labs[2].api).returncode == 0
    until(lambda: all(n.json("GET", "/v1/takedowns/" + sha(large))["reply"]["taken_down"] for n in NODES), 15)
    expect(not (found := leaks("large", large)), "a file that was taken down opens by none, also where it is followed", found)
    publish(owner, folder({"a": b"second edition"}), "--name", "tides")
    assert cli("course", "withdraw", "tides", "--edition", first["number"], "--api", owner.api).returncode == 0
    expect(not (found := leaks("a", secret)), "nor does a withdrawn edition", found)
    assert cli("course", "withdraw", "tides", "--all", "--api", owner.api).returncode == 0
    expect(not (found := leaks("a", b"second edition") + leaks("a", secret)), "nor a withdrawn course", found)
    expect(until(lambda: "tides" not in cli("search", "tides", "--api", labs[1].api).stdout, 60, 2), "no search lists it")
    others = [n for n in NODES if n is not student]
    each(Node.kill, others)
    student.power_off()
    student.start()
    answers = each(lambda p: student.http("GET", p)[0]["status"], ["/files/tides/a", f"/files/tides@{owner.id}/a", "/v1/courses/tides", f"/files/tides/a?edition={edition}"])
    expect(200 not in answers, "nor does it open at a follower that reboots with no network", answers)


def publish_again(owner, student):
    """One reader's lookup has found a withdrawal, and waits for the disk. Another asks once the course is back."""
    key = publish(owner, folder({"a": b"back"}), "--name", "back")
    read = lambda: note(op="file", **student.http("GET", "/files/back/a")[0])["status"]
    assert read() == 200 and owner.json("DELETE", "/v1/courses/back")["reply"]
    sh("fsfreeze -f " + student.disk)
    spawn(sh, "sleep 3.5; fsfreeze -u " + student.disk)
    spawn(read)
    time.sleep(0.3)
    assert owner.json("PUT", "/v1/courses/back", {"key": key})["reply"]
    expect((status := read()) == 200, "a course that was published again is not called withdrawn", status)


def origins(owner, student):
    home = "http://" + student.api
    consent = {name: student.json("GET", "/v1/consent/" + name)["reply"] for name in ("one", "two")}
    for name, other in (("one", "two"), ("two", "one")):
        targets = {"own": ["secret"], "api here": ["/v1/status"], "api": [home + "/v1/status"], "by localhost": ["http://localhost:18470/v1/status"],
                   "other here": [f"/files/{other}/secret"], "other above": [f"/..%2f{other}/secret"], "other": [f"{home}/files/{other}/secret"],
                   "other's origin": [re.sub("[^/]*$", "", consent[other]["probe"]) + "secret"],
                   **{"put " + at: [at + "/v1/blobs", dict(method="POST", mode="no-cors", body="from a page")] for at in (home, "")}}
        publish(owner, folder({"index.html": PAGE, "secret": name.encode(), "targets.json": json.dumps(targets).encode()}), "--name", name)

    class Consent(http.server.BaseHTTPRequestHandler):  # sets the cookie as the node's page does, and leads on to the course
        def do_GET(self):
            self.send_response_only(302)
            self.send_header("Set-Cookie", "driftwood-scripts=" + "&".join(c["stamp"] + "=origin" for c in consent.values()) + "; Path=/")
            self.send_header("Location", home + self.path)
            self.end_headers()

    spawn(http.server.ThreadingHTTPServer(("127.0.0.1", 18400), Consent).serve_forever)
    for name in consent:
        page = sh(f"timeout 60 chromium --headless --no-sandbox --disable-gpu --disable-background-networking --user-data-dir={ROOT}/browser"
                  " --host-resolver-rules='MAP * ~NOTFOUND, EXCLUDE 127.0.0.1, EXCLUDE localhost, EXCLUDE *.localhost' --no-proxy-server"
                  f" --virtual-time-budget=8000 --dump-dom http://127.0.0.1:18400/files/{name}/ 2>/dev/null")
        result = json.loads(re.search("RESULT({.*})END", page)[1])
        reached = {target for target, text in result["got"].items() if text}
        expect(reached == {"own"} and result["seen"] == name and result["host"].endswith(".localhost"), "a course's script reaches only its own files", reached)
    expect(student.get(sha(b"from a page"), b"")["status"] == 404, "and puts nothing")


def main():
    r, labs = random.Random(SEED), [Node(i % 3) for i in range(5)]
    owner, student = Node(1, False), Node(0, False)
    student.api_ip = "127.0.0.1"
    student.own_disk("3G")
    boot()
    publish_again(owner, student)
    republish(r, labs, owner)
    origins(owner, student)
    withdraw(r, labs, owner, student)


run(main)
