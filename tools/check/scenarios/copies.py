"""Scenarios in working copies: backouts, older bases, ignore rules, `release`, and commands that run at once."""

import itertools
import mmap
import os
import shutil
import time

from harness import each, need, run
from scenarios.actor import METHODS, numbered


def back_out(it, seq):
    with it.copy("plain") as colleague:
        colleague.do("backout", seq)
        colleague.do("land")


def backout_keeps_later_changes(it):
    wrong, later = it.rng.sample(range(1, 30, 4), 2)
    it.put({"edited": numbered(), "moved": numbered(l0="moved"), "deleted": "old\n", "kept": "old\n"})
    seq = it.put(
        {
            "edited": numbered(**{f"l{wrong}": "wrong"}),
            "moved": numbered(l0="moved", l9="wrong"),
            "deleted": None,
            "added": "wrong\n",
        }
    )
    it.put({"edited": numbered(**{f"l{wrong}": "wrong", f"l{later}": "later"}), "kept": "later\n"})
    with it.copy() as work:
        (work.top / "moved").rename(work.top / "renamed")
        work.do("land", "-m", "Rename")
        it.observe(
            "P103",
            "the exit code of a backout beside later edits and a rename",
            code := work.attempt("backout", seq)[0],
            0,
            work.method,
        )
        if code:
            return
        it.put({"newest": "newest\n"})
        work.do("pull")
        work.do("land")
    wanted = {
        "edited": numbered(**{f"l{later}": "later"}),
        "renamed": numbered(l0="moved"),
        "deleted": "old\n",
        "kept": "later\n",
        "newest": "newest\n",
    }
    it.observe("P103", "the trunk after `backout`, `pull` and `land`", it.trunk(), wanted, work.method)


def pull_after_a_backout(it):
    """A colleague lands the second of two commits alone, perhaps with a further edit, and backs it out."""
    bad, further = it.rng.choice([("l5", {}), ("l12", {"l18": "further"}), ("l12", {}), ("l3", {"l18": "further"})])
    it.put({"file": numbered()})
    with it.copy() as work:
        work.commit({"file": numbered(l4="first")})
        work.commit({"file": numbered(l4="first", **{bad: "bad"})})
        _, version = it.propose({"file": numbered(**{bad: "bad"}, **further)}, id=work.do("draft", "save")["drafts"][-1]["id"])
        back_out(it, it.do("submit", version)["seq"])
        code = work.attempt("pull")[0]
        work.attempt("land")
        details = f"{work.method}, {bad}, {further}, `pull` exited {code}"
        it.observe(
            "P97 P103",
            "whether a later commit that landed and was backed out came back",
            "bad" in it.trunk()["file"],
            False,
            details,
        )
        it.observe("P94", "whether the older commit's line is in the folder", "first" in work.texts()["file"], True, details)


def pull_after_the_backout_of_a_stack(it):
    it.put({"file": numbered()})
    with it.copy() as work:
        work.commit({"file": numbered(l4="bad"), "new": "bad\n"})
        version = work.do("draft", "save")["drafts"][-1]["version"]
        work.commit({"file": numbered(l4="bad", l20="good")})
        back_out(it, it.do("submit", version)["seq"])
        work.do("pull")
        work.do("land")
    it.observe(
        "P97 P103",
        "the trunk after a saved commit was backed out and the next one landed",
        it.trunk(),
        {"file": numbered(l20="good")},
        work.method,
    )


def move_a_conflict_over_an_uncommitted_file(it):
    """The uncommitted file is older than the pull. The commands may refuse, but must not land the move as a deletion."""
    ours, theirs, both = numbered(l7="ours"), numbered(l7="theirs"), numbered(l7="ours and theirs")
    for n, (older, resolved, method) in enumerate(itertools.product([ours, both, "notes\n"], [ours, both], METHODS)):
        it.folder = it.mark()
        it.put({"old": numbered(), "other": "other\n"})
        with it.copy(method) as work:
            work.commit({"old": ours})
            work.write({"new": older})
            it.put({"old": theirs})
            need(work.attempt("pull")[0] == 3, "the pull did not stop")
            work.write({"old": resolved})
            (work.top / "old").replace(work.top / "new")
            codes = [work.attempt(*args)[0] for args in [["pull", "--continue"]] * (n % 2) + [["land"]]]
            details = f"{method}, the two files were {'equal' if older == resolved else 'different'}, the commands exited {codes}"
            it.observe("P95", "the moved file in the folder after a stopped pull", work.texts().get("new"), resolved, details)
        landed = {path: text for path, text in it.trunk().items() if path != "other"}
        is_right = landed in ({"new": resolved}, {"old": resolved}) if codes[-1] == 0 else landed == {"old": theirs}
        it.observe(
            "P92 P94",
            "whether the trunk kept a conflicted file that was moved over an uncommitted one",
            is_right,
            True,
            f"{details}, the trunk has {list(landed)}",
        )


def land_from_an_older_base(it):
    old = it.put({"mine": "old\n", "theirs": numbered(), "deleted": "old\n"})
    it.put(between := {"theirs": numbered(l3="between"), "added": "between\n", "deleted": None})
    between.pop("deleted")
    with it.copy() as work:
        work.do("pull", "--to", old)
        work.write({"theirs": numbered(l20="mine")})
        it.observe(
            "P7 P102",
            "the exit code of a land on an older base of a file that changed since",
            work.attempt("land", "-m", "Old")[0],
            3,
        )
        work.do("pull")
        work.do("pull", "--to", old)
        work.commit({"mine": "new\n"})
        work.do("land", "--pull")
    it.observe(
        "P102",
        "the trunk after a land from an older base",
        it.trunk(),
        between | {"mine": "new\n", "theirs": numbered(l3="between", l20="mine")},
        work.method,
    )


def ignore_rules_agree_with_git(it):
    patterns = [
        "*.o",
        "!keep.o",
        "/a.txt",
        "build/",
        "build",
        "sub/*.txt",
        "**/deep",
        "a.*",
        "!a.txt",
        "sub/**",
        "!sub/",
        "?.o",
        "[ab].txt",
        "\\#x",
        "*",
        "!*/",
    ]
    rules = {path: "".join(line + "\n" for line in it.rng.sample(patterns, 3)) for path in (".gitignore", "sub/.gitignore")}
    new = {
        folder + name: "new\n"
        for folder in ("", "sub/", "build/", "sub/deep/", "sub/build/")
        for name in ("a.txt", "b.txt", "x.o", "keep.o", "#x")
    }
    it.put(rules)
    with it.copy() as work:
        work.write(new)
        run("git", "init", "-q", oracle := it.rig.tmp / it.mark())
        listed = run(
            "git",
            "--git-dir",
            oracle / ".git",
            "--work-tree",
            work.top,
            "ls-files",
            "-z",
            "--others",
            "--exclude-standard",
            cwd=work.top,
            env=it.env,
        )[1]
        wanted = sorted(new.keys() & listed.decode().split("\0"))
        it.observe("P92", "the new files that `status` lists, beside those that Git lists", work.changed(), wanted, rules)
        work.attempt("land", "-m", "New files")
    it.observe("P92", "the new files that landed, beside those that Git lists", sorted(it.trunk().keys() - rules), wanted, rules)


def ignore_rules_change(it):
    """A land removes the rule for one of the user's files, and adds a rule for another."""
    it.put({".gitignore": "", "file": "old\n"})
    rule = it.put({".gitignore": "secret\n"})
    with it.copy() as work:
        work.write(mine := {"secret": "password\n", "notes": "work\n"})
        how = it.rng.choice(["pull", "backout", "pull --to"])
        if how == "pull":
            it.put({".gitignore": "notes\n"})
        work.do(*{"pull": ["pull"], "backout": ["backout", rule], "pull --to": ["pull", "--to", rule - 1]}[how])
        work.write({"file": "new\n"})
        work.do("land", "-m", "Edit")
        it.observe(
            "P92",
            "whether a file that a command took the ignore rule from has landed",
            "secret" in it.trunk(),
            False,
            f"{work.method}, {how}",
        )
        if how != "pull --to":  # There the land has brought the rule back, and `release` may delete an ignored file.
            it.attempt("release", work.root)
        it.observe(
            "P95 P101",
            "the user's files after their ignore rules changed and `release` ran",
            {path: work.texts().get(path) for path in mine},
            mine,
            f"{work.method}, {how}",
        )


def release_keeps_work(it):
    it.put({"file": "old\n", "other": "old\n", ".gitignore": "build/\n"})
    kinds = {
        "an edit": lambda work: work.write({"file": "new\n"}),
        "a new file": lambda work: work.write({"a/b/new": "new\n"}),
        "a deletion": lambda work: work.write({"file": None}),
        "a mode": lambda work: (work.top / "file").chmod(0o755),
        "a commit": lambda work: work.commit({"file": "new\n"}),
        "a dropped commit": lambda work: (work.commit({"file": "new\n"}), work.do("drop")),
        "an ignored Git repository": lambda work: work.write({"build/x/.git/HEAD": "ref: refs/heads/main\n"}),
        "a tracked file that is ignored": lambda work: (work.write({"build/x": "new\n"}), work.do("track", work.top / "build/x")),
    }
    for kind in it.rng.sample(sorted(kinds), 3):
        with it.copy() as work:
            kinds[kind](work)
            before, code = work.texts(), it.attempt("release", work.root)[0]
            it.observe(
                "P101",
                "the exit code of `release` beside unlanded work, and the files",
                [code, work.texts()],
                [1, before],
                f"{work.method}, {kind}",
            )


def release_is_interrupted(it):
    it.put(files := {f"d{n % 9}/f{n}": "same\n" for n in range(400)})
    for _ in range(3):
        with it.copy() as work:
            release = it.start("release", work.root)
            time.sleep(it.rng.uniform(0, 0.3) ** 2)
            release.kill()
            release.wait()
            if work.root.exists():
                it.command(it.rig.program, "land", "-m", "After a killed release", cwd=work.root)
            listed = it.must(f"/v1/tree/{it.newest()}/{it.folder}?recursive=true")["entries"]
            it.observe(
                "P101",
                "the number of files on the trunk after a killed `release` and a `land`",
                len(listed),
                len(files),
                work.method,
            )
        it.observe("P101", "whether files are left after a killed `release` was run again", work.top.exists(), False, work.method)


def save_during_a_release(it):
    it.put({f"d{n % 9}/f{n}": "same\n" for n in range(400)})
    with it.copy("plain") as work:
        release, saved = it.start("release", work.root), {}
        time.sleep(it.rng.uniform(0, 0.03))
        for n in range(0, 400, 7):
            try:
                (work.top / f"d{n % 9}/new{n}").write_text("saved\n")
                saved[f"d{n % 9}/new{n}"] = "saved\n"
            except OSError:
                break
            time.sleep(0.001)
        code, left = release.wait(), work.texts()
        it.observe(
            "P99 P101",
            "the files that were saved during `release` and are gone",
            sorted(saved.keys() - left.keys()),
            [],
            f"exit code {code}",
        )


def commands_at_once(it):
    it.put({"untouched": "old\n"})
    with it.copy() as work:

        def edit_and_land(n):
            work.write({f"f{n}": f"{n}\n"})
            work.attempt("commit", "-m", it.mark(), work.top / f"f{n}")
            work.attempt(*it.rng.choice([["land"], ["pull"], ["land", "--pull"]]))

        each(lambda n: edit_and_land(n) if n else it.put({"untouched": "theirs\n"}), range(6))
        work.attempt("land", "--pull", "-m", "The rest")
        work.attempt("land", "--pull")
    it.observe(
        "P99",
        "the trunk after five people's commands ran at once in one working copy",
        it.trunk(),
        {"untouched": "theirs\n"} | {f"f{n}": f"{n}\n" for n in range(1, 6)},
        work.method,
    )


def write_through_a_memory_map(it):
    it.put({"data": "old\n"})
    with it.copy() as work, open(work.top / "data", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapped:
        mapped[:1] = b"X"
        it.observe("P92", "what `status` lists while a changed file is mapped", work.changed(), ["data"], work.method)


def rescue_an_upper_folder(it):
    it.put({"edited": "old\n", "untouched": "old\n"})
    root, rescued = it.copy("overlay").root, it.rig.tmp / it.mark()
    (root / it.folder / "edited").write_text("new\n")
    run("umount", "-l", root)
    run("cp", "-r", root / ".trunkline/layers/upper", rescued)
    it.attempt("land", "-m", "Edit one file", cwd=rescued)
    it.observe(
        "P92 P99", "an untouched file after `land` in a copy of an overlay's upper folder", it.trunk().get("untouched"), "old\n"
    )


def symlinks_lead_nowhere(it):
    (outside := it.rig.tmp / it.mark()).mkdir()
    it.put({"theirs": ("symlink", str(outside)), "mine/old": "old\n"})
    with it.copy() as work:
        shutil.rmtree(work.top / "mine")
        (work.top / "mine").symlink_to(outside)
        it.put({"theirs": None, "theirs/new": "new\n", "mine/old": "new\n", "mine/new": "new\n"})
        work.attempt("pull")
        work.attempt("revert", "--all")
    it.observe("P95 P109", "the files that commands wrote through a symlink", os.listdir(outside), [], work.method)


UNDER_FAULTS = [
    backout_keeps_later_changes,
    pull_after_a_backout,
    pull_after_the_backout_of_a_stack,
    land_from_an_older_base,
    ignore_rules_agree_with_git,
    ignore_rules_change,
    release_keeps_work,
    release_is_interrupted,
    save_during_a_release,
    commands_at_once,
    write_through_a_memory_map,
    rescue_an_upper_folder,
    symlinks_lead_nowhere,
]
ALONE = [move_a_conflict_over_an_uncommitted_file]
