"""What follows a restore and `cluster accept-data-loss`. Both give out trunk numbers again, which the judge's model of one
history cannot follow. So these steps run last, without load, and record each result beside the promised one."""
import shutil, signal, threading, time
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
        return {"base": self.must("/v1/head?fresh=true")["seq"], "message": text, "changes": [{"path": "loss/file", "text": text}]}

    def land_text(self, text):
        return self.must("/v1/land", self.body(text) | {"change_id": text})["seq"]

    def save_text(self, id, text):
        return self.must(f"/v1/draft/{id}", self.body(text), method="PUT")["version"]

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

    def submit_and_pull(self, promise, what):
        self.run("submit", codes=(0, 1, 3))
        self.run("pull", codes=(0, 3))
        self.compare(f"{promise} P94 P97", self.vanished_lines(), [], f"the committed lines that are gone after {what}, `submit` and `pull`")


def after_restore(rig, returner):
    operator = Operator(rig, "operator", "operator")
    operator.land_text("before the loss")
    versions = [operator.save_text(f"after-the-restore-{n}", "other") for n in range(3)]
    operator.compare("P64", returner.lost_version in versions, False, f"whether the restore gave the lost {returner.lost_version} to other files")
    returner.cli("daemon", "stop")
    returner.env |= {"TRUNKLINE_URL": rig.cluster.env["TRUNKLINE_URL"], "TRUNKLINE_TOKEN": rig.cluster.new_token(returner.name)}
    got = returner.cli("pull", cwd=returner.home, codes=(1,))[1]
    returner.compare("P57", got.get("error"), "wrong_trunk", "the answer to an old working copy")
    returner.compare("P57", bool(returner.run("pull", "--reattach")), True, "whether `pull --reattach` succeeded")
    returner.submit_and_pull("P57", "a restore")


def accept_data_loss(rig):
    """A minority stops, the others accept more work and die, and the operator goes on with that minority."""
    operator, returner, stranded = Operator(rig, "operator", "operator"), Returner(rig, "survivor"), Returner(rig, "stranded")
    replicas = rig.ranked()
    lost, survivors = replicas[:len(replicas) // 2 + 1], replicas[len(replicas) // 2 + 1:]
    override = ("cluster", "accept-data-loss", "--yes", "--url", survivors[0]["url"])
    operator.compare("P60", operator.cli(*override, codes=(1,))[0]["code"] != 0, True, "whether the override was refused beside a leader")
    kept = rig.high.value = operator.land_text("kept")
    returner.written = {}
    need(returner.begin() and returner.commit() and returner.run("draft", "save"), "the older version was not saved")
    time.sleep(1)
    need(rig.settle(), "the cluster did not settle before the loss")
    watched = []
    watch = threading.Thread(target=lambda: watched.extend(it.get("id") for it in operator.events("drafts/watch", 1, rig.caches[0], 300)), daemon=True)
    watch.start()

    rig.kill(*survivors, how=signal.SIGTERM)
    last_lost = [operator.land_text(f"lost {n}") for n in range(5)][-1]
    lost_version = operator.save_text("reused", "harmless")
    returner.save_a_newer_version()
    stranded.written = {}
    need(stranded.begin() and stranded.commit(), "there is no working copy on a lost base")
    for node in rig.caches + rig.gateways:
        operator.eventually("P17", lambda: [operator.text_at(it, node) for it in (kept + 1, lost_version)], ["lost 0", "harmless"], f"{node['name']} before the loss")
    for gateway in rig.gateways:
        operator.eventually("P83", lambda: operator.cloned_text(gateway), "lost 4", f"a clone from {gateway['name']} before the loss")
    t0 = now()
    rig.kill(*lost)
    rig.start(*survivors)
    operator.eventually("P60", lambda: operator.cli(*override, codes=(0, 1))[0]["code"], 0, "the exit code of the override")
    rig.record.note("fault", name="accept_data_loss", nodes=[it["name"] for it in rig.nodes], is_beside=False, t0=t0, t1=now())
    # Until a cache has reached the survivors, it may answer from the lost lands. Only the survivors are asked meanwhile.
    others, rig.nodes = rig.nodes, survivors
    operator.compare("P1 P60", operator.land_text("new"), kept + 1, "the number of the first land after the loss")
    edit = operator.body("written on the lost land") | {"change_id": "stale"}
    operator.compare("P7", operator.call("/v1/land", edit)[0], "wrong_trunk", "the answer to an old token's land on a number that was used twice")
    operator.env["TRUNKLINE_TOKEN"] = operator.cli("token", "create", "--name", "after-the-loss", "--role", "admin", "--url", survivors[0]["url"])[1]["token"]
    new_ids = ["reused", "new-1", "new-2", "new-3"]
    versions = [operator.save_text(id, "other") for id in new_ids]
    operator.compare("P60 P64", lost_version in versions, False, f"whether the lost {lost_version} was given to other files")
    answer = operator.call("/v1/draft/reused/review", {"version": lost_version, "vote": "approve"})[0]
    operator.compare("P60 P66", answer == "ok", False, f"whether an approval of the lost {lost_version} was accepted")
    rig.nodes = others
    rig.start(*lost)
    is_ready = rig.settle()
    operator.compare("P34 P60", is_ready, True, f"whether all nodes were ready 60 s after the lost replicas returned: {[rig.status(it).get('role') for it in rig.replicas]}")
    if not is_ready:
        return
    rig.learn_history_path()
    for node in rig.nodes:
        operator.eventually("P2 P60", lambda: [operator.text_at(it, node) for it in (kept, kept + 1, versions[0])], ["kept", "new", "other"],
                            f"the files on {node['name']} after the loss")
    for gateway in rig.gateways:
        operator.eventually("P60 P90", lambda: operator.cloned_text(gateway), "new", f"a clone from {gateway['name']} after the loss")
    operator.eventually("P60 P73", lambda: [id for id in new_ids[1:] if watch.is_alive() and id not in watched], [], "the saves that an open watch skipped")

    checkout = ("checkout", rig.tmp / "after-the-loss", "loss")
    operator.eventually("P60 P106", lambda: stranded.cli(*checkout)[1].get("seq"), kept + 1, f"a checkout on a machine that has seen {last_lost}")
    for n in range(5):  # The lost base's number now names another land.
        operator.land_text(f"new {n}")
    head = operator.must("/v1/head?fresh=true")["seq"]
    stranded.run("land", codes=(1, 3))
    operator.compare("P7 P60", [operator.must("/v1/head?fresh=true")["seq"], stranded.vanished_lines()], [head, []],
                     "the head and the vanished lines after `land` on a lost base")
    returner.submit_and_pull("P60", "the loss")
