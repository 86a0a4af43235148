"""Real nodes on loopback, in namespaces of their own, and clients that record every call. Needs root.

Each script here is run as: SCRIPT PROGRAM SEED OUT. OUT gets record.jsonl and the nodes' logs.
"""
import collections, concurrent.futures, contextlib, fcntl, hashlib, http.client, json, os, random, shutil, signal, struct
import subprocess, sys, tempfile, threading, time, traceback
import judge

if not os.environ.get("IN_NAMESPACE"):
    os.execvpe("unshare", ["unshare", "-nm", sys.executable, "-uB"] + sys.argv, dict(os.environ, IN_NAMESPACE="1"))

PROGRAM, SEED, OUT = os.path.abspath(sys.argv[1]), int(sys.argv[2]), os.path.abspath(sys.argv[3])
MIB, API, PUBLIC = 1 << 20, 18470, 18480
os.makedirs(OUT, exist_ok=True)
ROOT = tempfile.mkdtemp(prefix="driftwood-faults-", dir=os.environ.get("SCRATCH", "/dev/shm"))
RECORD, LOCK, BEGAN = open(OUT + "/record.jsonl", "w"), threading.Lock(), time.monotonic()
NODES, BROKEN = [], []


def now():
    return round(time.monotonic() - BEGAN, 4)


def note(**entry):
    entry.setdefault("t", now())
    with LOCK:
        RECORD.write(json.dumps(entry) + "\n")
    return entry


def say(*words):
    print("%6.1f" % now(), *words)


def expect(holds, what, *detail):
    say("ok    " if holds else "BROKEN", what, *detail)
    note(op="expect", holds=bool(holds), what=what)
    if not holds:
        BROKEN.append(what)


def sh(command):
    return subprocess.run(command, shell=True, check=True, text=True, stdout=subprocess.PIPE).stdout


def cli(*args):
    done = subprocess.run([PROGRAM, *map(str, args)], text=True, capture_output=True, timeout=120,
                          env=dict(os.environ, XDG_CACHE_HOME=ROOT + "/xdg"))
    note(op="command", args=list(map(str, args)), code=done.returncode, error=done.stderr[-200:])
    return done


def sha(body):
    return hashlib.sha256(body).hexdigest()


def each(f, items, threads=16):
    with concurrent.futures.ThreadPoolExecutor(threads) as pool:
        return list(pool.map(f, items))


def spawn(f, *args):
    def guarded():
        try:
            f(*args)
        except Exception:
            expect(False, "the script itself runs", traceback.format_exc())

    thread = threading.Thread(target=guarded, daemon=True)
    thread.start()
    return thread


def until(holds, limit, gap=0.25):
    end = now() + limit
    while not holds():
        if now() > end:
            return False
        time.sleep(gap)
    return True


def flip(path, share):
    """Rots one bit, and keeps the file's date."""
    try:
        stat = os.stat(path)
        with open(path, "r+b", buffering=0) as f:
            at = int(stat.st_size * share)
            os.pwrite(f.fileno(), bytes([(os.pread(f.fileno(), 1, at) or b"\0")[0] ^ 4]), at)
        os.utime(path, ns=(stat.st_atime_ns, stat.st_mtime_ns))
        return True
    except OSError:
        return False


class Node:
    def __init__(self, campus, lab=True, flags=()):
        self.n, self.campus, self.lab, self.flags, self.process = len(NODES), campus, lab, list(flags), None
        self.ip = self.api_ip = "127.%d.0.%d" % (campus + 1, self.n + 1)
        self.disk = "%s/n%d" % (ROOT, self.n)
        self.data = self.disk + "/data"
        os.mkdir(self.disk)
        self.id = cli("authority", "issue", ROOT + "/auth", "--campus", "c%d" % campus, "--out", self.disk + ".cred",
                      *["--no-store"] * (not lab)).stdout.split()[0]
        note(op="node", at=self.n, id=self.id, campus=campus, lab=lab, flags=self.flags)
        self.event("down")
        NODES.append(self)

    api = property(lambda self: "%s:%d" % (self.api_ip, API))

    def event(self, what):
        note(op="event", at=self.n, what=what)

    def start(self):
        seeds = ",".join(n.ip + ":18471" for n in NODES[:3] if n is not self)
        self.event("starting")
        self.process = subprocess.Popen(
            [PROGRAM, "node", "--credential", self.disk + ".cred", "--data", self.data, "--run-dir", self.disk + ".run",
             "--listen", self.ip + ":18471", "--api", self.api, "--join", seeds, "--on-battery", "--on-metered",
             *["--always-on"] * self.lab, *self.flags],
            stdout=subprocess.DEVNULL, stderr=open("%s/n%d.log" % (OUT, self.n), "a"), env=dict(os.environ, GOMAXPROCS="2"))
        assert until(lambda: self.http("GET", "/v1/status")[0]["status"], 20, 0.02), "node %d does not start" % self.n
        self.event("up")

    def kill(self):
        if self.process:
            if self.process.poll() is not None:
                expect(False, "no node exits by itself", self.n)
            self.event("down")
            self.process.kill()
            self.process.wait()
            self.process = None

    def power_off(self):
        self.kill()
        shutil.rmtree(self.disk + ".run", ignore_errors=True)

    def pause(self):
        self.event("down")
        self.process.send_signal(signal.SIGSTOP)

    def resume(self):
        self.event("starting")
        self.process.send_signal(signal.SIGCONT)
        self.event("up")

    def back_up(self):
        self.pause()
        time.sleep(0.02)
        sh(f"cp -a {self.data} {self.disk}/old")
        self.resume()

    def wipe(self):
        self.event("forgot")
        shutil.rmtree(self.data)

    def restore(self):
        self.wipe()
        sh(f"cp -a {self.disk}/old {self.data}")

    def own_disk(self, size):
        sh(f"truncate -s {size} {self.disk}.img && mkfs.ext4 -q -m0 -N 60000 -J size=32 {self.disk}.img")
        self.mount()

    def mount(self):
        sh(f"mount -o loop,commit=600,noauto_da_alloc {self.disk}.img {self.disk}")

    def lose_unsynced(self):
        shutdown, without_flush = 0x8004587D, 2  # EXT4_IOC_SHUTDOWN
        assert os.path.ismount(self.disk)
        fd = os.open(self.disk, os.O_RDONLY)
        fcntl.ioctl(fd, shutdown, struct.pack("I", without_flush))
        os.close(fd)

    def files(self, folder):
        try:
            return {f[:64]: f"{self.data}/{folder}/{f}" for f in os.listdir(f"{self.data}/{folder}") if f[65:].isdigit()}
        except OSError:
            return {}

    def sound(self, keys):
        def holds(key, path):
            try:
                return sha(open(path, "rb").read()) == key
            except OSError:
                return False

        return {key for key, path in self.files("store").items() if key in keys and holds(key, path)}

    def http(self, method, path, body=None, headers={}, midway=None, port=API):
        entry, data = dict(at=self.n, t=now(), status=0), b""
        connection = http.client.HTTPConnection(self.api_ip, port, timeout=45)
        try:
            connection.request(method, path, body, headers)
            answer = connection.getresponse()
            entry.update(status=answer.status, head=now(), retry=answer.getheader("Retry-After"),
                         confirmed=answer.getheader("Driftwood-Confirmed"))
            if midway:
                midway()
            data = answer.read()
        except http.client.IncompleteRead as e:
            entry["short"], data = True, e.partial
        except (OSError, http.client.HTTPException) as e:
            entry.update(short=True, error=repr(e))
        connection.close()
        if entry["status"] >= 400:
            entry["error"] = data[:700].decode(errors="replace")
        return dict(entry, end=now()), data

    def json(self, method, path, body=None):
        entry, data = self.http(method, path, body if body is None or isinstance(body, bytes) else json.dumps(body))
        return dict(entry, reply=json.loads(data) if 200 <= entry["status"] < 300 and not entry.get("short") else {})

    def metric(self, name):
        lines = self.http("GET", "/metrics")[1].decode().splitlines()
        return sum(float(line.split()[-1]) for line in lines if line.startswith("driftwood_" + name))

    def put(self, body, key=None, **more):
        key = key or sha(body)
        return note(op="put", key=key, size=len(body), **more, **self.json("PUT", "/v1/blobs/" + key, body))

    def get(self, key, body, tag="", span=None, local=False, midway=None, path=None, port=API, **more):
        """Records the sums of what came, and of as many of the bytes that were due."""
        headers = {"Range": "bytes=%d-%d" % (span[0], span[1] - 1)} if span else {}
        entry, data = self.http("GET", path or ("/v1/local/blobs/" if local else "/v1/blobs/") + key, None, headers, midway, port)
        due = memoryview(body)[slice(*span or [None])]
        if entry["status"] in (200, 206):
            entry.update(got=sha(data), length=len(data), due=key if len(data) == len(body) else sha(due[:len(data)]))
        return note(op="part" if path else "local" if local else "get", key=key, size=len(body), due_length=len(due), tag=tag, **more, **entry)


@contextlib.contextmanager
def cut_off(inside):
    """Nodes dial TCP from 127.0.0.1, which tells no side. So no tunnel works during a cut."""
    table = "cut%d" % threading.get_ident()
    addresses = "{ %s }" % ", ".join(n.ip for n in inside)
    others = "{ %s }" % ", ".join(n.ip for n in NODES if n not in inside)
    for node in inside:
        node.event("cut")
    sh(f"nft 'add table ip {table}; add chain ip {table} c {{ type filter hook input priority 0; }}; add rule ip {table} c tcp dport 18471 drop;"
       f"add rule ip {table} c ip saddr {addresses} ip daddr {others} drop; add rule ip {table} c ip saddr {others} ip daddr {addresses} drop'")
    yield
    sh("nft delete table ip " + table)
    for node in inside:
        node.event("healed")


def silence_the_dead():
    sh("nft 'add table ip silence; add chain ip silence c { type filter hook input priority 0; };"
       "add rule ip silence c ip protocol icmp drop; add rule ip silence c tcp sport 18471 tcp flags rst drop'")


def boot():
    cli("authority", "found", ROOT + "/auth", "--data", NODES[0].data)
    NODES[0].start()
    each(Node.start, NODES[1:], 4)
    works = lambda n: n.put(os.urandom(40))["reply"] and n.http("GET", "/v1/blobs/" + os.urandom(32).hex())[0]["status"] == 404
    assert until(lambda: all(each(works, NODES, 32)), 90, 1), "the fleet does not boot"
    time.sleep(8)
    say("booted", len(NODES), "nodes")


def folder(files):
    path = tempfile.mkdtemp(dir=ROOT)
    for name, body in files.items():
        with open(path + "/" + name, "wb") as f:
            f.write(body)
    return path


def record():
    with LOCK:
        RECORD.flush()
        return judge.load(OUT + "/record.jsonl")


def judge_record(*promises):
    """Each of these promises must have applied to some call. All that applied must hold, and catch a planted lie."""
    entries = record()
    verdicts = judge.verdicts(entries)
    for promise in set(promises) - set(verdicts):
        expect(False, promise, "(it applied to no call)")
    for promise, (checked, breaches) in verdicts.items():
        expect(not breaches, promise, f"({len(breaches)} of {checked})", *["\n\t" + json.dumps(b) for b in breaches[:4]])
    expect(not (missed := judge.plant_lies(entries)), "each promise catches one planted lie", missed)
    say(judge.summary(entries))


def run(main):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        sh("ip link set lo up mtu 1500; ip rule add pref 1000 lookup local; ip rule del pref 0")
        cli("authority", "init", ROOT + "/auth")
        main()
    except BaseException:
        expect(False, "the script itself runs", traceback.format_exc())
    for node in NODES:
        node.kill()
        if os.path.ismount(node.disk):
            sh("umount -l " + node.disk)
    shutil.rmtree(ROOT, ignore_errors=True)
    RECORD.flush()
    say("FAILED: %s" % sorted(set(BROKEN)) if BROKEN else "held")
    os._exit(bool(BROKEN))
