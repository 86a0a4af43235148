"""Judges a record of mix.py. Run as `judge.py RECORD`, it also shows that it catches a planted lie against each promise."""
import collections, json, sys

NEVER = float("inf")
WIRE = 100e6 / 8  # bytes a second: the promises' link
SPREAD = 15  # seconds in reach after which a node must have an order: three of its comparisons


def load(path):
    return sorted(map(json.loads, open(path)), key=lambda e: e["t"])


def earliest(pairs):
    first = {}
    for key, t in pairs:
        first[key] = min(t, first.get(key, NEVER))
    return first


def acknowledged(record):
    return earliest((e["key"], e["end"]) for e in record if e["op"] == "put" and e["reply"])


def verdicts(record):
    """Returns, for each promise, how many calls it applied to, and those that broke it."""
    ops = collections.defaultdict(list)
    for e in record:
        ops[e["op"]].append(e)
    events = collections.defaultdict(list)
    for e in ops["event"]:
        events[e["at"], e["what"]].append(e["t"])

    def during(node, begins, ends, start, end):
        return any(t <= end and start <= min([u for u in events[node, ends] if u >= t], default=NEVER) for t in events[node, begins])

    def ran(e):
        return not during(e["at"], "down", "up", e["t"], e["end"])

    def remembers(before, e):
        return before["at"] == e["at"] and before.get("end", before["t"]) < e["t"] and not any(before["t"] < t < e["end"] for t in events[e["at"], "forgot"])

    results = {}

    def promise(name, calls, holds):
        results[name] = len(calls), [e for e in calls if not holds(e)]

    acked, gets, reads = acknowledged(record), ops["get"], ops["get"] + ops["local"]
    served = [e for e in reads if e["status"] in (200, 206)]
    calls = [e for e in reads + ops["put"] + ops["name"] + ops["file"] + ops["change"] if ran(e)]
    keepers = {e["id"] for e in ops["node"] if e["lab"]}
    promise("right bytes", served, lambda e: e["got"] == e["due"])
    promise("whole bodies", [e for e in served if ran(e)], lambda e: e["length"] == e["due_length"])
    promise("no false 404", [e for e in gets if e["t"] > acked.get(e["key"], NEVER)] + ops["name"] + ops["file"], lambda e: e["status"] != 404)
    promise("three holders", [e for e in ops["put"] if e["reply"]], lambda e: len(set(e["reply"]["holders"]) & keepers) >= 3)
    promise("nothing lost", [e for e in gets if e["tag"] == "last"], lambda e: e["status"] == 200)
    promise("answered in 10 s", calls, lambda e: e["end"] - e["t"] <= 10 + e.get("size", 0) / WIRE)
    promise("answers in contract", [e for e in calls if e["op"] != "change"],
            lambda e: e["status"] in (200, 201, 206, 404, 410) or e["status"] == 503 and e["retry"])

    ordering, ordered = (earliest((key, e["t"]) for e in ops[op] for key in e["keys"]) for op in ("ordering", "ordered"))
    banned = [e for e in reads if e["key"] in ordering]
    knew = collections.defaultdict(list)
    for e in ops["knows"] + [e for e in banned if e["status"] == 410]:
        knew[e["at"], e["key"]].append(e)
    refused = lambda e: e["status"] not in (200, 206)
    promise("410 only after a takedown", [e for e in reads if e["status"] == 410], lambda e: e["end"] > ordering.get(e["key"], NEVER))
    promise("no answer begins once its node knows of the takedown",
            [e for e in banned if any(remembers(k, dict(e, t=max(e["t"], e.get("head", 0) - 0.5))) for k in knew[e["at"], e["key"]])], refused)
    promise("a takedown holds on every node in reach, also on an old disk",
            [e for e in banned if e["t"] > ordered.get(e["key"], NEVER) + SPREAD and not during(e["at"], "cut", "healed", e["t"] - SPREAD, e["end"])], refused)

    changes = [e for e in ops["change"] if e["reply"]]
    named = [e for e in ops["name"] if e["reply"]]
    number = lambda e: e["reply"]["number"]
    same = lambda entries, e: (x for x in entries if x["name"] == e["name"])
    promise("no confirmed edition is superseded", [e for e in named if e["reply"]["confirmed"]],
            lambda e: all(number(c) <= number(e) for c in same(changes, e) if c["end"] < e["t"]))
    promise("a node never goes back", named, lambda e: not any(number(x) > number(e) and remembers(x, e) for x in same(named, e)))
    keys = {(e["name"], number(e)): e["reply"].get("key") for e in named + changes}
    promise("a number has one key", named + changes, lambda e: keys[e["name"], number(e)] == e["reply"].get("key"))

    def possible(e):  # the outcomes of the last change that was acknowledged before a call, and of those begun since
        solo = list(same(ops["change"], e))
        last = max(c["t"] for c in solo if c["reply"] and c["end"] < e["t"])
        return {key for c in solo if last <= c["t"] <= e["end"] for key in c["to"]}

    opened = [e for e in ops["name"] + ops["file"] if e["name"] == "solo" and not e.get("short")]
    confirmed = lambda e: e["status"] == 200 and (e["reply"]["confirmed"] if e["op"] == "name" else e["confirmed"] != "false")
    promise("a confirmed name gives the newest files", [e for e in opened if confirmed(e)],
            lambda e: (e["reply"]["key"] if e["op"] == "name" else e["edition"]) in possible(e) - {None})
    promise("a withdrawn course opens at no node with a quorum", [e for e in opened if possible(e) == {None}], lambda e: not confirmed(e))
    promise("no course that stands is called withdrawn", [e for e in opened if e["status"] == 410], lambda e: None in possible(e))

    def follows_withdrawal(e):  # its node had said 410, so the edition must be later than some withdrawal
        gone = max((x for x in opened if x["status"] == 410 and remembers(x, e)), key=lambda x: x["t"], default=None)
        return not gone or all(number(x) < number(e) for x in same(named, e) if remembers(x, gone))

    promise("a node that has said withdrawn serves only later editions", [e for e in named if e["name"] == "solo"], follows_withdrawal)
    grants = [e for e in ops["change"] if e["what"] in ("share", "unshare")]

    def is_ended(e):
        last = [g for g in grants if g["t"] < e["end"]][-1:]
        return last and last[0]["at"] != e["at"] and last[0]["what"] == "unshare" and last[0]["reply"] and last[0]["end"] < e["t"]

    promise("a former assistant publishes nothing", [e for e in ops["change"] if e["name"] == "duet" and is_ended(e)], lambda e: not e["reply"])
    return results


def summary(record):
    counts = collections.defaultdict(collections.Counter)
    for e in record:
        if "status" in e:
            counts[(e["op"] + " " + e.get("tag", e.get("what", ""))).strip()][e["status"]] += 1
    faults = [e for e in record if e["op"] == "fault"]
    classes = [e for e in record if e.get("tag") == "class"]
    midway = [f for f in faults if any(e["key"] == f["key"] and e["t"] < f["t"] < e.get("head", e["end"]) for e in classes)]
    rots = collections.Counter(e["where"] for e in record if e["op"] == "rot")
    lines = [f"{len(faults)} faults, {len(midway)} while their class waited; rot {dict(rots)}"]
    return "\n\t".join(lines + [f"{name}: {dict(sorted(c.items()))}" for name, c in sorted(counts.items())])


def plant_lies(record):
    """Each forgery changes every call that it fits."""
    reply = lambda e, **changed: dict(e, reply=dict(e["reply"], **changed))
    first = next(e for e in record if e["op"] == "change")["reply"]
    half = record[len(record) // 2]["t"]
    forgeries = [
        lambda e: dict(e, got="0", length=-1) if "got" in e else e,
        lambda e: dict(e, status=404) if e["op"] == "get" else e,
        lambda e: dict(e, status=410, end=e["end"] + 11) if e["op"] == "get" else e,
        lambda e: dict(e, status=410) if e["op"] == "file" else e,
        lambda e: dict(reply(e, holders=e["reply"]["holders"][:2]), status=500) if e["op"] == "put" and e["reply"] else e,
        lambda e: dict(e, status=200, got="", due="", length=e["due_length"]) if e["op"] == "get" and e["status"] == 410 else e,
        lambda e: dict(e, status=200, reply=dict(first, confirmed=True)) if e["op"] == "name" and e["t"] > half else e,
        lambda e: reply(e, number=1, key="0") if e["op"] == "change" and not e["reply"] else e,
    ]
    caught = {name for forge in forgeries for name, (_, breaches) in verdicts(list(map(forge, record))).items() if breaches}
    return set(verdicts(record)) - caught


if __name__ == "__main__":
    record = load(sys.argv[1])
    for name, (checked, breaches) in verdicts(record).items():
        print(f"{name}: {len(breaches)} of {checked}", *["\n\t" + json.dumps(b) for b in breaches[:20]])
    print(summary(record))
    print("promises that caught no planted lie:", plant_lies(record) or "none")
