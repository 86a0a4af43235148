"""Forty nodes, of which one is replaced every 12 s: three times the promised churn. The kernel counts their upkeep while no client calls."""
from load import *

counts = []


def count_bytes():
    """All that each address sends and receives, but for the API. Its last byte tells the node."""
    rules = [f"tcp {port} {API} accept" for port in ("sport", "dport")]
    rules += [f"ip {side} & 0.0.0.255 == 0.0.0.{n} counter" for n in range(1, 61) for side in ("saddr", "daddr")]
    sh("nft 'add table ip upkeep; add chain ip upkeep c { type filter hook input priority -1; };%s'" % "".join(f"add rule ip upkeep c {r};" for r in rules))

    def read():
        rules = [x["rule"]["expr"] for x in json.loads(sh("nft -j list chain ip upkeep c"))["nftables"] if "rule" in x][2:]
        sums = [rule[-1]["counter"]["bytes"] for rule in rules]
        counts.append((now(), [sent + received for sent, received in zip(sums[::2], sums[1::2])]))
        return quiet_is_over.wait(2)

    quiet_is_over = threading.Event()
    spawn(until, read, 1000, 0)
    return quiet_is_over


def note_upkeep():
    """Each node's worst minute."""
    minutes = [(a, next(b for b in counts if b[0] >= a[0] + 60)) for a in counts if a[0] + 60 <= counts[-1][0]]
    worst = lambda n: max(((b[1][n] - a[1][n]) / (b[0] - a[0]), a[0]) for a, b in minutes)
    rates = [note(op="upkeep", at=n.n, rate=round(worst(n.n)[0]), t=worst(n.n)[1])["rate"] for n in NODES]
    say("upkeep in the worst minute: median %d B/s, most %d" % (sorted(rates)[len(rates) // 2], max(rates)))


def churn(seconds):
    end = now() + seconds
    while now() < end:
        old = R.choice(members()[3:])  # the first three are the addresses to join
        gone.add(old)
        old.power_off()
        new = Node(old.campus, old.lab)
        new.start()
        time.sleep(12)


def main():
    for i in range(40):
        Node(i % 4, lab=i < 16)
    silence_the_dead()
    quiet_is_over = count_bytes()
    cli("authority", "found", ROOT + "/auth", "--data", NODES[0].data)
    NODES[0].start()
    each(Node.start, NODES[1:], 4)
    demand("after a boot", NODES, "the ring is right", "votes are back")
    churn(60)
    dark = [n for n in members() if n.campus == 3]
    each(Node.power_off, dark)
    demand("after a quarter of the nodes vanish", running(), "the ring is right")
    time.sleep(15)
    each(Node.start, dark)
    demand("after they return", running(), "the ring is right", "votes are back")
    time.sleep(45)
    quiet_is_over.set()
    note_upkeep()

    demand("before the load", running(), "puts work", "absent keys get 404")
    each(lambda key: put(random.choice(members()), key), [fresh(R, size) for size in 20 * SMALL[1:] + 40 * [2_000_000]], 4)
    for rate, f in ((50, any_get), (3, absent_get), (5, any_put)):
        steadily(rate, f)
    with period("churn"):
        churn(96)
    demand("after churn", running(), "the ring is right", "lookups find the owner", "puts work", "absent keys get 404")
    stop_clients()
    demand_copies("after churn")
    read_everything()
    judge_record(*judge.BLOBS, *judge.CHURN)


run(main)
