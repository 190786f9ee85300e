"""Scenarios of the servers: older disks and replaced machines, accepted data loss, failover, the blob store, and repairs."""

import contextlib
import http.client
import multiprocessing
import re
import resource
import shutil
import signal
import threading
import time
from pathlib import Path

from harness import each, files_in, free_ports, need, run, until
from operations import Operations
from record import now
from rig import set_limits
from scenarios.actor import Actor


@contextlib.contextmanager
def landing(it, nodes):
    """Sends lands to these nodes meanwhile. Yields the list of the acknowledged ones, each as its number, its id and the time."""
    acknowledged, stop = [], threading.Event()

    def keep_landing():
        while not stop.wait(0.03):
            id = it.mark()
            event, got = it.ask(
                "/v1/land",
                {"change_id": id, "base": 0, "message": id, "changes": [{"path": id, "text": id}]},
                it.rng.choice(nodes),
                timeout=2,
            )
            if event["answer"] == "ok":
                acknowledged.append([it.saw(got["seq"]), id, event["t1"]])

    threads = [threading.Thread(target=keep_landing) for _ in range(4)]
    for thread in threads:
        thread.start()
    try:
        yield acknowledged
    finally:
        stop.set()
        for thread in threads:
            thread.join()


def more_lands(acknowledged):
    goal = len(acknowledged) + 20
    until(lambda: len(acknowledged) >= goal, "20 more lands", 60)


def note_fault(it, name):
    it.note("fault", name=name, t0=now(), t1=now())


def each_in_a_process(work, items):
    """For work that would keep one Python interpreter busy for minutes."""
    receivers = []
    for item in items:
        receiver, sender = multiprocessing.Pipe(duplex=False)
        with sender:
            multiprocessing.Process(target=lambda: sender.send(work(item))).start()
        receivers.append(receiver)
    return [receiver.recv() for receiver in receivers]


def read_ledger(it, promise, acknowledged):
    """Records the acknowledged lands beside the change ids that each replica has in the end."""
    it.rig.high.value = 0
    if is_ready := it.rig.settle(it.rig.replicas):
        it.rig.high.value = it.must("/v1/head?fresh=true", node=it.rig.replicas[0])["seq"]
    it.observe(
        "P34",
        "whether the replicas were ready and at the head 60 s after all were back",
        is_ready and it.rig.settle(it.rig.replicas),
    )

    def ids_on(node):
        return each(
            lambda seq: it.must(f"/v1/changeset/{seq}", node=node)["change_id"], range(1, it.rig.status(node)["head"] + 1), 4
        )

    it.note(
        "ledger",
        promise=promise,
        scenario=it.name,
        acknowledged=acknowledged,
        trunks=each_in_a_process(ids_on, it.rig.replicas) if is_ready else [],
        t0=now(),
    )


def copy_disk(it, node):
    with it.rig.killed(node, how=signal.SIGTERM):
        run("cp", "-a", node["data_dir"], node["data_dir"] + ".older")


def use_older_disk(node):
    shutil.rmtree(node["data_dir"])
    Path(node["data_dir"] + ".older").rename(node["data_dir"])


def add_replicas(it, *numbers):
    rig = it.rig
    for n in numbers:
        folder, port = rig.cluster.dir / f"replica-{n}", free_ports()
        node = {
            "name": folder.name,
            "url": f"http://127.0.0.1:{port}",
            "ports": [str(port + 1), str(port)],
            "group": 61100 + n,
            "command": [*rig.replicas[0]["command"][:-1], str(folder / "node.toml")],
            "data_dir": str(folder / "data"),
            "log": folder / "node.log",
        }
        need(Operations(rig, it, []).join(node), "a replica could not be added")
        rig.replicas.append(node)


def first_replica_on_an_older_disk(it):
    """The disk is from when the cluster had one replica, and the other two are silent at first."""
    rig, first = it.rig, it.rig.replicas[0]
    with landing(it, rig.replicas) as acknowledged:
        more_lands(acknowledged)
        copy_disk(it, first)
        more_lands(acknowledged)
        add_replicas(it, 2, 3)
        more_lands(acknowledged)
        rig.kill(first)
        use_older_disk(first)
        with rig.paused(*rig.replicas[1:]):
            rig.start(first)
            time.sleep(10)
        note_fault(it, "older_disk_after_growth")
    read_ledger(it, "P43", acknowledged)


def removed_machine_returns(it):
    """One of three replicas dies and is removed, and the cluster grows to five. The two oldest then restart on disks from
    before that, the removed machine boots, and the three newest are silent at first."""
    rig = it.rig
    *oldest, removed = rig.replicas
    with landing(it, oldest) as acknowledged:
        more_lands(acknowledged)
        for node in oldest:
            copy_disk(it, node)
            need(rig.settle(rig.replicas), "the replicas did not settle")
        rig.kill(removed)
        shutil.copytree(rig.cluster.dir / removed["name"], folder := rig.cluster.dir / "old-machine")
        old = removed | {
            "name": "old-machine",
            "command": [*removed["command"][:-1], str(folder / "node.toml")],
            "log": folder / "node.log",
        }
        rig.replicas.remove(removed)
        it.do("cluster", "remove-replica", removed["name"], "--dir", rig.cluster.dir)
        add_replicas(it, 4, 5, 6)
        more_lands(acknowledged)
        rig.kill(*oldest)
        for node in oldest:
            use_older_disk(node)
        with rig.paused(*rig.replicas[2:]):
            rig.start(old, *oldest)
            time.sleep(10)
            rig.kill(old)
        note_fault(it, "removed_machine")
    read_ledger(it, "P43 P50", acknowledged)


def replaced_machine_returns(it, is_emptied=False):
    """Only a moved replica keeps the newest lands, and it is down. Its old machine boots, and the others' settings still name that one."""
    rig = it.rig
    forgetful, lagging, moved = rig.ranked()
    settings = {config: config.read_text() for config in (Path(node["command"][-1]) for node in (forgetful, lagging))}
    with landing(it, [forgetful, lagging]) as acknowledged:
        more_lands(acknowledged)
        rig.kill(moved)
        shutil.copytree(rig.cluster.dir / moved["name"], folder := rig.cluster.dir / "old-machine")
        old = moved | {
            "name": "old-machine",
            "command": [*moved["command"][:-1], str(folder / "node.toml")],
            "data_dir": str(folder / "data"),
            "log": folder / "node.log",
        }
        it.do("cluster", "replace-replica", moved["name"], "--host", "127.0.0.2", "--dir", rig.cluster.dir)
        moved["url"] = moved["url"].replace("127.0.0.1", "127.0.0.2")
        rig.wipe(moved)
        rig.start(moved)
        need(rig.settle(rig.replicas), "the moved replica did not join")
        for config, text in settings.items():
            config.write_text(text)
        copy_disk(it, forgetful)
        need(rig.settle(rig.replicas), "the replicas did not settle")
        rig.kill(lagging)
        more_lands(acknowledged)
        rig.kill(moved, forgetful)
        use_older_disk(forgetful)
        if is_emptied:
            rig.wipe(old)
        rig.start(old, forgetful, lagging)
        time.sleep(10)
        rig.kill(old)
        rig.start(moved)
        note_fault(it, "emptied_old_machine" if is_emptied else "old_machine")
    read_ledger(it, "P43 P50" + " P44" * is_emptied, acknowledged)


def emptied_machine_returns(it):
    replaced_machine_returns(it, is_emptied=True)


def json_land_on_a_lost_base(it):
    rig, thief = it.rig, it.person("thief")
    it.put({"file": "kept\n"})
    need(rig.settle(), "the cluster did not settle")
    *lost, survivor = rig.ranked()
    rig.kill(survivor, how=signal.SIGTERM)
    base = it.put({"file": "lost\n"})
    request = {"change_id": it.mark()} | it.request({"file": "lost\nand edited\n"}, base=base)
    it.revoke_beside(thief, survivor)
    rig.kill(*lost)
    rig.start(survivor)
    it.go_on_after_a_loss()
    note_fault(it, "accept_data_loss")
    rig.nodes, colleague = [survivor], Actor(rig, "colleague")
    colleague.folder, colleague.env["TRUNKLINE_URL"] = it.folder, survivor["url"]
    with colleague.copy("plain") as work:
        work.write({"file": "a colleague's\n"})
        work.do("land", "-m", "After the loss")
    answer = it.call("/v1/land", request, who="old")[0]
    it.observe("P7 P60", "a colleague's file after a JSON land on a lost base", it.trunk()["file"], "a colleague's\n", answer)
    it.observe(
        "P116",
        "whether a token could land whose revocation only the lost replicas held",
        it.try_put({"other": "x"}, thief)[0] == "ok",
        False,
    )


def metric(it, node, name):
    found = re.findall(rb"(?m)^%s(?:{.*})? (\S+)" % name.encode(), it.rig.cluster.http(node, "/metrics").body)
    return sum(map(float, found))


def fail_over(it):
    rig = it.rig
    with landing(it, nodes := list(rig.replicas)) as acknowledged:
        for name in "kill", "cut" if rig.can_cut else "kill", "kill":
            need(rig.settle(rig.replicas), "the replicas did not settle")
            leader, *nodes[:] = rig.ranked()
            more_lands(acknowledged)
            with rig.killed(leader) if name == "kill" else rig.cut([leader], nodes):
                t0 = now()

                def probe(delay):  # A land that went to the silent leader waits for its timeout, so each probe is a new request.
                    time.sleep(delay)
                    id = it.mark()
                    event = it.ask(
                        "/v1/land", {"change_id": id, "base": 0, "message": id, "changes": []}, it.rng.choice(nodes), timeout=5
                    )[0]
                    return event["t1"] if event["answer"] == "ok" else t0 + 60

                pause = min(each(probe, [n / 20 for n in range(30)], 30)) - t0
                it.observe(
                    "P36",
                    "whether a land was acknowledged within 1 s of the leader's failure",
                    pause <= 1,
                    True,
                    f"{name}: {pause:.2f} s",
                )
            note_fault(it, f"{name}_leader")
    need(rig.settle(rig.replicas), "the replicas did not settle")

    def elections():
        return sum(metric(it, node, "trunkline_elections_total") for node in rig.replicas)

    for name in "pause_all", "cut_follower" if rig.can_cut else "pause_all":
        follower, before = rig.ranked()[-1], elections()
        with rig.paused(*rig.replicas) if name == "pause_all" else rig.cut([follower], rig.replicas):
            time.sleep(3)
        it.put({name: "text"}), time.sleep(2)
        it.observe(
            "P38", "the elections after a stall of all replicas or a follower's lost connection", elections() - before, 0, name
        )
        note_fault(it, name)
    read_ledger(it, "P35", acknowledged)


def put_in_the_store(it, files):
    """Lands the files, and waits until only the blob store holds them. Returns the new objects there."""

    def objects():
        return set((it.rig.cluster.dir / "blobs").glob("[0-9a-f][0-9a-f]/*"))

    def wait_for_zero(name):
        """A replica's gauges may be a second old, so they count only once they show the newest land."""
        head = it.newest()
        until(
            lambda: all(metric(it, node, "trunkline_head") >= head and not metric(it, node, name) for node in it.rig.replicas),
            f"{name} to reach 0",
            60,
        )

    wait_for_zero("trunkline_write_behind_backlog")
    before = objects()
    it.put(files)
    wait_for_zero("trunkline_write_behind_backlog")
    need(len(new := objects() - before) >= len(files), "the contents are not in the blob store")
    it.put({f"{it.mark()}/f": "" for _ in range(1100)})  # This many files make the replicas derive a checkpoint.
    it.rig.settle()
    wait_for_zero("trunkline_write_behind_backlog")
    wait_for_zero("trunkline_derivation_lag_lands")
    wait_for_zero("trunkline_retained_bytes")
    return new


def empty_the_caches(it):
    with it.rig.killed(*it.rig.caches):
        for node in it.rig.caches:
            it.rig.wipe(node)
    need(it.rig.settle(), "the caches did not come back")


def jobs_meet_empty_caches(it):
    files = {f"jobs/f{n}": it.rng.randbytes(4000) for n in range(300)}
    count = len(put_in_the_store(it, files))

    def reads():
        return sum(metric(it, node, "trunkline_store_reads_total") for node in it.rig.caches + it.rig.replicas)

    def job(n):
        root, machine = it.rig.tmp / it.mark(), it.rig.tmp / it.mark()
        code = it.cli("checkout", root, f"{it.folder}/jobs", "--method", "plain", "--cache-dir", machine)[0]["code"]
        it.cli("daemon", "stop", "--cache-dir", machine)
        return code == 0 and {path: data for path, (_, data) in files_in(root / it.folder).items()} == files

    empty_the_caches(it)
    before = reads()
    need(all(each(job, range(8))), "a job failed")
    note_fault(it, "empty_caches")
    it.observe(
        "P42",
        "whether eight jobs on empty caches read each object at most 1.1 times",
        (read := reads() - before) <= 1.1 * count,
        True,
        f"{read} reads of {count} objects",
    )
    for stop in it.rig.killed, it.rig.paused:
        with stop(it.rng.choice(it.rig.caches)):
            it.observe(
                "P41",
                "whether each of four jobs succeeded beside a dead or silent cache",
                each(job, range(4)),
                [True] * 4,
                stop.__name__,
            )
        note_fault(it, "kill_cache" if stop == it.rig.killed else "pause_cache")
        it.rig.settle()


def repair_a_lost_content(it):
    rig = it.rig
    for repair in "restore", "upload":
        objects = put_in_the_store(it, {repair: (text := it.mark() * 50)})
        it.do("backup", rig.tmp / "backup")
        for path in objects:
            path.unlink()
        note_fault(it, "lose_a_content")
        it.observe("P58", "the exit code of `verify` when the blob store has lost a content", it.attempt("verify")[0], 1)
        if repair == "restore":
            it.do("restore", rig.tmp / "backup", "--dir", rig.tmp / "scratch", "--store", rig.cluster.dir / "cluster.toml")
        else:
            it.do("checkout", work := rig.tmp / it.mark(), f"{it.folder}/restore")
            (work / it.folder / "copy").write_text(text)
            it.do("land", "--upload-all", "-m", "Repair", cwd=work)
            put_in_the_store(it, {"later": "text"})
        empty_the_caches(it)
        it.observe(
            "P59",
            "a lost content and the exit code of `verify` after a repair",
            [it.call(f"/v1/file/head/{it.folder}/{repair}")[1] == text.encode(), it.attempt("verify")[0]],
            [True, 0],
            repair,
        )


def rename_a_lost_content(it):
    """The blob store has lost the content, and is unmounted during the land."""
    objects, store = put_in_the_store(it, {"first": "the only copy\n"}), it.rig.cluster.dir / "blobs"
    it.do("checkout", work := it.rig.tmp / it.mark(), f"{it.folder}/first")
    for path in objects:
        path.unlink()
    hidden = store.rename(store.with_name("unmounted"))
    (work / it.folder / "first").rename(work / it.folder / "second")
    code = it.cli("land", "-m", "Rename", cwd=work)[0]["code"]
    hidden.rename(store)
    note_fault(it, "lose_a_content")
    empty_the_caches(it)
    deadline = now() + 20
    while (
        not (is_right := code != 0 or it.ask(f"/v1/file/head/{it.folder}/second")[1] == b"the only copy\n") and now() < deadline
    ):
        time.sleep(0.5)
    it.observe("P5", "whether a rename of a lost content was refused or is readable", is_right, True, f"`land` exited {code}")


def collect_garbage(it):
    """Weeks last 1 s here."""
    rig = it.rig
    with rig.killed(*rig.replicas):
        for node in rig.replicas:
            set_limits(Path(node["command"][-1]), {"week_s": 1, "upload_keep_s": 1})

    def large_contents():
        with contextlib.suppress(FileNotFoundError):
            return sum(path.stat().st_size for path in (rig.cluster.dir / "blobs").rglob("*") if path.is_file()) > 500_000
        return True

    it.put({"file": "old\n"})
    with it.copy("plain") as work:
        it.put({"file": "theirs\n"})
        (work.top / "file").write_bytes(it.rng.randbytes(3_000_000))
        need(work.attempt("land", "-m", "Refused")[0] == 3, "the land was not refused")
    it.propose({"draft": it.rng.randbytes(1_000_000)})
    need(large_contents(), "the draft's content did not reach the blob store")
    time.sleep(10)
    it.eventually(
        "P78", large_contents, False, "whether the blob store has an expired draft's or a refused land's contents after 70 weeks"
    )


CLOCK = """
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int code = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += atol(getenv("CLOCK_OFFSET_S"));
    return code;
}
"""


def set_the_date(it):
    """The replicas restart under load, each with a date that is off by months."""
    rig, library = it.rig, it.rig.tmp / "clock.so"
    run("cc", "-shared", "-fPIC", "-x", "c", "-o", library, "-", stdin=CLOCK.encode())
    id, version = it.propose({"draft": "text\n"})
    with landing(it, rig.replicas) as acknowledged:
        for days in [90, -90, 60], [100] * 3:
            for node, offset in zip(rig.replicas, days):
                rig.cluster.env |= {"LD_PRELOAD": str(library), "CLOCK_OFFSET_S": str(offset * 86400)}
                with rig.killed(node):
                    note_fault(it, "set_the_date")
                need(rig.settle(rig.replicas), "the replicas did not settle")
                more_lands(acknowledged)
    need(it.must(f"/v1/changeset/{it.put({'late': ''})}")["time"] > time.time() + 99 * 86400, "the date was not set")
    it.observe("P48", "the answer to a submit after the date has moved by 100 days", it.post(id, "submit", version=version), "ok")
    read_ledger(it, "P48", acknowledged)


def hold_idle_connections(it):
    node, bound_mib, count = it.rig.replicas[0], 64, 8000
    files_max = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (files_max, files_max))
    with it.rig.killed(node), open(node["command"][-1], "a") as config:
        config.write(f"\n[admission]\ntotal_memory_bytes = {bound_mib << 20}\n")
    need(it.rig.settle(), "the replica did not come back")
    reader = it.person("reader", role="read")

    def resident_mib():
        return int(re.search(r"VmRSS:\s*(\d+)", Path(f"/proc/{it.rig.processes[node['name']].pid}/status").read_text())[1]) >> 10

    def connect(_):
        link = http.client.HTTPConnection(node["url"].split("/")[2], timeout=10)
        with contextlib.suppress(OSError, http.client.HTTPException):
            link.request("GET", "/v1/head?min=0", headers={"Authorization": f"Bearer {it.rig.tokens[reader]}"})
            link.getresponse().read()
        return link

    before, links = resident_mib(), each(connect, range(count))
    growth = resident_mib() - before
    for link in links:
        link.close()
    it.observe(
        "P128",
        "whether a token's idle connections kept to `total_memory_bytes`",
        growth <= bound_mib,
        True,
        f"{growth} MiB of {bound_mib} MiB",
    )


ALONE = [
    first_replica_on_an_older_disk,
    removed_machine_returns,
    replaced_machine_returns,
    emptied_machine_returns,
    json_land_on_a_lost_base,
    fail_over,
    jobs_meet_empty_caches,
    repair_a_lost_content,
    rename_a_lost_content,
    collect_garbage,
    set_the_date,
    hold_idle_connections,
]
