"""Scenarios of the blob store: a bucket that forgets or refuses, and folders that only look like the right one."""

import math
import shutil
import signal
import time

from bucket import Bucket
from harness import each, need, run, until
from scenarios.actor import Actor
from scenarios.servers import empty_the_caches, metric, note_fault

KEEP_SECONDS = 12  # How long the replicas keep a content after its put. The bucket forgets only newer puts.


def unreadable(actor: Actor, files: dict[str, bytes], when: str = "") -> list[str]:
    """The first few files that are wrong or cannot be read at the head within 30 s, through empty caches."""
    need(actor.rig.settle(), "the cluster did not settle")
    actor.put({f"{actor.mark()}/f": "" for _ in range(1100)})
    actor.eventually(
        "P133",
        lambda: sum(metric(actor, node, "trunkline_retained_bytes") for node in actor.rig.replicas),
        0,
        f"the bytes that the replicas still retain{when}",
    )
    empty_the_caches(actor)
    deadline, left = time.monotonic() + 30, sorted(files)

    def is_right(path: str) -> bool:
        return time.monotonic() < deadline and actor.ask(f"/v1/file/head/{actor.folder}/{path}")[1] == files[path]

    while left and time.monotonic() < deadline:
        left = [path for path, is_read in zip(left, each(is_right, left), strict=True) if not is_read]
    return left[:5]


def let_the_replicas_move_on(actor: Actor) -> None:
    """Gives the replicas every reason to drop their copies: the puts are acknowledged, and a checkpoint follows."""
    time.sleep(2)
    actor.put({f"{actor.mark()}/f": "" for _ in range(1100)})
    until(
        lambda: not any(metric(actor, node, "trunkline_derivation_lag_lands") for node in actor.rig.replicas), "a checkpoint", 60
    )
    time.sleep(3)


def bucket_forgets_its_newest_puts(actor: Actor) -> None:
    """Contents reach the trunk in three ways. The power cut takes the bucket, and the last time the replicas too."""
    rig = actor.rig
    for way in "a small land", "an upload", "a draft", "a small land, and a restart":
        actor.folder = actor.mark()
        files = {f"f{n}": actor.rng.randbytes(3_000_000 if way == "an upload" and n == 0 else 2000) for n in range(50)}
        t0 = time.monotonic()
        if way == "an upload":
            with actor.copy("plain") as work:
                work.top.mkdir(exist_ok=True)
                for path, data in files.items():
                    (work.top / path).write_bytes(data)
                work.do("land", "-m", way)
        elif way == "a draft":
            need(actor.post(actor.propose(files)[0], "submit") == "ok", "the submit failed")
        else:
            actor.put(files)
        let_the_replicas_move_on(actor)
        need(count := rig.bucket.forget(min(time.monotonic() - t0, KEEP_SECONDS - 2)), "the bucket had no put to forget")
        note_fault(actor, "forget_newest_puts")
        if way.endswith("restart"):
            with rig.killed(*rig.replicas):
                pass
        actor.observe(
            "P2 P133",
            "the landed files that are gone after the bucket forgot its newest puts",
            unreadable(actor, files),
            [],
            f"{way}, {count} puts",
        )


def submit_a_draft_that_the_bucket_forgot(actor: Actor, is_label_lost: bool = False) -> None:
    if not is_label_lost:
        actor.rig.bucket.forget(0)  # The puts of the cluster's first start count as synced.
    files = {f"f{n}": actor.rng.randbytes(2000) for n in range(20)}
    draft = actor.propose(files)[0]
    need(actor.rig.bucket.forget(math.inf if is_label_lost else KEEP_SECONDS), "the bucket had no put to forget")
    note_fault(actor, "forget_newest_puts")
    answer = actor.post(draft, "submit")
    gone = unreadable(actor, files, " after the bucket forgot its label" * is_label_lost) if answer == "ok" else []
    actor.observe("P62 P133", "the answer to the submit of a draft that the bucket forgot", answer, "ok")
    actor.observe("P5 P133", "the files that landed from a forgotten draft and cannot be read", gone, [], answer)


def bucket_forgets_its_label(actor: Actor) -> None:
    """The power cut comes so soon after `init` that the bucket loses every put."""
    submit_a_draft_that_the_bucket_forgot(actor, is_label_lost=True)


def save_drafts_without_the_bucket(actor: Actor) -> None:
    """Only the replicas have the drafts' contents, and each replica in turn loses its disk before the bucket returns."""
    rig, files = actor.rig, {f"f{n}": actor.rng.randbytes(2_000_000 if n == 0 else 2000) for n in range(12)}
    actor.put({"first": ""})
    rig.bucket.refuse(rig.bucket.ports, (503, "SlowDown"))
    saves = {path: actor.try_save(f"draft-{path}", {path: data}) for path, data in files.items()}
    actor.observe("P238", "the answers to saves while the bucket refuses", sorted({save[0] for save in saves.values()}), ["ok"])
    for node in rig.replicas:
        with rig.killed(node):
            rig.wipe(node)
        note_fault(actor, "empty_disk")
        need(rig.settle(rig.replicas), "an emptied replica did not rejoin without the bucket")

    def lost_drafts() -> list[str]:
        empty_the_caches(actor)
        places = {path: f"/v1/file/{save[1].get('version')}/{actor.folder}/{path}" for path, save in saves.items()}
        return [path for path, place in places.items() if actor.call(place)[1] != files[path]]

    actor.observe("P62 P238", "the drafts that cannot be read before the bucket has them", lost_drafts(), [])
    rig.bucket.refuse(rig.bucket.ports, None)
    need(unreadable(actor, {"first": b""}) == [], "the bucket did not return")
    actor.observe("P62 P76", "the drafts that cannot be read once the replicas have dropped their copies", lost_drafts(), [])


def bucket_refuses_for_a_while(actor: Actor) -> None:
    bucket = actor.rig.bucket
    actor.put({f"f{n}": actor.rng.randbytes(2000) for n in range(100)})
    draft = actor.propose({f"d{n}": actor.rng.randbytes(2000) for n in range(30)})[0]
    let_the_replicas_move_on(actor)
    for port in bucket.ports:
        bucket.refuse([port], (404, "NoSuchBucket"))
        note_fault(actor, "lose_an_endpoint")
        empty_the_caches(actor)
        results = [actor.post(draft, "submit"), actor.attempt("verify")[0]]
        actor.observe("P137", "the results of a submit and of `verify` while one endpoint lacks the bucket", results, ["ok", 0])
        bucket.refuse([port], None)

    target = Bucket(actor.rig.tmp / "backup.toml")
    target.refuse(target.ports, (503, "SlowDown"))
    backup = actor.start("backup", target.settings)
    time.sleep(2)
    target.refuse(target.ports, None)
    note_fault(actor, "slow_down_bucket")
    actor.observe("P137", "the exit code of a backup whose bucket asked it to slow down for 2 s", backup.wait(), 0)


def environment_names_another_bucket(actor: Actor) -> None:
    named, other = (Bucket(actor.rig.tmp / f"{name}.toml") for name in ("named", "other"))
    actor.put({"file": "text\n"})
    for variable in "AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT":
        actor.env[variable] = other.urls[0]
    code = actor.attempt("backup", named.settings)[0]
    found = [other.object_count(), code != 0 or named.object_count() > 0]
    actor.observe(
        "P142",
        "the objects at the environment's endpoint, and whether a backup failed or is in the named bucket",
        found,
        [0, True],
    )


def old_copy_beneath_the_mount_point(actor: Actor, has_an_unrecorded_seal: bool = False) -> None:
    """The blob store moved to a volume, and its old files stayed beneath. The volume is then away for a moment."""
    if not (rig := actor.rig).can_cut:
        return
    store, volume = rig.cluster.dir / "blobs", rig.tmp / "volume"
    actor.put({"first": "before the move\n"})
    with rig.killed(*rig.nodes, how=signal.SIGTERM):
        if has_an_unrecorded_seal:
            seals = [seal.name.rpartition("-") for seal in (store / "founders").iterdir() if seal.is_file()]
            number, stem = max((int(number), stem) for stem, _, number in seals)
            (store / "founders" / f"{stem}-{number + 1}").touch()
        run("cp", "-a", store, volume)
        run("mount", "--bind", volume, store)
    actor.put({"second": "after the move\n"})
    time.sleep(2)
    run("umount", "-l", store)
    actor.put(files := {"third": actor.rng.randbytes(4000)})
    let_the_replicas_move_on(actor)
    run("mount", "--bind", volume, store)
    note_fault(actor, "unmount_over_an_old_copy")
    actor.observe("P5 P135", "the landed files that went into an old copy of the blob store", unreadable(actor, files), [])


def old_copy_has_the_next_seal(actor: Actor) -> None:
    """The leader stopped after it had written a seal, and before the log recorded that seal."""
    old_copy_beneath_the_mount_point(actor, has_an_unrecorded_seal=True)


def restore_beside_other_files(actor: Actor) -> None:
    """The backup lies in the new cluster's folder, under each name that the cluster itself might use."""
    rig = actor.rig
    actor.put({"file": "text\n"})
    actor.do("backup", rig.tmp / "backup")
    for name in "restored", "blobs", "replica-1/data":
        place = (folder := rig.tmp / actor.mark()) / name
        shutil.copytree(rig.tmp / "backup", place)
        (place / "notes.txt").write_text("the only copy\n")
        codes = [actor.attempt("restore", place, "--dir", folder)[0]]
        if codes == [0]:
            codes.append(actor.attempt("up", "--dir", folder, "--port", "0", "--replicas", "1", "--caches", "1", "--detach")[0])
            actor.attempt("down", "--dir", folder)
        gone = [file for file in ("backup.json", "notes.txt") if not (place / file).exists()]
        actor.observe("P141", "the user's files that `restore` and `up` deleted", gone, [], f"{name}, exit codes {codes}")


ON_A_BUCKET = [
    bucket_forgets_its_newest_puts,
    submit_a_draft_that_the_bucket_forgot,
    bucket_forgets_its_label,
    save_drafts_without_the_bucket,
    bucket_refuses_for_a_while,
]
ALONE = [
    *ON_A_BUCKET,
    environment_names_another_bucket,
    old_copy_beneath_the_mount_point,
    old_copy_has_the_next_seal,
    restore_beside_other_files,
]
