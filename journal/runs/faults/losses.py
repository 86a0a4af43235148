"""Machines go for good under load: two holders at a time, by a drain, and a campus. Then blobs lose every copy, and are counted."""
from load import *

WORKS = "puts work", "absent keys get 404", "stored blobs are served"


def destroy(nodes):
    each(Node.power_off, nodes)
    before = census(labs())
    gone.update(nodes)
    note_losses(before)


def replace(nodes):
    new = [Node(n.campus) for n in nodes]
    each(Node.start, new)
    return new


def lose_two_holders(desk, turn):
    after = "after two holders die at the acknowledgement, turn %d" % turn
    holders = []
    until(lambda: holders.extend(put(desk, fresh(R, 2_000_000))) or holders, 20)
    victims = R.sample(holders, 2)
    destroy(victims)
    demand_copies(after)
    demand(after, running(), *WORKS)
    await_votes(replace(victims), "on newcomers, turn %d" % turn)
    order("write-off", "--they-are-gone", *[n.id for n in victims], at=desk)


def stop_all_that_may(desk):
    """Asks about ever larger sets, and then cuts the power of the largest that is still called safe."""
    ask = lambda nodes, *flags: ok_to_stop(nodes, desk, *flags, *[n.id for n in nodes])
    expect(until(lambda: ask(labs()[:1]) == 0, 120, 1), "one machine becomes safe to stop")
    holders = census(labs())
    last_copies = [[NODES[n] for n in holders[key]] for key in R.sample(acked, 3)]
    sets = [R.sample(labs(), size) for size in (2, 2, 3, 3, 4, 5, 7)] + [labs(R.randrange(4))] + last_copies
    safe = [nodes for nodes in sets if ask(nodes, *R.choice([[], ["--for-good"]])) == 0]
    off = next(nodes for nodes in sorted(safe, key=len, reverse=True) + [labs()[:1]] if ask(nodes) == 0)
    each(Node.power_off, off)
    demand("while what was safe to stop is off", running(), "stored blobs are served", limit=10)
    each(Node.start, off)
    demand("after what was safe to stop has rebooted", running(), *WORKS, "votes are back")


def drain():
    node, keys = R.choice(labs()), list(acked)
    code = cli("drain", "--api", node.api).returncode
    destroy([node])
    holders = census(labs())
    note(op="drain", at=node.n, code=code, short=[key for key in keys if len(holders[key]) < 3][:5])
    await_votes(replace([node]), "on the heir of a drained machine")
    order("write-off", "--they-are-gone", node.id, at=labs()[0])


def lose_a_campus(desk):
    demand_copies("before a campus is lost")
    campus = labs(R.randrange(4))
    destroy(campus)
    demand_copies("after a campus is lost")
    demand("after a campus is lost", running(), *WORKS, "the ring is right")
    order("write-off", "--they-are-gone", "--campus", "c%d" % campus[0].campus, at=desk)
    time.sleep(5)
    demand("after a campus is written off", running(), *WORKS)
    demand_health("after a campus is written off", desk, 0)


def count_losses(desk, after, down):
    def ask(mark):
        began, done = now(), cli("authority", "lost", ROOT + "/auth", "--json", "--api", desk.api, "--retry", "5s")
        listed, (least, most) = {loss["key"] for loss in json.loads(done.stdout or "[]")}, out_of_reach()
        return [note(op="lost", t=began, code=done.returncode, listed=len(listed), left_out=sorted(least - listed)[:5], not_lost=sorted(listed - most)[:5], **mark)]

    demand_health(after, desk, int(bool(down or destroyed)), down)
    insist("the list of lost blobs is right", after, ask, FORTY_ROUNDS)
    each(lambda key: random.choice(running()).get(key, bodies[key], "no copy"), list(out_of_reach()[0])[:30], 30)


def lose_every_copy(desk):
    key = fresh(R, 300_000)
    course = folder({"notes": bodies[key]})
    publish = lambda: cli("publish", course, "--name", "tides", "--api", labs()[0].api).returncode
    assert put(labs()[0], key) and publish() == 0
    until(lambda: len(census(labs())[key]) >= 4, 30)
    holders = [NODES[n] for n in census(labs())[key]]
    each(Node.kill, holders)
    count_losses(desk, "while all holders of some blobs are down", holders)
    for node in holders:
        os.remove(node.files("store")[key])
    each(Node.start, holders)
    destroyed.add(key)
    note(op="destroyed", key=key, copies=len(holders))
    count_losses(desk, "after every copy of a blob is deleted", [])
    expect(cli("check", "tides", "--api", labs()[0].api).returncode == 1, "check finds the course damaged")
    expect(publish() == 0, "the course can be published again")
    destroyed.remove(key)
    count_losses(desk, "after the course is published again", [])


def main():
    for i in range(12):
        Node(i % 4)
    desk, _ = Node(0, False), Node(1, False)
    silence_the_dead()
    boot()
    for size in 10 * SMALL[1:] + 6 * [2_000_000]:
        put(R.choice(NODES), fresh(R, size))
    for rate, f in ((25, any_get), (3, absent_get), (6, any_put)):
        steadily(rate, f)
    for turn in (1, 2):
        lose_two_holders(desk, turn)
    stop_all_that_may(desk)
    drain()
    lose_a_campus(desk)
    lose_every_copy(desk)
    stop_clients()
    demand_copies("at the end")
    read_everything()
    judge_record(*judge.BLOBS, *judge.LOSSES)


run(main)
