"""Scenarios of Git gateways: how a push names its change, a gateway that is behind, and the rules above a folder."""

import re
import time
from pathlib import Path

from harness import need
from record import now
from scenarios.actor import Actor
from scenarios.git import clone, git


def try_git(actor: Actor, repo: Path, *args: str, limit: int = 150) -> tuple[int, str]:
    """Returns Git's exit code and its messages."""
    event = actor.command("git", "-C", repo, *args, limit=limit)[0]
    return event["code"], event["said"]


def pushes_name_their_changes(actor: Actor) -> None:
    """A script makes commits in one second, with one author and subject, that edit one line. Only an id may tell them apart or join them."""
    actor.put({"file": "old\n"})
    repo = clone(actor, actor.url(actor.folder, who="admin"))
    who, wanted = "u <u@example.com> 1700000000 +0000", {}
    names = [
        ("", ""),
        ("", ""),
        *[("", f"\nChange-Id: I{digit * 40}\n") for digit in "121"],
        *[(f"change-id {letter * 32}\n", "") for letter in "klk"],
    ]
    for number, (header, trailer) in enumerate(names):
        (repo / "file").write_text(text := f"version {number}\n")
        git(actor, repo, "add", "-A")
        tree, parent = git(actor, repo, "write-tree"), git(actor, repo, "rev-parse", "origin/main")
        body = f"tree {tree}\nparent {parent}\nauthor {who}\ncommitter {who}\n{header}\nUpdate a dependency\n{trailer}"
        commit = git(actor, repo, "hash-object", "-w", "-t", "commit", "--stdin", stdin=body.encode())
        for _ in range(2):  # The same commit again is no new change.
            code, said = try_git(actor, repo, "push", "origin", f"{commit}:refs/for/main")
            actor.observe("P89", "the exit code of a push for review", code, 0 if header + trailer else 1, said)
        if header + trailer:
            wanted[header + trailer] = text
            code, said = try_git(actor, repo, "push", "origin", f"{commit}:refs/heads/main")
            actor.observe("P89", "the exit code of a push that would land a draft's commit", code, 1, said)
        else:
            actor.observe("P89", "whether the push of a commit without an id mentions the hook", "hook" in said, True, said)
    versions = [actor.newest_version(draft["id"]) for draft in actor.must("/v1/drafts")["drafts"]]
    texts = [actor.must(f"/v1/file/{version}/{actor.folder}/file").decode() for version in versions]
    actor.observe(
        "P89", "the texts of the open drafts after alike commits were pushed for review", sorted(texts), sorted(wanted.values())
    )


def gateway_falls_behind(actor: Actor) -> None:
    """Each commit of a long stack makes a gateway hash a tree of 5 MB. A bystander fetches meanwhile, from both gateways in turn."""
    rig, ada, bystander = actor.rig, actor.person("ada"), actor.person("bystander", role="read")
    first = actor.put({f"{n:05}".ljust(250, "x"): "" for n in range(20_000)})
    repo = clone(actor, actor.url("", who=bystander), "--bare", "--filter=tree:0")
    for gateway in rig.gateways:
        need(try_git(actor, repo, "ls-remote", actor.url("", gateway, bystander))[0] == 0, "a gateway did not derive the folder")
    actor.do("checkout", work := rig.tmp / actor.mark(), f"{actor.folder}/edits")
    (work / actor.folder / "edits").mkdir(parents=True, exist_ok=True)
    for number in range(1, 421):
        (work / actor.folder / "edits/file").write_text(str(number))
        actor.do("commit", "-m", f"Land {first + number}", cwd=work)
    event, landed = actor.cli("land", "--token", rig.tokens[ada], cwd=work)
    actor.observe("P138", "the exit code of a land of 420 commits in a very large folder", event["code"], 0, event["said"])
    if event["code"]:
        return

    def fetch(gateway: dict, who: str) -> tuple[int | None, str]:
        """Returns the trunk number that was fetched, and what the gateway said."""
        code, said = try_git(actor, repo, "fetch", "--filter=tree:0", actor.url("", gateway, who), "main", limit=300)
        if code:
            return None, said
        subject = re.fullmatch(r"Land (\d+)", git(actor, repo, "log", "-1", "--format=%s", "FETCH_HEAD"))
        return int(subject[1]) if subject else first, said

    newest = first
    for gateway in rig.gateways * 3:
        seq, said = fetch(gateway, bystander)
        actor.observe(
            "P138", "whether a bystander could fetch from a gateway that has much to derive", seq is not None, True, said
        )
        if seq:
            actor.observe(
                "P83",
                "whether a fetch brought the head or said how far behind it is",
                seq == landed["seq"] or f", at land {seq} of {landed['seq']}." in said,
                True,
                f"{seq}: {said}",
            )
            actor.observe("P21 P83", "whether a fetch went back", seq < newest, False, f"{seq} after {newest}")
            newest = max(newest, seq)
    with rig.killed(rig.gateways[0]):
        rig.wipe(rig.gateways[0])
    seq, said = fetch(rig.gateways[0], bystander)
    actor.observe(
        "P21 P83",
        "whether a fetch from an emptied gateway went back",
        seq is not None and seq < newest,
        False,
        f"{seq} after {newest}: {said}",
    )
    seq, said = fetch(rig.gateways[0], ada)
    actor.observe(
        "P83", "whether a fetch failed or had the caller's own lands", seq in (None, landed["seq"]), True, f"{seq}: {said}"
    )
    deadline = now() + 300
    for gateway in rig.gateways:
        while (seq := fetch(gateway, bystander)[0]) != landed["seq"] and now() < deadline:
            time.sleep(1)
        actor.observe("P83", "the land that a bystander fetched after 300 s more to catch up", seq, landed["seq"])


def push_past_the_rules_above(actor: Actor) -> None:
    actor.put({".gitignore": ".env\n", "service/main.py": "pass\n"})
    repo = clone(actor, actor.url(f"{actor.folder}/service", who="admin"))
    (repo / ".env").write_text("PASSWORD=example\n")
    git(actor, repo, "add", "-A")
    git(actor, repo, "commit", "--allow-empty", "-m", actor.mark())
    said = try_git(actor, repo, "push", "origin", "HEAD:main")[1]
    actor.observe(
        "P147",
        "whether a push landed a file that the trunk ignores without naming it",
        "service/.env" in actor.trunk() and ".env" not in said,
        False,
        said,
    )


def clone_as_documented(actor: Actor) -> None:
    actor.put({"file": "text\n"})
    repo = clone(actor, actor.command(actor.rig.program, "git-url", actor.folder)[1].decode().strip())
    actor.observe(
        "P161",
        "whether a clone's settings hold the token",
        actor.env["TRUNKLINE_TOKEN"] in (repo / ".git/config").read_text(),
        False,
    )


ALONE = [clone_as_documented, pushes_name_their_changes, gateway_falls_behind, push_past_the_rules_above]
