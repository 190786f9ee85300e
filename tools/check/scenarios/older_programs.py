"""Scenarios with an older program: its backups and restores, going back to it during an upgrade, and newer working copies."""
import signal, threading, time
from pathlib import Path
from harness import need
from operations import Operations
from record import now
from rig import Rig, set_limits
from scenarios.actor import Actor, numbered
from scenarios.reviews import void_evidence
from scenarios.servers import landing, more_lands, note_fault, read_ledger


def submit_after_the_restore(it, id):
    """Replaces the cluster with the one that `restore` has written, and returns its answer to a submit."""
    rig = it.rig
    rig.kill(*rig.nodes)
    restored = Rig(rig.tmp, rig.record, len(rig.replicas), name="restored", limits={})
    after = Actor(restored, "restored")
    answer = after.post(id, "submit", after.person("bob"))
    restored.kill(*restored.nodes)
    return answer


def older_program_backs_up_a_revocation(it, restores=False):
    """The older program may refuse. Otherwise the evidence of the revoked token must stay void in the restored cluster."""
    rig = it.rig
    need(Operations(rig, it, []).has_risen(), "the feature level did not rise")
    id, revoked = void_evidence(it)
    steps = [("backup", rig.tmp / "backup"), ("restore", rig.tmp / "backup", "--dir", rig.tmp / "restored")]
    older_step = steps[restores]
    rule = f"whether a draft landed on the evidence of a revoked token, after an older program's `{older_step[0]}`"
    for step in steps:
        if step is not older_step:
            it.do(*step)
        elif (event := it.command(rig.older_program, *step)[0])["code"]:
            need(event["code"] == 1, f"the older program's `{step[0]}` exited {event['code']}: {event['said']}")
            return it.observe("P56 P65", rule, False, False, event["said"])
    answer = submit_after_the_restore(it, id)
    it.observe("P56 P65", rule, answer == "ok", False, f"{answer} with {revoked}")


def older_program_restores_a_revocation(it):
    older_program_backs_up_a_revocation(it, restores=True)


def older_cache_meets_a_revocation(it):
    """A regional cache is the last machine to be upgraded. Watches of drafts and backups through it must go on."""
    rig, cache = it.rig, it.rig.caches[0]
    need(Operations(rig, it, []).has_risen(), "the feature level did not rise")
    with rig.killed(cache, how=signal.SIGTERM):
        cache["command"][0] = str(rig.older_program)
    need(rig.settle(), "the cluster did not settle")
    for moment in "before", "after":
        if moment == "after":
            void_evidence(it)
        id, _ = it.propose({moment: "text\n"})
        is_reported = any(event["id"] == id for event in it.events("drafts/watch", 1, cache, 20))
        it.observe("P51", f"whether a watch through an older cache reported a new draft, {moment} a revocation", is_reported)
        event = it.command(rig.program, "backup", rig.tmp / "backup", "--url", cache["url"])[0]
        it.observe("P51", f"the exit code of a backup through an older cache, {moment} a revocation", event["code"], 0, event["said"])


def older_cache_follows_an_upgrade(it):
    """Every node but one regional cache is upgraded, while a client follows the feed of drafts through that cache.
    A draft is then renewed and an approver revoked. A backup through the cache may fail, but must not revive the approval."""
    rig, cache, followed, stop = it.rig, it.rig.caches[0], [], threading.Event()
    def follow():
        while not stop.wait(0.1):
            followed.extend(it.events("drafts/watch", len(followed) + 1, cache, 2))
    def outline(events):
        """An older program shows a renewal as a save."""
        return [[event["event"], event["id"], event.get("version"), event["kind"].replace("renewed", "saved")] for event in events]
    need(Operations(rig, it, []).has_risen(), "the feature level did not rise")
    threading.Thread(target=follow, daemon=True).start()
    for node in it.rng.sample(others := [node for node in rig.nodes if node is not cache], len(others)):
        it.propose({node["name"]: "text\n"})
        with rig.killed(node, how=signal.SIGTERM):
            node["command"][0] = str(rig.new_program)
            set_limits(Path(node["command"][-1]), {"week_s": 8})
        need(rig.settle(), "the cluster did not settle")
        note_fault(it, "change_the_program")
    rig.use_program(rig.new_program)
    need(Operations(rig, it, []).has_risen(), "the feature level did not rise")
    unchanged = it.request({"renewed": "text\n"})
    for pause in 9, 0:
        it.must("/v1/draft/renewed", unchanged | {"retry_id": it.mark()}, method="PUT")
        time.sleep(pause)
    id, revoked = void_evidence(it)
    it.propose({"last": "text\n"})
    backup = it.command(rig.program, "backup", rig.tmp / "backup", "--url", cache["url"])[0]
    wanted, deadline = outline(it.events("drafts/watch", 1, rig.replicas[0], 3)), now() + 20
    while len(followed) < len(wanted) and now() < deadline:
        time.sleep(0.1)
    stop.set()
    need(len(wanted) > len(others), "a replica did not send the feed of drafts")
    got = outline(followed)
    it.observe("P51 P73", "the events that an older cache sent wrongly during an upgrade", [a for a, b in zip(got, wanted) if a != b], [])
    it.observe("P51", "the events that an older cache had not sent 20 s after an upgrade, a renewal and a revocation", wanted[len(got):], [])
    it.observe("P51", "the exit code of a backup through an older cache, after an upgrade", backup["code"], 0, backup["said"])
    if backup["code"] == 0:
        it.do("restore", rig.tmp / "backup", "--dir", rig.tmp / "restored")
        answer = submit_after_the_restore(it, id)
        it.observe("P56 P65", "whether a draft landed on the evidence of a revoked token, after a backup through an older cache", answer == "ok", False, f"{answer} with {revoked}")


def go_back_before_the_last_upgrade(it):
    """All nodes but one replica are upgraded under load. Each then goes back to the older program, and forth again."""
    rig, last = it.rig, it.rng.choice(it.rig.replicas)
    def install(nodes, program):
        for node in it.rng.sample(nodes, len(nodes)):
            with rig.killed(node, how=signal.SIGTERM):
                node["command"][0] = str(program)
            is_ready = rig.settle()
            it.observe("P51", "whether all nodes were ready 60 s after one had changed its program", is_ready, True, f"{node['name']} to {program}")
            need(is_ready, "the cluster did not settle")
            more_lands(acknowledged)
            note_fault(it, "change_the_program")
    others = [node for node in rig.nodes if node is not last]
    with landing(it, rig.replicas + rig.caches) as acknowledged:
        install(others, rig.new_program)
        id, version = it.propose({"draft": "text\n"})
        install(others, rig.older_program)
        it.observe("P51", "the answer to the older program's submit of a draft that the newer one saved", it.post(id, "submit", version=version), "ok")
        install([node for node in rig.replicas if node is not last] + [last], rig.new_program)
    read_ledger(it, "P51", acknowledged)


def older_program_meets_a_newer_working_copy(it):
    """The older program may refuse each command. It must lose none of the work."""
    for method in "plain", "overlay", "mount":
        it.put({f"{method}/{name}": numbered() for name in ("committed", "edited")})
        with it.copy(method) as work:
            work.commit(mine := {f"{method}/committed": numbered(l1="mine"), f"{method}/added": "mine\n"})
            work.write(edit := {f"{method}/edited": numbered(l1="mine")})
            it.put({f"{method}/committed": numbered(l25="theirs")})
            it.do("head")
            commands = [["status"], ["pull"], ["commit", "-m", it.mark()]]
            codes = [it.command(it.rig.older_program, *args, cwd=work.root)[0]["code"] for args in commands]
            work.do("pull")
            work.do("land", *["-m", it.mark()] * bool(work.changed()))
        wanted = mine | edit | {f"{method}/committed": numbered(l1="mine", l25="theirs")}
        landed = {path: text for path, text in it.trunk().items() if path.startswith(method)}
        it.observe("P105", "what landed after an older program had run in a newer working copy", landed, wanted, f"{method}: it exited {codes}")


BEGIN_OLDER = [older_cache_follows_an_upgrade, go_back_before_the_last_upgrade]  # Their clusters start with the older program.
ALONE = [older_program_backs_up_a_revocation, older_program_restores_a_revocation, older_cache_meets_a_revocation,
         *BEGIN_OLDER, older_program_meets_a_newer_working_copy]
