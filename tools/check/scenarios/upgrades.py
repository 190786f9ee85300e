"""Scenarios with the previous release: going back to it during an upgrade, and the data and working copies of the other version."""

import signal

from harness import files_in, need
from operations import Operations
from scenarios.actor import METHODS, numbered
from scenarios.servers import landing, more_lands, note_fault, read_ledger


def go_back_before_the_last_upgrade(it):
    """All replicas but one are upgraded under load. Each then goes back to the older program, and then all nodes are upgraded."""
    rig, last = it.rig, it.rng.choice(it.rig.replicas)

    def install(nodes, program):
        for node in nodes:
            with rig.killed(node, how=signal.SIGTERM):
                node["command"][0] = str(program)
            is_ready = rig.settle()
            it.observe(
                "P51",
                "whether all nodes were ready 60 s after one had changed its program",
                is_ready,
                True,
                f"{node['name']} to {program}",
            )
            need(is_ready, "the cluster did not settle")
            more_lands(acknowledged)
            note_fault(it, "change_the_program")

    others = [node for node in rig.replicas if node is not last]
    with landing(it, rig.replicas + rig.caches) as acknowledged:
        install(it.rng.sample(others, len(others)), rig.new_program)
        id, version = it.propose({"draft": "text\n"})
        install(it.rng.sample(others, len(others)), rig.older_program)
        it.observe(
            "P51",
            "the answer to the older program's submit of a draft that the newer one saved",
            it.post(id, "submit", version=version),
            "ok",
        )
        install(rig.in_upgrade_order(it.rng), rig.new_program)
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
        it.observe(
            "P105",
            "what landed after an older program had run in a newer working copy",
            landed,
            wanted,
            f"{method}: it exited {codes}",
        )


def older_program_meets_newer_data(it):
    rig = it.rig
    need(Operations(rig, it, []).has_risen(), "the feature level did not rise")
    it.put({"file": "text"})
    rig.kill(node := rig.replicas[0], how=signal.SIGTERM)
    before = files_in(node["data_dir"])
    event = it.command(rig.older_program, *node["command"][1:], limit=8)[0]
    it.note("older program", **event)
    if event["code"] != "hung":  # Otherwise the older program can read the folder.
        after = files_in(node["data_dir"])
        it.observe(
            "P52",
            "the files that an older program changed in a folder that it refused",
            sorted(path for path in before | after if before.get(path) != after.get(path)),
            [],
            event["said"][-200:],
        )
    rig.start(node)
    it.observe("P52", "whether a replica was ready again after an older program had tried its folder", rig.settle([node]))


def newer_program_meets_an_older_working_copy(it):
    """After the servers' upgrade, the older program leaves a commit and every kind of edit, and its node cache stops.
    The newer one must land them all."""
    rig = it.rig
    for node in rig.in_upgrade_order(it.rng):
        with rig.killed(node, how=signal.SIGTERM):
            node["command"][0] = str(rig.new_program)
        need(rig.settle(), "the cluster did not settle")
    need(Operations(rig, it, []).has_risen(), "the feature level did not rise")
    for method in METHODS:
        it.folder = it.mark()
        it.put(dict.fromkeys(["committed", "edited", "deleted", "moved/file", "kept"], "old\n"))
        rig.use_program(rig.older_program)
        work = it.copy(method)
        work.commit({"committed": "new\n"})
        work.write({"edited": "new\n", "deleted": None, "added/file": "new\n"})
        (work.top / "moved").rename(work.top / "there")
        wanted = work.texts()
        it.do("daemon", "stop")
        rig.use_program(rig.new_program)
        if method == "mount":
            it.do("mount", work.root)
        it.observe("P105 P150", "the files of an older program's working copy", work.texts(), wanted, method)
        work.do("land", "-m", "The edits")
        it.observe("P105", "what landed from an older program's working copy", it.trunk(), wanted, method)
        it.do("release", "--force", work.root)
        it.do("daemon", "stop")


BEGIN_OLDER = [
    go_back_before_the_last_upgrade,
    newer_program_meets_an_older_working_copy,
]  # Their clusters start with the older program.
ALONE = [*BEGIN_OLDER, older_program_meets_a_newer_working_copy, older_program_meets_newer_data]
