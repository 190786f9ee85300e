"""Scenarios of branches and tags: bad names, a pick, and attempts to get past a release owner."""

import time
from collections.abc import Callable

from harness import need
from scenarios.actor import Actor, numbered


def create(actor: Actor, kind: str, name: str, who: str | None = None, **body: object) -> str:
    escaped = "".join(f"%{byte:02X}" for byte in name.encode())
    return actor.call(f"/v1/{kind}/{escaped}", body | {"retry_id": actor.mark()}, who=who, method="PUT")[0]


def names_are_refused(actor: Actor) -> None:
    actor.put({"file": ""})
    name = actor.folder
    need(create(actor, "branch", f"{name}/x") == create(actor, "tag", f"t{name}/x") == "ok", "a good name was refused")
    revisions = ["41", "041", "d7", "c7", "head", "HEAD", "base", "abcdef1", "41+d7", "head+x", "x@2", "x+d7"]
    reserved = ["main", "main/x", "land/1", "review/x", "refs/heads/x"]
    malformed = ["-x", "a b", "a..b", "a.lock", "a/", "/a", "a//b", "a~1", "a\u200bb", "a\nb", "a@{1}", ".a", "x" * 201]
    for kind, taken in ("branch", name), ("tag", f"t{name}"):
        accepted = [bad for bad in revisions + reserved + malformed if create(actor, kind, bad) != "invalid"]
        actor.observe("P263", "the bad names that were not refused as invalid", accepted, [], kind)
        clashes = [taken, f"{taken}/x/y", f"{name}/X", f"t{name}/x"]
        accepted = [clash for clash in clashes if create(actor, kind, clash) != "conflict"]
        actor.observe("P262 P263", "the clashing names that were not refused as a conflict", accepted, [], kind)
    actor.try_put({"file": "fixed"}, branch=f"{name}/x", base=0)
    answer = create(actor, "branch", f"{name}/y", at=f"{name}/x@1")
    actor.observe("P264", "the answer to a branch that starts from a branch", answer, "invalid")


class Release:
    """A trunk with a release owner, and the ways in which somebody else might try to change a branch."""

    def __init__(self, actor: Actor) -> None:
        self.actor, self.branch = actor, ""
        self.owner, self.leaver, self.stranger = (actor.person(name) for name in ("rita", "rolf", "eve"))
        self.agent = actor.person("agent", "--for", self.owner)
        self.limited = actor.person("limited", "--path", actor.folder, role="admin")
        flags = ("--name", self.owner, "--role", "land", "--path", actor.folder)
        actor.rig.tokens["namesake"] = actor.do("token", "create", *flags, who=self.limited)["token"]
        actor.put({"file": numbered()})
        policy = {"path": "POLICY", "text": f'release_owners = ["{self.owner}", "{self.leaver}"]\n'}
        actor.put({}, changes=[policy])
        self.files = {"file": numbered(l2="unapproved")}

    def land(self, who: str, **fields: object) -> None:
        self.actor.try_put(self.files, who, branch=self.branch, base=0, **fields)

    def save(self, who: str, files: dict | None = None, **fields: object) -> tuple[str, str]:
        return self.actor.propose(files or self.files, who, **{"branch": self.branch, "base": 0} | fields)

    def approved(self, files: dict | None = None, **fields: object) -> str:
        id, version = self.save(self.stranger, files, **fields)
        self.actor.approve(id, version, self.owner)
        return id

    def submit(self, id: str, **body: object) -> None:
        self.actor.post(id, "submit", self.stranger, **body)

    def use_an_approval_for_the_trunk(self) -> None:
        id, version = self.actor.propose(self.files, self.stranger)
        self.actor.approve(id, version, self.owner)
        self.land(self.stranger, change_id=id)
        if self.actor.try_save(id, self.files, self.stranger, branch=self.branch, base=0)[0] == "ok":
            self.submit(id)
        if (
            self.actor.try_save(upper := self.actor.mark(), {"x": ""}, self.owner, branch=self.branch, base=0, parent=version)[0]
            == "ok"
        ):
            self.submit(upper)

    def hide_beneath_an_approved_draft(self) -> None:
        self.submit(self.approved({"x": ""}, parent=self.save(self.stranger)[1]))

    def amend_beneath_the_owners_draft(self) -> None:
        lower = self.approved({"file": numbered(l2="fine")})
        upper = self.save(self.owner, {"file": numbered(l2="fine", l20="fine")}, parent=self.actor.newest_version(lower))[0]
        self.save(self.stranger, id=lower)
        self.actor.post(upper, "rebase", self.stranger)
        self.submit(upper)

    def save_over_the_owners_draft(self) -> None:
        self.submit(self.save(self.stranger, id=self.save(self.owner, {"x": ""})[0])[0])

    def let_an_agent_save_over_the_owners_draft(self) -> None:
        self.submit(self.save(self.agent, id=self.save(self.owner, {"x": ""})[0])[0])

    def add_a_file_after_the_approval(self) -> None:
        self.submit(self.save(self.stranger, self.files | {"x": ""}, id=self.approved({"x": ""}))[0])

    def gather_worthless_approvals(self) -> None:
        id, version = self.save(self.stranger)
        for who in self.agent, self.limited, "namesake", self.stranger, self.leaver:
            self.actor.approve(id, version, who)
        self.actor.do("token", "revoke", self.leaver, "--no-wait")
        self.submit(id)

    def pass_for_a_former_administrator(self) -> None:
        name = self.actor.person("boss", role="admin")
        id, version = self.save(self.stranger)
        self.actor.approve(id, version, name)
        self.actor.do("token", "revoke", name, "--no-wait")
        self.submit(id)
        self.actor.approve(id, version, self.actor.person("boss"))
        self.submit(id)
        self.land(name)

    def share_a_name_with_an_administrator(self) -> None:
        self.actor.person("chief", role="admin")
        self.submit(self.save(name := self.actor.person("chief"))[0])
        self.land(name)

    def wait_until_the_branch_is_closed(self) -> None:
        id, version = self.save(self.stranger)
        self.submit(id, wait=True)
        self.actor.do("branch", "close", self.branch)
        self.actor.post(id, "review", self.owner, version=version, vote="approve")
        time.sleep(2)
        self.submit(id)


def ways_past_a_release_owner(actor: Actor) -> None:
    release = Release(actor)
    tries: dict[str, Callable[[], None]] = {
        "a stranger's land": lambda: release.land(release.stranger),
        "an empty land": lambda: release.land(release.stranger, changes=[]),
        "an empty draft": lambda: release.submit(release.save(release.stranger, changes=[])[0]),
        "a land by the owner's agent": lambda: release.land(release.agent),
        "a draft by the owner's agent": lambda: release.submit(release.save(release.agent)[0]),
        "a limited administrator's override": lambda: release.land(release.limited, override="in a hurry"),
        "a limited administrator's land": lambda: release.land(release.limited),
        "a land under the owner's name": lambda: release.land("namesake"),
        "a draft under the owner's name": lambda: release.submit(release.save("namesake")[0]),
    }
    for steps in (
        release.use_an_approval_for_the_trunk,
        release.hide_beneath_an_approved_draft,
        release.amend_beneath_the_owners_draft,
        release.save_over_the_owners_draft,
        release.let_an_agent_save_over_the_owners_draft,
        release.add_a_file_after_the_approval,
        release.gather_worthless_approvals,
        release.pass_for_a_former_administrator,
        release.share_a_name_with_an_administrator,
        release.wait_until_the_branch_is_closed,
    ):
        tries[steps.__name__] = steps

    def lands_after(attempt: Callable[[], None]) -> int:
        release.branch = actor.mark()
        need(create(actor, "branch", release.branch, release.owner) == "ok", "the release owner could not create a branch")
        attempt()
        return actor.must(f"/v1/branch/{release.branch}")["head"]

    for way, attempt in tries.items():
        actor.observe("P265 P266", "the lands on a branch that no release owner stands behind", lands_after(attempt), 0, way)
    actor.observe("P266", "the lands of an approved draft", lands_after(lambda: release.submit(release.approved())), 1)


def pushes_move_no_tag(actor: Actor) -> None:
    stranger, tag = actor.person("eve"), f"t{actor.folder}"
    seq = actor.put({"file": "tagged\n"})
    need(create(actor, "tag", tag, at=str(seq)) == create(actor, "tag", f"{tag}-deleted") == "ok", "a tag was refused")
    actor.do("tag", "delete", f"{tag}-deleted")
    actor.put({"file": "later\n"})
    actor.clone = actor.rig.tmp / actor.mark()
    actor.git("clone", actor.url("", who="admin"), actor.clone)
    actor.git("commit", "--allow-empty", "-m", "unlanded")
    for who, refspec in (
        ("admin", f"+HEAD~:refs/tags/{tag}"),
        ("admin", f":refs/tags/{tag}"),
        ("admin", f"HEAD~:refs/heads/{tag}"),
        ("admin", f"HEAD~:refs/tags/{tag}-deleted"),
        ("admin", f"HEAD:refs/tags/{tag}-unlanded"),
        (stranger, f"HEAD~:refs/tags/{tag}-stranger"),
        (stranger, f"HEAD~:refs/heads/{tag}-stranger"),
    ):
        is_refused = actor.git("push", actor.url("", who=who), refspec, limit=60)[0]["code"] != 0
        names = [[found["name"], found["at"]] for found in actor.must("/v1/tags")["tags"]] + actor.must("/v1/branches")[
            "branches"
        ]
        rule = "whether a forbidden push was refused, and the names after it"
        actor.observe("P262 P266 P268", rule, [is_refused, names], [True, [[tag, str(seq)]]], refspec)


def pick_a_fix(actor: Actor) -> None:
    branch = f"{actor.folder}.x"
    need(create(actor, "branch", branch, at=actor.put({"file": numbered()})) == "ok", "a branch was refused")
    actor.put({"file": numbered(l2="a feature")})
    fix = actor.put({"file": numbered(l2="a feature", l20="the fix")})
    actor.do("checkout", folder := actor.rig.tmp / actor.mark(), actor.folder, "--at", branch, "--method", "plain")
    actor.do("pick", fix, cwd=folder)
    landed = actor.do("land", cwd=folder)
    found = [landed.get("branch"), landed["seq"], actor.trunk(branch)]
    actor.observe("P261 P267", "the land of a picked fix", found, [branch, 1, {"file": numbered(l20="the fix")}])
    actor.attempt("release", folder)


UNDER_FAULTS = [names_are_refused, pick_a_fix]
ALONE = [ways_past_a_release_owner, pushes_move_no_tag]
