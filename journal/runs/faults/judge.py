"""Judges a record by itself. Run as `judge.py RECORD`, it also shows that each promise catches one planted lie."""
import collections, functools, json, random, sys

NEVER = float("inf")
WIRE = 100e6 / 8  # bytes a second: the promises' link
SPREAD = 15  # seconds in reach after which a node must have an order: three of its comparisons
UPKEEP = 5000  # bytes a second
PROMISES = {}
BLOBS, TAKEDOWNS, EDITIONS, WITHDRAWALS, TITLES, OUTAGES, LOSSES, CHURN = ([] for _ in range(8))


def load(path):
    return sorted(map(json.loads, open(path)), key=lambda e: e["t"])


def earliest(pairs):
    first = {}
    for key, t in pairs:
        first[key] = min(t, first.get(key, NEVER))
    return first


def acknowledged(record):
    return earliest((e["key"], e["end"]) for e in record if e["op"] == "put" and e["reply"])


def served(e):
    return e["status"] in (200, 206)


def whole(e):
    return served(e) and e["got"] == e["due"] and e["length"] == e["due_length"]


def number(e):
    return e["reply"]["number"]


def same(entries, e):
    return (x for x in entries if x["name"] == e["name"])


def confirmed(e):
    return e["status"] == 200 and (e["reply"].get("confirmed") if e["op"] == "name" else e["confirmed"] != "false")


def gap(e):
    """The kind of gap that a refusal speaks of."""
    error = e.get("error", "")
    return e["status"] == 503 and "gap" in error and ("reboots" if "authority vouch" in error else "write-off")


class Record:
    def __init__(self, entries):
        self.entries, self.ops, self.events = entries, collections.defaultdict(list), collections.defaultdict(list)
        for e in entries:
            self.ops[e["op"]].append(e)
        for e in self.of("event"):
            self.events[e["at"], e["what"]].append(e["t"])
        self.changes, self.named = ([e for e in self.of(op) if e["reply"]] for op in ("change", "name"))
        self.ordering, self.ordered = (earliest((key, e["t"]) for e in self.of(op) for key in e["keys"]) for op in ("ordering", "ordered"))

    def of(self, *ops):
        return [e for op in ops for e in self.ops[op]]

    def during(self, node, begins, ends, start, end):
        return any(t <= end and start <= min([u for u in self.events[node, ends] if u >= t], default=NEVER) for t in self.events[node, begins])

    def ran(self, e):
        return not self.during(e["at"], "down", "up", e["t"], e["end"])

    def remembers(self, before, e):
        forgot = self.events[e["at"], "forgot"]
        return before["at"] == e["at"] and before.get("end", before["t"]) < e["t"] and not any(before["t"] < t < e["end"] for t in forgot)

    def within(self, what, e):
        return any(p["what"] == what and p["t"] <= e["t"] and e["end"] <= p["end"] for p in self.ops["period"])

    def possible(self, e):
        """The outcomes of the last change of `solo` that was acknowledged before a call, and of those begun since."""
        last = max(c["t"] for c in self.solo if c["reply"] and c["end"] < e["t"])
        return {key for c in self.solo if last <= c["t"] <= e["end"] for key in c["to"]}

    solo = functools.cached_property(lambda r: [c for c in r.of("change") if c["name"] == "solo"])
    opened = functools.cached_property(lambda r: [e for e in r.of("name", "file") if e["name"] == "solo" and not e.get("short")])
    reads = functools.cached_property(lambda r: r.of("get", "local", "part"))
    banned = functools.cached_property(lambda r: [e for e in r.reads if e["key"] in r.ordering])
    calls = functools.cached_property(lambda r: list(filter(r.ran, r.reads + r.of("put", "name", "file", "change", "claim", "title", "search", "lookup"))))


def promise(group, name, **lie):
    """A promise returns the entries that it applies to, and its test of each. Its lie is the fields that would break it."""
    def add(rule):
        group.append(name)
        PROMISES[name] = rule, lie

    return add


def rule(group, name, applies, holds, **lie):
    promise(group, name, **lie)(lambda r: (applies(r), lambda e: holds(r, e)))


rule(BLOBS, "right bytes", lambda r: filter(served, r.reads), lambda r, e: e["got"] == e["due"], got="0")
rule(BLOBS, "whole bodies", lambda r: [e for e in r.of("get", "local") if served(e) and r.ran(e)], lambda r, e: e["length"] == e["due_length"], length=-1)
rule(BLOBS, "nothing lost", lambda r: [e for e in r.of("get") if e["tag"] == "last"], lambda r, e: e["status"] == 200, status=503)
rule(BLOBS, "answered in 10 s", lambda r: r.calls, lambda r, e: e["end"] - e["t"] <= 10 + e.get("size", 0) / WIRE,
     end=lambda e: e["t"] + 10.1 + e.get("size", 0) / WIRE)
rule(BLOBS, "answers in contract", lambda r: [e for e in r.calls if e["op"] not in ("change", "claim")],
     lambda r, e: e["status"] in (200, 201, 206, 404, 410) or e["status"] == 503 and e["retry"], status=503, retry=None)


@promise(BLOBS, "no false 404", status=404)
def _(r):
    acked = acknowledged(r.entries)
    return [e for e in r.of("get") if e["t"] > acked.get(e["key"], NEVER)] + r.of("name", "file", "part"), lambda e: e["status"] != 404


@promise(BLOBS, "three holders", reply=lambda e: dict(holders=2 * e["reply"]["holders"][:2]))
def _(r):
    keepers = {e["id"] for e in r.of("node") if e["lab"]}
    return [e for e in r.of("put") if e["reply"]], lambda e: len(set(e["reply"]["holders"]) & keepers) >= 3


@promise(BLOBS, "no holder was off or cut off throughout its put", reply=lambda e: dict(holders=["?"]))
def _(r):
    nodes = {e["id"]: e["at"] for e in r.of("node")}
    # A fault is noted just before it strikes.
    throughout = lambda n, e, a, b: any(t + 1 < e["t"] and e["end"] + 1 < min([u for u in r.events[n, b] if u >= t], default=NEVER) for t in r.events[n, a])
    apart = lambda n, e: throughout(n, e, "cut", "healed") and not r.during(e["at"], "cut", "healed", e["t"], e["end"])
    off = lambda n, e: throughout(n, e, "down", "starting")
    return [e for e in r.of("put") if e["reply"]], lambda e: all(h in nodes and not off(nodes[h], e) and not apart(nodes[h], e) for h in e["reply"]["holders"])


rule(TAKEDOWNS, "410 only after a takedown", lambda r: [e for e in r.reads if e["status"] == 410], lambda r, e: e["end"] > r.ordering.get(e["key"], NEVER), key="0")
rule(TAKEDOWNS, "a takedown holds on every node in reach, also on an old disk",
     lambda r: [e for e in r.banned if e["t"] > r.ordered.get(e["key"], NEVER) + SPREAD and not r.during(e["at"], "cut", "healed", e["t"] - SPREAD, e["end"])],
     lambda r, e: not served(e), status=200)


@promise(TAKEDOWNS, "no answer begins once its node knows of the takedown", status=200)
def _(r):
    knew = collections.defaultdict(list)
    for e in r.of("knows") + [e for e in r.banned if e["status"] == 410]:
        knew[e["at"], e["key"]].append(e)
    begins = lambda e: dict(e, t=max(e["t"], e.get("head", 0) - 0.5))
    return [e for e in r.banned if any(r.remembers(k, begins(e)) for k in knew[e["at"], e["key"]])], lambda e: not served(e)


amended = lambda **fields: lambda e: dict(e["reply"], **fields)
rule(EDITIONS, "no confirmed edition is superseded", lambda r: filter(confirmed, r.named),
     lambda r, e: all(number(c) <= number(e) for c in same(r.changes, e) if c["end"] < e["t"]), reply=amended(number=1))
rule(EDITIONS, "a node never goes back", lambda r: r.named,
     lambda r, e: not any(number(x) > number(e) and r.remembers(x, e) for x in same(r.named, e)), reply=amended(number=1))
rule(EDITIONS, "a confirmed name gives the newest files", lambda r: filter(confirmed, r.opened),
     lambda r, e: (e["reply"]["key"] if e["op"] == "name" else e["edition"]) in r.possible(e) - {None}, reply=dict(key="0", number=1, confirmed=True), edition="0")
rule(EDITIONS, "a file is some edition's", lambda r: [e for e in r.of("file") if served(e) and not e.get("short")], lambda r, e: e["edition"], edition=None)


@promise(EDITIONS, "a number has one key", reply=amended(number=1, key="0"))
def _(r):
    keys = {(e["name"], number(e)): e["reply"].get("key") for e in r.named + r.changes}
    return r.named + r.changes, lambda e: keys[e["name"], number(e)] == e["reply"].get("key")


rule(WITHDRAWALS, "a withdrawn course opens at no node with a quorum", lambda r: [e for e in r.opened if r.possible(e) == {None}],
     lambda r, e: not confirmed(e), status=200, confirmed="true", reply=dict(confirmed=True, number=1))
rule(EDITIONS, "no course that stands is called withdrawn", lambda r: r.opened, lambda r, e: e["status"] != 410 or None in r.possible(e), status=410)


@promise(WITHDRAWALS, "a node that has said withdrawn serves only later editions", reply=amended(number=1))
def _(r):
    withdrawn = [x for x in r.opened if x["status"] == 410]

    def is_later(e):  # than all that its node had served before its last 410
        gone = max((x for x in withdrawn if r.remembers(x, e)), key=lambda x: x["t"], default=None)
        return not gone or all(number(x) < number(e) for x in same(r.named, e) if r.remembers(x, gone))

    return [e for e in r.named if e["name"] == "solo" and withdrawn], is_later


@promise(WITHDRAWALS, "a former assistant publishes nothing", reply=dict(number=1))
def _(r):
    grants = [e for e in r.of("change") if e["what"] in ("share", "unshare")]

    def is_ended(e):
        last = [g for g in grants if g["t"] < e["end"]][-1:]
        return last and last[0]["at"] != e["at"] and last[0]["what"] == "unshare" and last[0]["reply"] and last[0]["end"] < e["t"]

    return [e for e in r.of("change") if e["name"] == "duet" and is_ended(e)], lambda e: not e["reply"]


def claims(r):
    return [e for e in r.of("claim") if e["reply"] and not e["reply"].get("full_name_only")]


@promise(TITLES, "a title has one owner", reply=amended(publisher="0"))
def _(r):
    answers = claims(r) + [e for e in r.of("title") if e["reply"]]
    owners = collections.defaultdict(set)
    for e in answers:
        owners[e["name"]].add(e["reply"]["publisher"])
    return answers, lambda e: len(owners[e["name"]]) == 1


@promise(TITLES, "a title that was won gets no 404", status=404)
def _(r):
    won = earliest((e["name"], e["end"]) for e in claims(r))
    return [e for e in r.of("title") if e["t"] > won.get(e["name"], NEVER)], lambda e: e["status"] != 404


@promise(TITLES, "a complete search has all that was announced 30 s before", reply=lambda e: dict(e["reply"], courses=e["reply"]["courses"][:1]))
def _(r):
    announced = [e for e in r.of("claim") if e["reply"] and not e["reply"].get("catalogue_pending")]
    names = lambda editions: {(x["name"], x["publisher"]) for x in editions}
    return ([e for e in r.of("search") if e["reply"].get("complete")],
            lambda e: names(c["reply"] for c in announced if c["end"] + 30 < e["t"]) <= names(e["reply"]["courses"] or []))


@promise(OUTAGES, "a gap only where the contract has one", status=503, error="gap")
def _(r):
    allowed = lambda e: any(p["what"] == "may have a gap after " + gap(e) and p["t"] <= e["end"] and e["t"] <= p["end"] for p in r.of("period"))
    return r.of("get", "put") if r.of("demand") else [], lambda e: not gap(e) or allowed(e)


rule(OUTAGES, "a campus that is cut off takes no put", lambda r: [e for e in r.of("put") if r.within("cut %d" % e["at"], e)],
     lambda r, e: not e["reply"], reply=dict(holders=[]))
rule(OUTAGES, "a followed course opens whatever is down", lambda r: [e for e in r.of("part") if e["tag"] == "followed" and r.ran(e)],
     lambda r, e: whole(e), status=503)
rule(OUTAGES, "the public port changes and shows nothing", lambda r: filter(r.ran, r.of("trespass")), lambda r, e: 400 <= e["status"] < 500, status=200)
rule(OUTAGES, "the pages of an S3 listing are one whole edition", lambda r: r.of("listing"), lambda r, e: e["edition"], edition=None)
rule(OUTAGES, "a fetch that succeeds leaves one whole edition", lambda r: [e for e in r.of("fetch") if e["code"] == 0], lambda r, e: e["edition"], edition=None)
rule(OUTAGES, "a put places four copies at most", lambda r: r.of("placed"), lambda r, e: e["copies"] <= 4, copies=5)
rule(LOSSES, "what is safe to stop holds no last copy", lambda r: [e for e in r.of("ok-to-stop") if e["code"] == 0], lambda r, e: not e["only_there"], only_there=["0"])
rule(LOSSES, "a machine that has drained is needed by no blob", lambda r: r.of("drain"), lambda r, e: e["code"] == 0 and not e["short"], short=["0"])
rule(LOSSES, "a blob is lost only with three copies at once", lambda r: r.of("destroyed"), lambda r, e: e["copies"] >= 3, copies=2)


@promise(CHURN, "99% of gets within 2 s under churn", end=lambda e: e["t"] + 2.1, many=True)
def _(r):
    gets = [e for e in r.of("get") if e["tag"] in ("steady", "just put") and r.within("churn", e) and r.ran(e)]
    in_time = lambda e: whole(e) and e["end"] - e["t"] <= 2
    enough = sum(map(in_time, gets)) >= 0.99 * len(gets)
    return gets, lambda e: enough or in_time(e)


rule(CHURN, "upkeep stays under 5,000 B/s in every minute", lambda r: r.of("upkeep"), lambda r, e: e["rate"] < UPKEEP, rate=UPKEEP)

# What a call must show for something to count as working.
WANTS = {
    "puts work": lambda e: e["status"] in (200, 201),
    "stored blobs are served": whole,
    "absent keys get 404": lambda e: e["status"] == 404,
    "absent keys ask for a vouch": lambda e: gap(e) == "reboots",
    "absent keys speak of a gap and ask for no order": lambda e: gap(e) == "write-off" and "authority write-off" not in e["error"],
    "names open": served,
    "titles open": served,
    "names are confirmed": confirmed,
    "searches are complete": lambda e: served(e) and e["reply"]["complete"],
    "votes are back": served,
    "the ring is right": lambda e: served(e) and e["got_id"] == e["due_id"],
    "lookups find the owner": lambda e: served(e) and e["reply"]["owner"]["id"] == e["due_id"],
    "every blob has three copies": lambda e: not e["short"],
    "health is right": lambda e: e["code"] == e["due_code"] and e["down"] == e["due_down"] and e["least"] <= e["lost"] <= e["most"],
    "the list of lost blobs is right": lambda e: e["code"] == 0 and not e["left_out"] and not e["not_lost"],
}


def demands(r):
    """Each is a promise of its own. It applies to its last sweeps, and to every call after its deadline."""
    def rule_of(d):
        mine = lambda e: e["op"] != "demand" and (e.get("want"), e.get("after")) == (d["want"], d["after"])
        return lambda r: ([e for e in r.entries if mine(e) and e["t"] >= min(e["deadline"], d["good_from"])], WANTS[d["want"]])

    return {d["want"] + " " + d["after"]: (rule_of(d), dict(status=500, short=["0"], code=9)) for d in r.of("demand")}


def verdict(rule, r):
    applies, holds = rule(r)
    applies = list(applies)
    return applies, [e for e in applies if not holds(e)]


def verdicts(entries):
    """Returns, for each promise that applied, how many calls it applied to, and those that broke it."""
    r = Record(entries)
    results = {name: verdict(rule, r) for name, (rule, _) in {**PROMISES, **demands(r)}.items()}
    return {name: (len(applies), breaches) for name, (applies, breaches) in results.items() if applies}


def plant_lies(entries):
    """Forges one call for each promise, or 1.1% for a percentile, and returns the promises that did not then name it.

    Not every call can be made a lie: a 410 is true of a course that is withdrawn just then. So it tries up to eight."""
    r, missed = Record(entries), []
    for name, (rule, lie) in {**PROMISES, **demands(r)}.items():
        applies = list(rule(r)[0])

        def is_caught(attempt):
            victims = random.Random(attempt).sample(applies, len(applies) * 11 // 1000 + 1 if "many" in lie else 1)
            forged = {id(e): dict(e, forged=True, **{k: v(e) if callable(v) else v for k, v in lie.items()}) for e in victims}
            calls, holds = rule(Record([forged.get(id(e), e) for e in entries]))
            return any(e.get("forged") and not holds(e) for e in calls)

        if applies and not any(map(is_caught, range(8))):
            missed.append(name)
    return missed


def summary(record):
    counts = collections.defaultdict(collections.Counter)
    for e in record:
        if "status" in e or "code" in e:
            counts[(e["op"] + " " + e.get("tag", e.get("what", ""))).strip()][e.get("status", e.get("code"))] += 1
    faults = [e for e in record if e["op"] == "fault"]
    classes = [e for e in record if e.get("tag") == "class"]
    midway = [f for f in faults if any(e["key"] == f["key"] and e["t"] < f["t"] < e.get("head", e["end"]) for e in classes)]
    rots = collections.Counter(e["where"] for e in record if e["op"] == "rot")
    lines = [f"{len(faults)} faults, {len(midway)} while their class waited; rot {dict(rots)}"] * bool(faults)
    return "\n\t".join(lines + [f"{name}: {dict(sorted(c.items()))}" for name, c in sorted(counts.items())])


if __name__ == "__main__":
    record = load(sys.argv[1])
    for name, (checked, breaches) in verdicts(record).items():
        print(f"{name}: {len(breaches)} of {checked}", *["\n\t" + json.dumps(b) for b in breaches[:20]])
    print(summary(record))
    print("promises that caught no planted lie:", plant_lies(record) or "none")
