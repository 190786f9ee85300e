"""Scenarios of a working copy's snapshots: `undo` after killed commands, shelves, and amending a lower commit."""

from scenarios.actor import Actor, Copy, numbered

NAMES = ("a", "b", "sub/c", "sub/d")


def state_of(work: Copy) -> list:
    status = work.do("status")
    return [status["base"], [commit["change_id"] for commit in status["commits"]], work.changed(), work.texts()]


def undo_after_killed_commands(actor: Actor) -> None:
    """Each text that was on the disk when a command began must come back with some `undo --to`."""
    actor.put(dict.fromkeys(NAMES, "first\n"))
    with actor.copy() as work:
        written: set[tuple[str, str]] = set()
        only_refused: set[tuple[str, str]] = set()
        for _ in range(12):
            actor.put({actor.rng.choice(NAMES): f"{actor.mark()}\n"})
            work.write(edits := {name: f"{actor.mark()}\n" for name in actor.rng.sample([*NAMES, "new", "sub/new"], 2)})
            command = actor.rng.choice(["pull", "pull", "commit -m x", "commit --amend", "revert .", "drop", "shelve", "undo"])
            codes = [work.attempt(*command.split(), kill=0.7)[0]]
            if codes[0] in ("killed", 3):
                codes.append(work.attempt("pull", "--abort")[0])
            # A killed command may have taken no snapshot, but must have left the edits for the next one.
            codes.append(work.attempt("commit", "-m", "kept")[0])
            (only_refused if 0 not in codes and codes[-1] == 3 else written).update(edits.items())
        operations = [operation["number"] for operation in work.do("op", "log")["operations"]]
        lost = (written | only_refused) - work.texts().items()
        for number in operations:
            work.do("undo", "--to", number)
            lost -= work.texts().items()
        actor.observe("P227", "the texts that no `undo --to` brings back", sorted(lost & written), [], work.method)
        actor.observe("P227", "the overwritten texts that a refused commit did not keep", sorted(lost - written), [], work.method)


def undo_each_command(actor: Actor) -> None:
    actor.put(dict.fromkeys(NAMES, numbered()))
    with actor.copy() as work:
        work.commit({"a": numbered(l2="mine"), "sub/c": None})
        work.write({"b": numbered(l2="uncommitted"), "new": "uncommitted\n"})
        actor.put({"a": numbered(l2="theirs"), "b": numbered(l20="theirs")})
        before = state_of(work)
        for command in "revert .", "commit -m x", "commit --amend", "shelve", "pull":
            code = work.attempt(*command.split())[0]
            if command == "pull":
                codes = [code, work.attempt("land")[0]]
                actor.observe("P229", "the exit codes of a pull with a conflict and of a land after it", codes, [3, 3])
            work.do("undo")
            actor.observe("P228", "whether `undo` took a command back", state_of(work) == before, True, (work.method, command))


def shelve_and_amend(actor: Actor) -> None:
    actor.put(files := dict.fromkeys(NAMES, numbered()) | {".gitignore": "*.o\n"})
    with actor.copy() as work:
        work.write({"a": numbered(l2="lower"), "b": numbered(l2="upper"), "built.o": "output"})
        work.do("commit", "-m", "lower", work.top / "a")
        actor.observe("P239", "the edits that are left after a commit of one file", work.changed(), ["b"])
        work.commit({"a": numbered(l2="lower", l12="upper")})
        work.write({"a": numbered(l2="lower", l12="upper", l22="amended")})
        before = state_of(work)
        work.do("shelve")
        actor.observe("P231", "whether `shelve` left the base and the outputs", work.texts() == files | {"built.o": "output"})
        work.do("unshelve")
        actor.observe("P231", "whether `unshelve` brought all work back", state_of(work) == before)
        work.do("commit", "--amend", "--into", before[1][0])
        seq = work.do("land")["seq"]
        landed = [actor.trunk(number)["a"] for number in (seq - 1, seq)]
        wanted = [numbered(l2="lower", l22="amended"), before[-1]["a"]]
        actor.observe("P230", "whether an amendment landed with the commit that it named", landed == wanted)
        actor.observe("P228", "the exit code of `undo` after a land", work.attempt("undo")[0], 1)


UNDER_FAULTS = [undo_after_killed_commands, undo_each_command, shelve_and_amend]
