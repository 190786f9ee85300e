"""Scenarios in which something is gone: the newest disk of a single replica, the blob store or its records, or most of the replicas."""
import contextlib, re, signal, threading, time
from harness import each, need, run, until
from record import now
from scenarios.servers import add_replicas, copy_disk, landing, more_lands, note_fault, put_in_the_store, read_ledger, use_older_disk


@contextlib.contextmanager
def store_hidden(it):
    store = it.rig.cluster.dir / "blobs"
    hidden = store.rename(store.with_name("unmounted"))
    yield
    hidden.rename(store)


def single_replica_on_an_older_disk(it, outage=contextlib.nullcontext):
    """The copy is taken while the replica runs. The replica may refuse to work on it, and gets its newest disk back in the end."""
    rig, only = it.rig, it.rig.replicas[0]
    with landing(it, [only]) as acknowledged:
        more_lands(acknowledged)
        with outage(it):
            with rig.paused(only):
                run("cp", "-a", only["data_dir"], only["data_dir"] + ".older")
            time.sleep(5)
            rig.kill(only)
        run("cp", "-a", only["data_dir"], newest := rig.tmp / "newest")
        use_older_disk(only)
        rig.start(only)
        time.sleep(10)
        rig.kill(only)
        note_fault(it, "older_disk_of_a_single_replica")
    newest.rename(only["data_dir"] + ".older")
    use_older_disk(only)
    it.note("ledger", promise="P43", scenario=it.name, acknowledged=acknowledged, trunks=[], t0=now())
    if len({seq for seq, *_ in acknowledged}) == len(acknowledged):
        rig.start(only)
        read_ledger(it, "P43", acknowledged)


def single_replica_forgets_during_an_outage(it):
    single_replica_on_an_older_disk(it, store_hidden)


def all_records_vanish(it, count=None):
    """The first replica of a grown cluster restarts on a disk from when it was alone, and the blob store does not list
    the records under `positions/` that would tell it so. The other two replicas are silent at first."""
    rig, first = it.rig, it.rig.replicas[0]
    with landing(it, rig.replicas) as acknowledged:
        more_lands(acknowledged)
        copy_disk(it, first)
        more_lands(acknowledged)
        add_replicas(it, 2, 3)
        more_lands(acknowledged)
        with rig.paused(*rig.replicas[1:]):
            rig.kill(first)
            use_older_disk(first)
            records = (rig.cluster.dir / "blobs/positions").glob("*/[0-9]*-[0-9]*")
            records = sorted(records, key=lambda path: [int(n) for n in re.findall(r"\d+", path.name)[:2]], reverse=True)
            need(records, "the blob store has no records")
            for path in records[:count]:
                path.unlink()
            rig.start(first)
            time.sleep(10)
        note_fault(it, "lose_records")
    read_ledger(it, "P43", acknowledged)


def newest_record_vanishes(it):
    all_records_vanish(it, count=1)


def two_overrides_at_once(it, are_apart=False):
    """Three replicas of five die under load, and one survivor lags. Each survivor then gets `accept-data-loss`, while
    clients go on sending lands. Either command may be refused, but the lands from then on must form one history."""
    rig = it.rig
    if are_apart and not rig.can_cut:
        return
    *lost, ahead, behind = rig.ranked()
    with landing(it, lost) as forfeited:
        more_lands(forfeited)
        rig.kill(behind)
        more_lands(forfeited)
        rig.kill(*lost)
    rig.start(behind)
    rig.replicas[:] = survivors = [ahead, behind]
    rig.nodes, rig.high.value = survivors + rig.caches, 0
    def override(node):
        return it.cli("cluster", "accept-data-loss", "--yes", "--url", node["url"], limit=60)[0]["code"]
    with landing(it, survivors) as acknowledged:
        with rig.cut([ahead, rig.caches[0]], [behind, rig.caches[1]]) if are_apart else contextlib.nullcontext():
            until(lambda: 0 in each(override, survivors), "an override", 90)
            time.sleep(8)
        note_fault(it, "two_overrides_apart" if are_apart else "two_overrides")
        def roles():
            return sorted(rig.status(node).get("role", "") for node in survivors)
        it.eventually("P60", roles, ["follower", "leader"], "the survivors' roles after two overrides")
        joined = now() if are_apart else 0
        time.sleep(3)
        more_lands(acknowledged)
    read_ledger(it, "P60", [land for land in acknowledged if land[2] > joined + 2])
    def ids_on(node):
        return each(lambda seq: it.ask(f"/v1/changeset/{seq}", node=node)[1].get("change_id"), range(1, rig.high.value + 1), 4)
    wanted = ids_on(ahead)
    for cache in rig.caches:
        it.eventually("P17 P60", lambda: sum(a != b for a, b in zip(ids_on(cache), wanted)), 0, f"the lands that differ on {cache['name']} after two overrides")


def two_overrides_beside_a_cut(it):
    """Each survivor reaches only one of the caches until both commands have ended. So each command gives up the other
    survivor, and the lands from before the survivors meet again may be lost."""
    two_overrides_at_once(it, are_apart=True)


def two_overrides_at_the_same_moment(it):
    """Two commands seldom start close enough together, so this sends their request itself. The delays make one arrive
    during the election that the other has caused. Each round begins on the disks that the survivors had at the loss."""
    rig, request = it.rig, bytes([0x82, 5, 0x80])
    it.put({"file": "kept\n"})
    time.sleep(3)
    survivors = rig.ranked()[-2:]
    rig.kill(*rig.nodes)
    rig.nodes = rig.replicas[:] = survivors
    for node in survivors:
        run("cp", "-a", node["data_dir"], rig.tmp / node["name"])
    def override(node):
        together.wait()
        time.sleep(delay * (node is survivors[0]))
        return rig.cluster.http(node, "/rpc/admin", request).status
    for delay in [milliseconds / 1000 for milliseconds in range(0, 90, 3)]:
        rig.start(*survivors)
        together = threading.Barrier(2)
        answers = until(lambda: 200 in (got := each(override, survivors)) and got, "an override", 60)
        note_fault(it, "two_overrides")
        with landing(it, survivors) as acknowledged:
            deadline = now() + 20
            while len(acknowledged) < 20 and now() < deadline:
                time.sleep(0.1)
        it.observe("P34 P60", "whether the survivors took lands within 20 s after one of two simultaneous overrides had succeeded", bool(acknowledged), True, f"{answers}, {delay} s apart")
        if not acknowledged:
            return
        read_ledger(it, "P60", acknowledged)
        rig.kill(*survivors)
        for node in survivors:
            run("cp", "-a", rig.tmp / node["name"], node["data_dir"] + ".older")
            use_older_disk(node)


def restart_without_the_store(it):
    """A replica does not start without the blob store's folder, so each is paused until the folder has gone."""
    rig = it.rig
    with landing(it, rig.replicas) as acknowledged, contextlib.ExitStack() as pauses:
        more_lands(acknowledged)
        rig.kill(*rig.replicas)
        for node in rig.replicas:
            rig.start(node)
            pauses.enter_context(rig.paused(node))
        with store_hidden(it):
            t0 = now()
            pauses.close()
            time.sleep(10)
            it.observe("P40", "whether lands went on within 10 s after the replicas had restarted without the blob store", acknowledged[-1][2] > t0)
        note_fault(it, "restart_without_the_store")
        more_lands(acknowledged)
    read_ledger(it, "P40", acknowledged)


def rename_without_the_store(it):
    put_in_the_store(it, {"first": "text\n"})
    with it.copy("plain") as work:
        (work.top / "first").rename(work.top / "second")
        work.do("draft", "save", "-m", "Rename")
    (draft,) = it.must("/v1/drafts")["drafts"]
    version = it.must(f"/v1/draft/{draft['id']}")["versions"][-1]["version"]
    put_in_the_store(it, {"later": "other text\n"})
    with store_hidden(it):
        answers = [it.ask(f"/v1/draft/{draft['id']}/submit", {"version": version})[0]["answer"] for _ in range(3)]
    note_fault(it, "hide_store")
    it.observe("P40", "whether one of three submits of a rename succeeded without the blob store", "ok" in answers, True, answers)


def revoke_beside_a_cache_that_reaches_nothing(it):
    """The cache has a mount namespace of its own, in which an empty folder covers the blob store."""
    if not (rig := it.rig).can_cut:
        return
    thief, cache = it.person("thief", role="read"), rig.caches[0]
    with rig.killed(cache):
        cache["command"] = ["unshare", "--mount", *cache["command"]]
    need(rig.settle(), "the cache did not come back")
    it.must(path := f"/v1/file/{it.put({'secret': 'text'})}/{it.folder}/secret", node=cache, who=thief)
    run("nsenter", "--mount", "--target", str(rig.processes[cache["name"]].pid), "mount", "-t", "tmpfs", "empty", rig.cluster.dir / "blobs")
    with rig.cut([cache], rig.replicas + rig.caches):
        time.sleep(6)  # An answer still gets through on an open connection, until the cache gives that up.
        it.do("token", "revoke", thief, "--url", rig.replicas[0]["url"])
        time.sleep(10)
        event = it.ask(path, node=cache, who=thief)[0]
    note_fault(it, "cut_cache_and_store")
    it.observe("P114", "whether a cache that reaches no replica and no blob store served a token 10 s after its revocation", event["answer"] == "ok", False, event)


def restart_a_cache_without_the_replicas(it):
    rig, cache = it.rig, it.rig.caches[0]
    it.must(path := f"/v1/file/{it.put({'file': 'text'})}/{it.folder}/file", node=cache)
    time.sleep(2)
    rig.kill(*rig.replicas)
    with rig.killed(cache, how=signal.SIGTERM):
        note_fault(it, "restart_cache_without_replicas")
    time.sleep(10)
    it.observe("P33", "the answer of a cache that restarted without the replicas, for a file that it holds", it.ask(path, node=cache)[0]["answer"], "ok")


REPLICAS = {single_replica_on_an_older_disk: 1, single_replica_forgets_during_an_outage: 1, all_records_vanish: 1, newest_record_vanishes: 1,
            two_overrides_at_once: 5, two_overrides_beside_a_cut: 5, two_overrides_at_the_same_moment: 5}
ALONE = [*REPLICAS, restart_without_the_store, rename_without_the_store, revoke_beside_a_cache_that_reaches_nothing, restart_a_cache_without_the_replicas]
