"""What follows a restore and `cluster accept-data-loss`. Both found a new trunk, which the judge's model of one
history cannot follow. So these steps run last, without load, and record each result beside the promised one."""

import shutil
import signal
import threading
import time

from client import UNDECIDED
from harness import need
from load import Administrator
from record import now
from working_copies import Amender


class Operator(Administrator):
    def call(self, path, body=None, node=None, **options):
        """Asks until there is an answer, and returns it with the body."""
        deadline = now() + 60
        while (got := self.ask(path, body, node, **options))[0]["answer"] in UNDECIDED and now() < deadline:
            time.sleep(0.2)
        return got[0]["answer"], got[1]

    def must(self, path, body=None, **options):
        answer, got = self.call(path, body, **options)
        need(answer == "ok", f"{path} got {answer}: {got}")
        return got

    def body(self, text):
        return {
            "base": self.must("/v1/head?fresh=true")["seq"],
            "message": text,
            "changes": [{"path": "loss/file", "text": text}],
        }

    def land_text(self, text):
        return self.must("/v1/land", self.body(text) | {"change_id": text})["seq"]

    def save_text(self, id, text):
        replaced = {"replaces": version} if (version := self.newest_version(id)) else {}
        return self.must(f"/v1/draft/{id}", self.body(text) | replaced, method="PUT")["version"]

    def newest_version(self, id):
        answer, draft = self.call(f"/v1/draft/{id}")
        return draft["versions"][-1]["version"] if answer == "ok" else None

    def trunk_id(self, node):
        return self.must("/v1/status", node=node)["trunk"]

    def try_override(self, **options):
        return self.cli("cluster", "accept-data-loss", "--yes", "--dir", self.rig.cluster.dir, codes=(0, 1), **options)[0]["code"]

    def go_on_after_a_loss(self):
        """Follows the guide, and takes the new trunk's token. The old one is then called "old"."""
        self.rig.tokens["old"] = self.env["TRUNKLINE_TOKEN"]
        self.eventually("P60", self.try_override, 0, "the exit code of `accept-data-loss`")
        self.rig.adopt_the_new_trunk()
        self.env["TRUNKLINE_TOKEN"] = self.rig.tokens["admin"]

    def eventually(self, promise, probe, wanted, what):
        deadline = now() + 60
        while (got := probe()) != wanted and now() < deadline:
            time.sleep(0.3)
        self.compare(promise, got, wanted, what)

    def text_at(self, revision, node):
        event, got = self.ask(f"/v1/file/{revision}/loss/file", node=node, timeout=5)
        return got.decode() if event["answer"] == "ok" else event["answer"]

    def cloned_text(self, gateway):
        self.clone = self.home
        shutil.rmtree(self.clone, ignore_errors=True)
        event = self.git("clone", self.url("loss", gateway, "admin"), self.clone, limit=60)[0]
        return (self.clone / "file").read_text() if event["code"] == 0 else event["said"]


class Returner(Amender):
    """Has a draft whose newest version the cluster loses. The working copy then holds the only copy of that text."""

    def __init__(self, rig, name):
        super().__init__(rig, name, machine=name)
        self.folders = self.own_folders()

    def save_a_newer_version(self):
        need(self.commit("--amend") and self.run("draft", "save"), "the newer version was not saved")
        self.lost_version = self.run("status")["commits"][0]["draft"]["version"]

    def reattach(self, promise):
        """Turns to the rig's new trunk, which must refuse the working copy until `pull --reattach`."""
        self.env |= {
            "TRUNKLINE_URL": self.rig.cluster.env["TRUNKLINE_URL"],
            "TRUNKLINE_TOKEN": self.rig.cluster.new_token(self.name),
        }
        for command in "land", "pull":
            self.compare(
                promise,
                self.cli(command, cwd=self.home, codes=(1,))[1].get("error"),
                "wrong_trunk",
                f"the answer to `{command}` in an old working copy",
            )
        self.compare(promise, bool(self.run("pull", "--reattach")), True, "whether `pull --reattach` succeeded")

    def submit_and_pull(self, promise, what):
        self.run("submit", codes=(0, 1, 3))
        self.run("pull", codes=(0, 3))
        self.compare(
            f"{promise} P94 P97",
            self.vanished_lines(),
            [],
            f"the committed lines that are gone after {what}, `submit` and `pull`",
        )


def after_restore(rig, returner):
    operator = Operator(rig, "operator", "operator")
    operator.land_text("before the loss")
    versions = [operator.save_text(f"after-the-restore-{n}", "other") for n in range(3)]
    operator.compare(
        "P64",
        returner.lost_version in versions,
        False,
        f"whether the restore gave the lost {returner.lost_version} to other files",
    )
    returner.cli("daemon", "stop")
    returner.rig = rig
    returner.reattach("P57")
    returner.submit_and_pull("P57", "a restore")


def accept_data_loss(rig):
    """A minority stops, the others accept more work and die, and the operator goes on with that minority."""
    operator, returner, stranded = Operator(rig, "operator", "operator"), Returner(rig, "survivor"), Returner(rig, "stranded")
    replicas = rig.ranked()
    lost, survivors = replicas[: len(replicas) // 2 + 1], replicas[len(replicas) // 2 + 1 :]
    operator.compare("P60", operator.try_override(), 1, "the exit code of `accept-data-loss` beside a leader")
    kept = rig.high.value = operator.land_text("kept")
    returner.written = {}
    need(returner.begin() and returner.commit() and returner.run("draft", "save"), "the older version was not saved")
    time.sleep(1)
    need(rig.settle(), "the cluster did not settle before the loss")
    watched = []
    watch = threading.Thread(
        target=lambda: watched.extend(it.get("id") for it in operator.events("drafts/watch", 1, rig.caches[0], 300)), daemon=True
    )
    watch.start()

    rig.kill(*survivors, how=signal.SIGTERM)
    last_lost = [operator.land_text(f"lost {n}") for n in range(5)][-1]
    lost_version = operator.save_text("reused", "harmless")
    returner.save_a_newer_version()
    stranded.written = {}
    need(stranded.begin() and (stranded_commit := stranded.commit()), "there is no working copy on a lost base")
    for node in rig.caches + rig.gateways:
        operator.eventually(
            "P17",
            lambda: [operator.text_at(it, node) for it in (kept + 1, lost_version)],
            ["lost 0", "harmless"],
            f"{node['name']} before the loss",
        )
    for gateway in rig.gateways:
        operator.eventually(
            "P83", lambda: operator.cloned_text(gateway), "lost 4", f"a clone from {gateway['name']} before the loss"
        )
    t0, old_trunk, old_url = now(), operator.trunk_id(rig.caches[0]), operator.url("loss", rig.gateways[0], "admin")
    stale_edit = operator.body("written on the lost land") | {"change_id": "stale"}
    rig.kill(*lost)
    rig.start(*survivors)
    operator.go_on_after_a_loss()
    rig.record.note(
        "fault", name="accept_data_loss", nodes=[node["name"] for node in rig.nodes], is_beside=False, t0=t0, t1=now()
    )
    everyone, rig.nodes = rig.nodes, survivors + rig.caches
    operator.compare("P1 P60", operator.trunk_id(survivors[0]) == old_trunk, False, "whether the trunk kept its id over a loss")
    operator.compare("P2 P60", operator.land_text("new"), kept + 1, "the number of the first land after the loss")
    new_ids = ["reused", "new-1", "new-2", "new-3"]
    versions = [operator.save_text(id, "other") for id in new_ids]
    operator.compare("P60 P64", lost_version in versions, False, f"whether the lost {lost_version} was given to other files")
    rig.nodes = everyone
    rig.start(*lost)
    is_ready = rig.settle()
    roles = [rig.status(node).get("role") for node in rig.replicas]
    operator.compare("P34 P60", is_ready, True, f"whether all nodes were ready 60 s after the lost replicas returned: {roles}")
    if not is_ready:
        return
    for n in range(5):  # Each lost number now belongs to a land of the new trunk.
        operator.land_text(f"new {n}")
    rig.learn_history_path()
    for node in rig.nodes:
        operator.eventually(
            "P2 P60",
            lambda node=node: [operator.text_at(revision, node) for revision in (kept, kept + 1, versions[0])],
            ["kept", "new", "other"],
            f"the files on {node['name']} after the loss",
        )
        for path, body in (f"/v1/file/{last_lost}/loss/file", None), ("/v1/land", stale_edit):
            is_refused = operator.call(path, body, node, who="old")[0] in ("unauthenticated", "wrong_trunk")
            operator.compare("P1 P60", is_refused, True, f"whether {node['name']} refused an old token's {path} after the loss")
    for gateway in rig.gateways:
        operator.eventually(
            "P60 P90",
            lambda gateway=gateway: operator.cloned_text(gateway),
            "new 4",
            f"a clone from {gateway['name']} after the loss",
        )
    renewed_url = old_url.replace(rig.tokens["old"], rig.tokens["admin"])
    operator.compare(
        "P60",
        operator.git("ls-remote", renewed_url, limit=60)[0]["code"],
        128,
        "Git's exit code for an old clone's URL with a new token",
    )
    operator.compare("P60 P73", sorted({*watched} & {*new_ids[1:]}), [], "the new trunk's saves that an old watch reported")

    stranded.reattach("P60 P157")
    got = stranded.cli("checkout", rig.tmp / "after-the-loss", "loss")[1]
    operator.compare("P60 P106", got.get("seq"), kept + 6, f"a checkout on a machine that has seen {last_lost} of the old trunk")
    status = stranded.run("status") or {}
    operator.compare(
        "P157",
        [commit["message"] for commit in status.get("commits", [])],
        [stranded_commit["message"]],
        "the commits after a loss and `pull --reattach`",
    )
    stranded.run("land")
    landed = {path: ("file", operator.call(f"/v1/file/head/{path}")[1]) for path in stranded.written}
    operator.compare(
        "P157", landed == stranded.written, True, "whether a commit on a lost base landed whole after `pull --reattach`"
    )
    returner.reattach("P60 P157")
    returner.submit_and_pull("P60 P157", "the loss")
