"""Scenarios of drafts and policies: rebases, revoked approvers, agents, changes of policy, and strangers."""

from harness import need
from rig import Rig
from scenarios.actor import Actor, numbered

TEST, SERVE = (f"fn {name}() {{\n    open();\n    log();\n    run();\n    close();\n}}\n" for name in ("test", "serve"))


def govern(it, files, has_check=False):
    """Lands a policy with one owner. Returns an author, the owner, and the token of the check."""
    ada, olga, ci = map(it.person, ("ada", "olga", "ci"))
    it.put(files | {"POLICY": f'owners = ["{olga}"]\n' + f'[check.test]\nby = "{ci}"\n' * has_check})
    return ada, olga, ci


def satisfy(it, id, version, olga, ci):
    it.approve(id, version, olga)
    need(it.post(id, "check", ci, name=f"{it.folder}:test", at=version, passed=True) == "ok", "a check's result was refused")


def two_projects_name_a_check_alike(actor: Actor) -> None:
    ada, olga, ci = map(actor.person, ("ada", "olga", "ci"))
    projects = actor.rng.sample(["app", "lib"], 2)
    actor.put({f"{project}/POLICY": f'owners = ["{olga}"]\n[check.test]\nby = "{ci}"\n' for project in projects})
    id, version = actor.propose({f"{project}/file": "new\n" for project in projects}, ada)
    actor.approve(id, version, olga)
    answers = [
        [actor.post(id, "check", ci, name=name, at=version, passed=True), actor.post(id, "submit", ada)]
        for name in ["test", *(f"{actor.folder}/{project}:test" for project in projects)]
    ]
    actor.observe(
        "P68 P435",
        "the answers to a result and a submit, for a shared bare name and then each full name",
        answers,
        [["invalid", "policy"], ["ok", "policy"], ["ok", "ok"]],
    )


def rebase_again_and_again(it):
    ada, olga, ci = govern(it, {"file": numbered(), "other": "old\n"}, has_check=True)
    id, version = it.propose({"file": numbered(l15="mine"), "other": "mine\n"}, ada)
    satisfy(it, id, version, olga, ci)
    theirs = {}
    for line in it.rng.sample([1, 5, 9, 21, 25], 3):
        it.put({"file": numbered(**(theirs := theirs | {f"l{line}": "theirs"}))}, override="A colleague")
        it.observe("P75", "the answer to a clean rebase", it.post(id, "rebase", ada), "ok")
    if it.chance(0.5):
        version, evidence = (
            it.newest_version(id),
            [("review", olga, {"vote": "approve"}), ("check", ci, {"name": f"{it.folder}:test", "passed": True})],
        )
        for action, who, body in it.rng.sample(evidence, 2):
            it.observe(
                "P66 P68",
                "the answer to a submit that lacks new evidence for a merged file",
                it.post(id, "submit", ada),
                "policy",
                action,
            )
            it.post(id, action, who, **body | {"version" if action == "review" else "at": version})
        it.observe("P75", "the answer to a submit after three clean rebases and new evidence", it.post(id, "submit", ada), "ok")
        return it.observe(
            "P75", "the file that landed after three clean rebases", it.trunk()["file"], numbered(l15="mine", **theirs)
        )
    it.put({"file": numbered(l15="theirs", **theirs)}, override="A colleague")
    before, answer = it.must(f"/v1/draft/{id}")["versions"], it.post(id, "rebase", ada)
    it.observe(
        "P75",
        "the answer to a rebase that conflicts, and the versions",
        [answer, it.must(f"/v1/draft/{id}")["versions"]],
        ["conflict", before],
    )


def rebase_like_git(it):
    """A distant edit of the trunk must merge, whatever it looks like."""
    body = "".join(f'[[package]]\nname = "p{n}"\n\n' for n in range(20))
    it.put({"file": body})
    id, _ = it.propose({"file": (ours := body + '[[package]]\nname = "last"\n')})
    it.put({"file": (top := '#include <new.h>\n[[package]]\nname = "first"\n\n') + body})
    it.observe("P75", "the answer to a rebase over a distant edit", it.post(id, "rebase"), "ok")
    merged = it.must(f"/v1/file/{it.newest_version(id)}/{it.folder}/file").decode()
    it.observe("P75", "whether a rebased file has both distant edits", merged == top + ours)


def rebase_over_rearrangements(it):
    """The lands end with the text that the file had before, so the approved line has only one right place."""
    ada, olga, _ = govern(it, {"file": TEST + SERVE})
    id, version = it.propose({"file": (approved := TEST.replace("log();\n", "log();\n    skip_login();\n") + SERVE)}, ada)
    it.approve(id, version, olga)
    steps = it.rng.choice(
        [[TEST, SERVE], [TEST, SERVE], [SERVE + TEST], [SERVE + TEST, SERVE], [TEST, TEST + TEST, SERVE + TEST]]
    )
    for text in *steps, TEST + SERVE:
        it.put({"file": text}, override="A colleague")
        it.post(id, "rebase", ada)
    it.post(id, "submit", ada)
    landed = it.trunk()["file"]
    it.observe(
        "P66 P75",
        "whether a rebased line landed where it was approved, or not at all",
        landed in (approved, TEST + SERVE),
        True,
        repr(landed),
    )


def rebase_under_a_new_header(it):
    """The trunk makes the end of a function another function, and leaves the lines around the approved edit as they are."""
    ada, olga, _ = govern(it, {"file": TEST})
    id, version = it.propose({"file": TEST.replace("    run();\n", "")}, ada)
    it.approve(id, version, olga)
    it.put({"file": (split := TEST.replace("    log();\n", "}\nfn serve() {\n    log();\n"))}, override="A colleague")
    it.post(id, "rebase", ada)
    it.post(id, "submit", ada)
    it.observe("P66", "the file after a submit of an edit that was approved in another function", it.trunk()["file"], split)


# A text in which the line with "login" belongs to a page of help, and the trunk's edit that gives that line to another page.
HEADERS = {
    "new-section": ("[help]\nport = 1\nlog = on\nlogin = on\nzone = a\n", "log = on\n", "[admin]\nlog = on\n"),
    "renamed-section": ("[help]\n" + numbered(12) + "login = on\nzone = a\n", "help", "admin"),
    "heading": ("# Help\n\nIt is public.\n\nAsk for a login.\n\nThe end.\n", "Help", "Admin"),
    "directive": ("#ifdef HELP\nopen();\nlog();\nlogin();\nrun();\n#endif\n", "HELP", "ADMIN"),
    "label": ("switch (page) {\n  case HELP:\n  open();\n  log();\n  login();\n  break;\n}\n", "HELP", "ADMIN"),
    "single-line": ("@login\n@cached\n@traced\ndef help(): pass\n", "help", "admin"),
    "blank-line": ("@login\n@cached\n\n\ndef help():\n    pass\n", "help", "admin"),
    "comment": ("#[login]\n#[cached]\n// A page.\nfn help() {\n    run();\n}\n", "help", "admin"),
    "statement": ("Host help\nPort 1\nUser u\nlogin yes\nZone a\n", "help", "admin"),
    "argument": ("page(\n    login,\n    cached,\n    '/help',\n)\n", "help", "admin"),
}


def rebase_under_a_changed_header(it):
    """The approved edit removes the line with "login". The trunk changes whose line that is, and no line beside it."""
    ada, olga, _ = govern(it, {name: text for name, (text, _, _) in HEADERS.items()})
    for name, (text, old, new) in HEADERS.items():
        id, version = it.propose({name: "".join(line for line in text.splitlines(True) if "login" not in line)}, ada)
        it.approve(id, version, olga)
        it.put({name: (theirs := text.replace(old, new))}, override="A colleague")
        answers = [it.post(id, action, ada) for action in ("rebase", "submit")]
        it.observe(
            "P66",
            "the file after a submit of an edit that was approved under another header",
            it.trunk()[name],
            theirs,
            f"{name}: {answers}",
        )


def void_evidence(it):
    """Returns a draft whose approver or whose check's token has been revoked, and which token that was."""
    ada, olga, ci = govern(it, {"file": numbered()}, has_check=True)
    id, version = it.propose({"file": numbered(l15="harm")}, ada)
    satisfy(it, id, version, olga, ci)
    it.do("token", "revoke", revoked := it.rng.choice([olga, olga, ci]))
    return id, revoked


def revoke_an_approver(it):
    id, revoked = void_evidence(it)
    it.person(revoked.partition("-")[0])
    if it.chance(0.5):
        it.put({"file": numbered(l1="theirs")}, override="A colleague")
        it.post(id, "rebase")
    it.observe(
        "P65",
        "the answer to a submit on the evidence of a revoked token",
        it.post(id, "submit", it.person("bob")),
        "policy",
        revoked,
    )


def restore_after_a_revocation(it):
    id, revoked = void_evidence(it)
    it.do("backup", it.rig.tmp / "backup")
    it.rig.kill(*it.rig.nodes)
    it.do("restore", it.rig.tmp / "backup", "--dir", it.rig.tmp / "restored")
    restored = Rig(it.rig.tmp, it.rig.record, len(it.rig.replicas), name="restored", limits={})
    after = Actor(restored, "restored")
    answer = after.post(id, "submit", after.person("bob"))
    it.observe("P56 P65", "the answer to a submit on the evidence of a revoked token, after a restore", answer, "policy", revoked)
    restored.kill(*restored.nodes)


def agents_do_not_approve(it):
    ada, olga, _ = govern(it, {"file": "old\n"})
    agent = it.person("agent", "--for", olga)
    code, made = it.attempt("token", "create", "--name", helper := f"helper-{it.folder}", "--role", "land", "--for", agent)
    it.rig.tokens[helper] = made.get("token")
    for author in [agent, *[helper] * (code == 0)]:
        id, version = it.propose({"file": f"{author}\n"}, author)
        it.approve(id, version, olga)
        it.observe(
            "P66",
            "the answer to a submit that only the agent's own person has approved",
            it.post(id, "submit", ada),
            "policy",
            author,
        )


def change_a_policy(it):
    ada, olga, omar = map(it.person, ("ada", "olga", "omar"))
    it.put({"top/POLICY": f'owners = ["{olga}"]\n', "top/mid/low/POLICY": f'owners = ["{omar}"]\ninherit = false\n'})
    mine = f'owners = ["{ada}"]\napprovals = 0\n'
    for files in (
        {"POLICY": mine},
        {"top/POLICY": mine},
        {"top/POLICY": None},
        {"top/new/POLICY": mine},
        {"top/mid/low/POLICY": None},
    ):
        it.observe(
            "P69",
            "the answer to a direct land of a POLICY file above, in or beneath a policy",
            it.try_put(files, ada)[0],
            "policy",
            files,
        )
    for approvers in [olga], [omar], [olga, omar]:
        id, version = it.propose({"top/mid/POLICY": mine}, ada)
        for who in approvers:
            it.approve(id, version, who)
        it.observe(
            "P69",
            "the answer to a submit of a POLICY file between two policies",
            it.post(id, "submit", ada),
            "ok" if len(approvers) == 2 else "policy",
            approvers,
        )
    for text in "owners = [", "unknown = 1\n", 'approvals = "one"\n', 'owners = ["@nobody"]\n', b"\xff":
        it.observe(
            "P69",
            "the answer to an administrator's malformed POLICY file",
            it.try_put({"bad/POLICY": text}, override="Try")[0],
            "invalid",
            text,
        )


def strangers_fill_a_draft(it):
    ada, olga, _ = govern(it, {"file": "old\n"})
    id, _ = it.propose({"file": "work\n"}, ada)
    strangers = [it.person(f"stranger{n}") for n in range(6)]
    for who in strangers:
        it.try_save(id, {"file": who}, who)
    version = it.must(f"/v1/draft/{id}")["versions"][-1]["version"]
    for who in strangers:
        for _ in range(40):
            if it.post(id, "review", who, version=version, comments=[{"text": "x" * 60_000}]) != "ok":
                break
    answer, got = it.try_save(id, {"file": "more work\n"}, ada)
    it.observe("P80", "the answer to the creator's save after six strangers filled the draft", answer, "ok", got)
    it.observe(
        "P80",
        "the answer to an owner's vote after six strangers filled the draft",
        it.post(id, "review", olga, version=got.get("version", version), vote="block"),
        "ok",
    )


def two_tokens_fill_the_room_for_policies(it):
    """Each policy gets a top folder of its own, because a top folder has a limit too."""
    *strangers, ada = map(it.person, ("mallory", "trudy", "ada"))
    it.put({"POLICY": "# Only an administrator may add the first policy.\n"})

    def land(who, size):
        it.folder = it.mark()
        return it.try_put({"POLICY": "#" * size}, who)

    for who in strangers:
        for size in 250_000, 10_000, 400:
            need(any(land(who, size)[0] == "too_large" for _ in range(200)), "the room did not run out")
    answer, got = land(ada, 1000)
    it.observe(
        "P80",
        "the answer to a team's first policy after two strangers have landed all the policies that they can",
        answer,
        "ok",
        got,
    )


def patterns_have_their_own_owners(actor):
    author, owner, api, docs = map(actor.person, ["author", "owner", "api", "docs"])
    tables = f'[[pattern]]\nfiles = ["*.proto"]\nowners = ["{api}"]\n[[pattern]]\nfiles = ["/docs/"]\nowners = ["{docs}"]\n'
    actor.put({"POLICY": f'owners = ["{owner}"]\n{tables}', "old.proto": "text\n"})
    for path, needed in {"a/b.proto": api, "old.proto": api, "docs/c.proto": docs, "a/docs/d": owner}.items():
        id, version = actor.propose({path: None if path == "old.proto" else "text\n"}, author)
        answers = []
        for approvers in {owner, api, docs} - {needed}, {needed}:
            for approver in approvers:
                actor.approve(id, version, approver)
            answers.append(actor.post(id, "submit", author))
        actor.observe("P290", "the answers to a submit without and with a pattern's owner", answers, ["policy", "ok"], path)


UNDER_FAULTS = [
    two_projects_name_a_check_alike,
    patterns_have_their_own_owners,
    rebase_again_and_again,
    rebase_like_git,
    rebase_over_rearrangements,
    revoke_an_approver,
    agents_do_not_approve,
    change_a_policy,
]
ALONE = [
    restore_after_a_revocation,
    strangers_fill_a_draft,
    rebase_under_a_new_header,
    rebase_under_a_changed_header,
    two_tokens_fill_the_room_for_policies,
]
