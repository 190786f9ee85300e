"""Small promises, and clauses of larger ones, that no workload meets by chance."""

import select
import socket
import subprocess

from harness import need, until
from scenarios.actor import Actor, numbered


def default_checkout_is_an_ordinary_folder(actor: Actor) -> None:
    actor.put({f"d{number % 9}/f{number}": f"file {number}\n" for number in range(1100)})
    actor.do("checkout", root := actor.rig.tmp / actor.mark())
    script = """set -e; test -z "$(find . -type f -links +1)"; cp -a d0 copy; gzip d0/*; gunzip d0/*; diff -r d0 copy
        mkdir out; tar cf all.tar d0; tar xf all.tar -C out; mv d0 moved; diff -r moved out/d0; sync moved/f0"""
    event = actor.command("sh", "-c", script, cwd=root / actor.folder)[0]
    actor.observe("P201", "the exit code of `cp`, `gzip` and `tar` in a default checkout", event["code"], 0, event["said"])
    actor.do("release", "--force", root)


def direct_names_obey_the_size_limit(actor: Actor) -> None:
    bot = actor.person("bot")
    actor.put({"POLICY": f"direct = ['{bot}']\nmax_file_bytes = 200\n", "small/POLICY": "max_file_bytes = 100\n"})
    for path, most in ("file", 200), ("small/file", 100):
        answers = [actor.try_put({path: "x" * size}, bot)[0] for size in (most, most + 1)]
        actor.observe("P371", "the answers to a direct name's files at and over the limit", answers, ["ok", "policy"], path)


def tags_have_names_that_git_can_hold(actor: Actor) -> None:
    wanted = {"n" * 200: "ok"} | dict.fromkeys(["m" * 201, "a..b", "a.lock", ".a", "a.", "a%20b", "a%5Eb"], "invalid")
    answers = {name: actor.call(f"/v1/tag/{name}", {"at": actor.put({"file": name})}, method="PUT")[0] for name in wanted}
    actor.observe("P335", "the answers to long and malformed names of tags", answers, wanted)


def pick_beside_an_uncommitted_edit(actor: Actor) -> None:
    actor.do("branch", "create", "stable", "--at", actor.put({"file": numbered()}))
    fix = actor.put({"file": numbered(l2="fixed")})
    actor.do("checkout", root := actor.rig.tmp / actor.mark(), "--at", "stable")
    (file := root / actor.folder / "file").write_text(edited := numbered(l25="mine"))
    found = [actor.attempt("pick", fix, cwd=root)[0], file.read_text(), actor.do("status", cwd=root)["commits"]]
    actor.observe("P338", "the exit code, file and commits after a pick over an edit", found, [1, edited, []])


def follow_entries_that_are_ejected(actor: Actor) -> None:
    author, runner = actor.person("author"), actor.person("runner")
    policy = f"queue = true\ndirect = ['admin']\n[check.test]\nby = '{runner}'\n"
    actor.put({"failed/POLICY": policy, "deadline/POLICY": policy + "deadline_seconds = 1\n"})

    def report(id: str, folder: str, at: str, passed: bool) -> str:
        return actor.post(id, "check", runner, name=f"{actor.folder}/{folder}:test", at=at, passed=passed)

    def tested_on_an_old_head(folder: str) -> tuple[str, str]:
        id, version = actor.propose({f"{folder}/{actor.mark()}": "text"}, author)
        need(report(id, folder, version, True) == "ok", "a result was refused")
        actor.put({f"{folder}/{actor.mark()}": "text"})
        return id, version

    def candidate(id: str) -> str:
        return until(lambda: (actor.must(f"/v1/draft/{id}").get("queue") or {}).get("candidate"), "a candidate", 60)

    for cause in "failed", "deadline":
        id, version = tested_on_an_old_head(cause)
        follower = actor.start("submit", version, "--follow", "--token", actor.rig.tokens[author])
        if cause == "failed":
            other = actor.propose({"failed/other": "text"}, author)[0]
            answer = report(other, cause, candidate(id), True)
            actor.observe("P320", "the answer to a result on another draft's candidate", answer, "invalid")
            report(id, cause, candidate(id), False)
        try:
            follower.wait(60)
        except subprocess.TimeoutExpired:
            follower.kill()
        actor.observe("P324", "the exit code of `submit --follow` after an ejection", follower.wait(), 1, cause)

    ids = [tested_on_an_old_head("failed")[0] for _ in range(5)]
    for id in ids:
        actor.post(id, "submit", author, wait=True)
        candidate(id)
    for node in actor.rig.nodes:
        listed = [entry["id"] for entry in actor.must("/v1/queue", node=node)["entries"]]
        actor.observe("P325", "the entries that a node lists", listed, ids, node["name"])


def token_stays_off_plain_http(actor: Actor) -> None:
    """The address 0.0.0.0 is not loopback, but it leads to the listener in the run's own network."""
    if not actor.rig.can_cut:
        return
    with socket.create_server(("127.0.0.1", 0)) as listener:
        event = actor.command(actor.rig.program, "head", "--url", f"http://0.0.0.0:{listener.getsockname()[1]}")[0]
        connections = select.poll()
        connections.register(listener, select.POLLIN)
        found = [event["code"] in (1, 2), bool(connections.poll(0))]
    actor.observe("P423", "whether a command refused plain HTTP, and whether it connected", found, [True, False], event["said"])


ALONE = [
    default_checkout_is_an_ordinary_folder,
    direct_names_obey_the_size_limit,
    tags_have_names_that_git_can_hold,
    pick_beside_an_uncommitted_edit,
    follow_entries_that_are_ejected,
    token_stays_off_plain_http,
]
