"""A scenario of very large submits, whose contents the leader copies in the blob store before it proposes the land."""

import contextlib
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import need, until
from rig import set_limits
from scenarios.servers import empty_the_caches, note_fault

SIZE = 40_000_000


def restart_with(it, **limits):
    for node in it.rig.replicas:
        with it.rig.killed(node, how=signal.SIGTERM):
            set_limits(Path(node["command"][-1]), limits)
        need(it.rig.settle(it.rig.replicas), "the replicas did not settle")


def stored_bytes(it, pattern):
    total = 0
    for path in (it.rig.cluster.dir / "blobs").glob(pattern):
        with contextlib.suppress(FileNotFoundError):
            total += path.stat().st_size * path.is_file()
    return total


def disturb_large_submits(it):
    """A lower limit makes each draft count as very large. Each has a file of its own, and one that all drafts share.
    In the end weeks last 1 s, and the blob store must hold what has landed and nothing else."""
    rig, (ada, olga) = it.rig, map(it.person, ("ada", "olga"))
    restart_with(it, upload_backlog_bytes_max=32 << 20)
    it.put({"POLICY": f'owners = ["{olga}"]\napprovals = 0\n'})
    shared, files = it.rng.randbytes(SIZE // 4), {}
    for faults in ["block"], ["conflict"], ["kill", "block"], ["kill"], ["block", "lift"]:
        name = "-".join(faults)
        mine = {f"{name}/own": it.rng.randbytes(SIZE), f"{name}/shared": shared}
        with it.copy("plain") as work:
            (work.top / name).mkdir()
            for path, data in mine.items():
                (work.top / path).write_bytes(data)
            (draft,) = work.do("draft", "save", "-m", name, who=ada)["drafts"]
        leader, follower, _ = rig.ranked()
        before, body = stored_bytes(it, "??/*"), {"version": draft["version"]}
        submit = ThreadPoolExecutor(1).submit(it.ask, f"/v1/draft/{draft['id']}/submit", body, follower, who=ada, timeout=70)
        until(lambda: stored_bytes(it, "??/*") > before + 1_000_000 or submit.done(), "the copying to begin", 80)
        with rig.killed(leader) if "kill" in faults else contextlib.nullcontext():
            if "block" in faults:
                it.post(draft["id"], "review", olga, vote="block", **body)
            if "conflict" in faults:
                it.try_put({f"{name}/own": "theirs\n"}, base=1)
            submit.result()
        note_fault(it, "disturb_a_large_submit")
        if "lift" in faults:
            it.post(draft["id"], "review", olga, vote="approve", **body)
        answer = it.post(draft["id"], "submit", ada, **body)
        has_landed = (
            it.call(f"/v1/tree/head/{it.folder}/{name}")[0] == "ok"
            and len(it.must(f"/v1/tree/head/{it.folder}/{name}")["entries"]) == 2
        )
        it.observe(
            "P4 P70",
            "whether a disturbed large draft is on the trunk just if its submit succeeded",
            has_landed,
            answer == "ok",
            f"{name}: {answer}",
        )
        if name in ("kill", "block-lift"):
            it.observe("P34", "the answer to a repeated large submit that nothing stands against", answer, "ok", name)
        files |= mine if has_landed else {}
        need(rig.settle(), "the cluster did not settle")
    restart_with(it, week_s=1, upload_keep_s=1)
    time.sleep(10)
    landed = sum(map(len, set(files.values())))
    it.eventually(
        "P78",
        lambda: max(0, stored_bytes(it, "**/*") - landed) // 1_000_000,
        0,
        "the megabytes of refused large submits in the blob store after 70 weeks",
    )
    empty_the_caches(it)
    wrong = [path for path, data in files.items() if it.call(f"/v1/file/head/{it.folder}/{path}", node=rig.caches[0])[1] != data]
    it.observe("P5 P76", "the landed files of large submits that are unreadable after the garbage has gone", wrong, [])
    it.observe("P58 P76", "the exit code of `verify` after disturbed large submits", it.attempt("verify")[0], 0)


ALONE = [disturb_large_submits]
