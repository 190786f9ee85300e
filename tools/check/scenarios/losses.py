"""Scenarios in which something is gone: the newest disk of a single replica, the blob store or its records, or most of the replicas."""

import contextlib
import re
import shutil
import signal
import time

from harness import each, need, run, until
from operations import Operations
from record import now
from scenarios.actor import METHODS, numbered
from scenarios.servers import (
    add_replicas,
    copy_disk,
    landing,
    more_lands,
    note_fault,
    put_in_the_store,
    read_ledger,
    use_older_disk,
)


@contextlib.contextmanager
def store_hidden(it):
    store = it.rig.cluster.dir / "blobs"
    hidden = store.rename(store.with_name("unmounted"))
    yield
    hidden.rename(store)


def single_replica_on_an_older_disk(it, outage=contextlib.nullcontext):
    """The copy is taken while the replica runs. If the replica refuses to work on it, it gets its newest disk back in the end."""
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
        restarted = now()
        rig.start(only)
        time.sleep(10)
        rig.kill(only)
        note_fault(it, "older_disk_of_a_single_replica")
    if acknowledged[-1][2] < restarted:
        newest.rename(only["data_dir"] + ".older")
        use_older_disk(only)
    it.note("ledger", promise="P43 P134", scenario=it.name, acknowledged=acknowledged, trunks=[], t0=now())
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


def overrides_overlap_or_are_killed(it, is_new=False):
    """Three replicas of five die under load, and one survivor lags. `accept-data-loss` is killed several times, and then
    runs twice at once. The new trunk must have all that the better survivor had, and be one history on all five."""
    rig = it.rig
    if not is_new:
        need(Operations(rig, it, []).has_risen(), "the feature level did not rise")
    *lost, ahead, behind = rig.ranked()
    with landing(it, lost) as before:
        more_lands(before)
        rig.kill(behind)
        more_lands(before)
        held, old_trunk = rig.status(ahead)["head"], it.trunk_id(ahead)
        rig.kill(*lost)
    rig.start(behind)
    time.sleep(2)  # The command is refused until the survivors have noticed that their leader is gone.
    rig.tokens["old"] = it.env["TRUNKLINE_TOKEN"]
    codes = [it.try_override(kill=1) for _ in range(4)]
    # A run that follows one which had decided is refused, so only the new token tells that the work is done.
    settings = rig.cluster.dir / "client.toml"
    until(
        lambda: each(lambda _: it.try_override(), range(2)) and rig.tokens["old"] not in settings.read_text(), "an override", 90
    )
    rig.adopt_the_new_trunk()
    it.env["TRUNKLINE_TOKEN"] = rig.tokens["admin"]
    note_fault(it, "two_overrides")
    it.observe(
        "P1 P60",
        "whether the trunk kept its id over killed and overlapping overrides",
        it.trunk_id(ahead) == old_trunk,
        False,
        codes,
    )
    answer, got = it.call("/v1/land", {"change_id": "first", "base": 0, "message": "First", "changes": []}, ahead)
    it.observe("P34 P60", "the answer to a land within 60 s after a loss that two replicas survived", answer, "ok", got)
    if answer != "ok":
        return
    with landing(it, rig.replicas + rig.caches) as after:
        more_lands(after)
        rig.start(*lost)
        rig.settle()
        more_lands(after)
    read_ledger(it, "P60", [land for land in before if land[0] <= held] + after)

    def ids_on(node):
        return each(lambda seq: it.ask(f"/v1/changeset/{seq}", node=node)[1].get("change_id"), range(1, rig.high.value + 1), 4)

    wanted = ids_on(ahead)
    for cache in rig.caches:
        it.eventually(
            "P17 P60",
            lambda cache=cache: ids_on(cache) == wanted,
            True,
            f"whether {cache['name']} has the new trunk after two overrides",
        )


def new_cluster_loses_its_majority(it):
    """The same, in the cluster's first seconds."""
    overrides_overlap_or_are_killed(it, is_new=True)


def lost_replicas_return_as_they_were(it):
    """The lost machines come back with their old settings and disks, and have a majority of the old trunk. Whatever they
    then acknowledge, the new trunk's nodes must keep their own lands, and no token may reach both trunks."""
    rig = it.rig
    *lost, survivor = rig.ranked()
    it.put({"file": "kept\n"})
    need(rig.settle(), "the cluster did not settle")
    rig.kill(survivor, how=signal.SIGTERM)
    it.put({"file": "lost\n"})
    rig.kill(*lost)
    ghosts = []
    for node in lost:
        shutil.copytree(rig.cluster.dir / node["name"], folder := rig.cluster.dir / f"old-{node['name']}")
        ghosts.append(
            node
            | {"name": folder.name, "command": [*node["command"][:-1], str(folder / "node.toml")], "log": folder / "node.log"}
        )
    rig.start(survivor)
    it.go_on_after_a_loss()
    with landing(it, [survivor, *rig.caches, *ghosts]) as acknowledged:
        more_lands(acknowledged)
        rig.start(*ghosts)
        note_fault(it, "lost_replicas_return")
        time.sleep(8)
        served = [node["name"] for node in ghosts if it.ask(f"/v1/file/2/{it.folder}/file", node=node)[1] == b"lost\n"]
        it.observe("P17 P60", "the lost replicas that served a lost land to a token of the new trunk", served, [])
        rig.kill(*ghosts)
        rig.start(*lost)
        more_lands(acknowledged)
    read_ledger(it, "P60", acknowledged)


def reattach_on_a_lost_base(it):
    """Each kind of working copy has two commits and an edit on a base that only the lost replicas held."""
    rig = it.rig
    it.put({method: numbered() for method in METHODS})
    need(rig.settle(), "the cluster did not settle")
    *lost, survivor = rig.ranked()
    rig.kill(survivor, how=signal.SIGTERM)
    it.put({"lost": "lost\n"})
    copies = [it.copy(method) for method in METHODS]
    for work in copies:
        work.commit({work.method: numbered(l2="first")})
        work.commit({work.method: numbered(l2="first", l20="second")})
        work.write({f"{work.method}.new": "uncommitted\n"})
    before = [[commit["message"] for commit in work.do("status")["commits"]] for work in copies]
    rig.kill(*lost)
    rig.start(survivor)
    it.go_on_after_a_loss()
    rig.start(*lost)
    note_fault(it, "accept_data_loss")
    need(rig.settle(), "the cluster did not settle after the loss")
    for work, messages in zip(copies, before):
        it.do("daemon", "stop")
        code, said = work.attempt("pull", "--reattach")
        if work.method == "mount":
            # A lost rule may have ignored the new file. So it must not count until it is tracked.
            held_back = [work.changed(), work.do("track", work.top / "mount.new")["tracked"]]
            tracked = str((work.top / "mount.new").relative_to(work.root))
            it.observe("P157 P312", "a mount's new file before and after `track`", held_back, [[], [tracked]])
        it.observe("P157", "the uncommitted files after `pull --reattach`", work.changed(), [f"{work.method}.new"])
        found = [
            code,
            [commit["message"] for commit in work.attempt("status")[1].get("commits", [])],
            work.texts().get(f"{work.method}.new"),
        ]
        kind = "mount" if work.method == "mount" else "checkout"
        it.observe(
            "P157",
            f"the exit code, commits and edit of a {kind} after `pull --reattach`",
            found,
            [0, messages, "uncommitted\n"],
            said.get("paths"),
        )


def single_replica_without_the_store(it):
    seq = it.put({"file": "text\n"})
    with store_hidden(it):
        body = {"change_id": it.mark()} | it.request({"other": "text\n"})
        events = [it.ask("/v1/land", body, it.rig.replicas[0])[0] for _ in range(4)]
        answers = [(event["answer"] in ("unavailable", "overloaded") and event["retryable"]) for event in events]
        it.observe(
            "P31 P134",
            "whether a single replica without its blob store refused each land retryably",
            answers,
            [True] * 4,
            events[0],
        )
    note_fault(it, "hide_store")
    it.observe(
        "P12 P34 P134", "the number of that land once the blob store was back", it.call("/v1/land", body)[1].get("seq"), seq + 1
    )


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
            it.observe(
                "P40 P236",
                "whether lands went on within 10 s after the replicas had restarted without the blob store",
                acknowledged[-1][2] > t0,
            )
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
    run(
        "nsenter",
        "--mount",
        "--target",
        str(rig.processes[cache["name"]].pid),
        "mount",
        "-t",
        "tmpfs",
        "empty",
        rig.cluster.dir / "blobs",
    )
    with rig.cut([cache], rig.replicas + rig.caches):
        time.sleep(6)  # An answer still gets through on an open connection, until the cache gives that up.
        it.revoke_beside(thief, cache, "--url", rig.replicas[0]["url"])
        event = it.ask(path, node=cache, who=thief)[0]
    note_fault(it, "cut_cache_and_store")
    it.observe(
        "P114 P160",
        "whether a cache that reaches no replica and no blob store served a token after `token revoke` had returned",
        event["answer"] == "ok",
        False,
        event,
    )


def restart_a_cache_without_the_replicas(it):
    rig, cache = it.rig, it.rig.caches[0]
    it.must(path := f"/v1/file/{it.put({'file': 'text'})}/{it.folder}/file", node=cache)
    time.sleep(2)
    rig.kill(*rig.replicas)
    with rig.killed(cache, how=signal.SIGTERM):
        note_fault(it, "restart_cache_without_replicas")
    time.sleep(10)
    it.observe(
        "P33 P236",
        "the answer of a cache that restarted without the replicas, for a file that it holds",
        it.ask(path, node=cache)[0]["answer"],
        "ok",
    )


REPLICAS = {
    single_replica_on_an_older_disk: 1,
    single_replica_forgets_during_an_outage: 1,
    all_records_vanish: 1,
    newest_record_vanishes: 1,
    single_replica_without_the_store: 1,
    overrides_overlap_or_are_killed: 5,
    new_cluster_loses_its_majority: 5,
    lost_replicas_return_as_they_were: 3,
}
ALONE = [
    *REPLICAS,
    reattach_on_a_lost_base,
    restart_without_the_store,
    rename_without_the_store,
    revoke_beside_a_cache_that_reaches_nothing,
    restart_a_cache_without_the_replicas,
]
