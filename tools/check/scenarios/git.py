"""Scenarios with Git: an import that is interrupted, an export, the ids of commits, the objects of a fetch, and malformed pushes."""

import time

from harness import need, run


def git(it, repo, *args, code=0, stdin=b""):
    """Returns the output, or the exit code if `code` is None."""
    got = run("git", "-c", "user.name=u", "-c", "user.email=u@example.com", "-C", repo, *args, code=code, stdin=stdin, env=it.env)
    return got[0] if code is None else got[1].decode().strip()


def clone(it, url, *flags):
    for _ in range(30):
        if git(it, it.rig.tmp, "clone", *flags, url, repo := it.rig.tmp / it.mark(), code=None) == 0:
            return repo
        time.sleep(1)
    need(False, f"no clone with {flags} succeeded")


def make_history(it, count):
    """Commits that add, edit, delete and rename files of every mode, and one merge."""
    stream, files, rng = "", {}, it.rng

    def data(text):
        return f"data {len(text.encode())}\n{text}\n"

    for n in range(1, count + 1):
        branch, who = "side" if n == 5 else "main", f"Author {n % 3} Ä <a{n % 3}@example.com> {1_600_000_000 + n * 1000} +0200"
        stream += f"commit refs/heads/{branch}\nmark :{n}\nauthor {who}\ncommitter {who}\n" + data(
            f"Commit {n}\n\nA body, with é.\n"
        )
        stream += {5: "from :4\n", 6: "merge :5\n"}.get(n, "")
        if n > 6 and len(files) > 5 and n % 4 == 0:
            files[new := f"d{n % 5}/moved{n}"] = files.pop(old := rng.choice(sorted(files)))
            stream += f"R {old} {new}\n"
        elif n > 6 and len(files) > 5 and n % 11 == 0:
            stream += f"D {(old := rng.choice(sorted(files)))}\n"
            del files[old]
        elif n != 5:
            path, mode = rng.choice([f"d{n % 5}/f{n}", *sorted(files)[:1]]), rng.choice(["100644"] * 4 + ["100755"])
            files[path] = files.get(path, "") + "".join(f"{rng.random()}\n" for _ in range(5))
            stream += f"M {mode} inline {path}\n{data(files[path])}" + f"M 120000 inline link\n{data(path)}" * (n % 7 == 0)
    git(it, it.rig.tmp, "init", "--bare", "-b", "main", source := it.rig.tmp / it.mark())
    git(it, source, "fast-import", "--quiet", stdin=stream.encode())
    return source, sorted(files)


def import_and_export(it):
    """Runs first, on the empty trunk, while the faults go on."""
    source, paths = make_history(it, 400)
    for _ in range(6):
        it.cli("import", "git", source, kill=1)
    it.do("import", "git", source)

    def history(repo, form):
        return git(it, repo, "log", "--first-parent", "--reverse", "-z", f"--format={form}", "main").split("\0")[:-1]

    def first_difference(got, wanted):
        return [[a, b] for a, b in zip(got + [None], wanted + [None]) if a != b][:1]

    ids, kept = history(source, "%H"), "%T %an <%ae> %at %B"
    it.observe("P61", "the head after an import that was killed and run again", it.newest(), len(ids))
    for _ in range(30):
        if (export := it.command(it.rig.program, "export", "git"))[0]["code"] != 75:
            break
    git(it, it.rig.tmp, "init", "--bare", "-b", "main", copy := it.rig.tmp / it.mark())
    git(it, copy, "fast-import", "--quiet", stdin=export[1])
    it.observe(
        "P61",
        "the first exported commit whose tree, author, date or message differs",
        first_difference(history(copy, kept), history(source, kept)),
        [],
    )
    for path in it.rng.sample(paths, 10):
        wanted = [
            ids.index(id) + 1
            for id in git(it, source, "log", "--first-parent", "--follow", "--format=%H", "main", "--", path).split()
        ]
        it.observe("P26 P61", "the log of an imported file, beside Git's", it.insist("P34", "log", len(ids), path), wanted, path)
    repo = clone(it, it.url("", who="admin"))
    served = history(repo, "%H")
    it.observe(
        "P87", "the first imported commit that a gateway gives another id", first_difference(served, ids[-len(served) :]), []
    )
    git(it, it.rig.tmp, "init", empty := it.rig.tmp / it.mark())
    code = git(it, empty, "fetch", it.url("", who="admin"), "main:refs/remotes/origin/main", code=None)
    it.observe(
        "P83",
        "whether a fetch into an empty repository failed or brought the head",
        code != 0 or git(it, empty, "cat-file", "-e", "origin/main", code=None) == 0,
    )


def push_keeps_its_id(it):
    it.put({"file": "old\n"})
    repo = clone(it, it.url(it.folder, who="admin"))
    for n in range(2):
        (repo / "file").write_text(f"new {n}\n")
        git(it, repo, "commit", "-am", it.mark())
    need(
        any(
            git(it, repo, "push", it.url(it.folder, who="admin"), "HEAD:main", code=None) == 0 or time.sleep(1) for _ in range(30)
        ),
        "no push succeeded",
    )
    it.observe(
        "P87",
        "the id of a pushed commit in a new clone",
        git(it, clone(it, it.url(it.folder, who="admin")), "rev-parse", "HEAD"),
        git(it, repo, "rev-parse", "HEAD"),
    )


def fetch_like_git(it):
    for n in range(6):
        it.put({f"d{n % 2}/f{n % 4}": it.mark() * (1 + 200 * (n % 2)), "top": it.mark()})
    mirror = clone(it, it.url(it.folder, who="admin"), "--bare")
    git(it, mirror, "config", "uploadpack.allowFilter", "true")
    for flags in it.rng.sample(
        [
            [],
            ["--depth=1"],
            ["--depth=3"],
            ["--filter=blob:none"],
            ["--filter=tree:0"],
            ["--filter=blob:limit=1k"],
            ["--depth=2", "--filter=blob:none"],
        ],
        3,
    ):
        ours, gits = (
            git(it, clone(it, url, "--bare", *flags), "cat-file", "--batch-all-objects", "--batch-check").splitlines()
            for url in (it.url(it.folder, who="admin"), f"file://{mirror}")
        )
        it.observe("P88", "the objects that only the gateway or only Git's server sent", sorted({*ours} ^ {*gits}), [], flags)


def push_malformed_objects(it):
    it.put({"file": "old\n"})
    repo = clone(it, it.url(it.folder, who="admin"))

    def store(kind, data):
        return git(it, repo, "hash-object", "-w", "--literally", "-t", kind, "--stdin", stdin=data)

    def tree(*entries):
        return store("tree", b"".join(entry + b"\0" + bytes.fromhex(store("blob", b"new\n")) for entry in entries))

    good, who = tree(b"100644 new"), "u <u@example.com> 1600000000 +0000"
    for name, root, author in (
        ("a repeated name", tree(b"100644 a", b"100644 a"), who),
        ("names out of order", tree(b"100644 b", b"100644 a"), who),
        ("the name .git", tree(b"100644 .GIT"), who),
        ("the name ..", tree(b"100644 .."), who),
        ("a slash in a name", tree(b"100644 a/b"), who),
        ("a mode that starts with 0", tree(b"0100644 a"), who),
        ("no e-mail address", good, "u 1600000000 +0000"),
        ("a malformed date", good, "u <u@example.com> 01 +0000"),
        ("a malformed time zone", good, "u <u@example.com> 1600000000 +1"),
    ):
        commit = store(
            "commit",
            f"tree {root}\nparent {git(it, repo, 'rev-parse', 'HEAD')}\nauthor {author}\ncommitter {who}\n\n{it.mark()}\n".encode(),
        )
        code = git(it, repo, "push", it.url(it.folder, who="admin"), f"{commit}:refs/heads/main", code=None)
        it.observe(
            "P126", "whether a malformed push succeeded, and the files", [code == 0, it.trunk()], [False, {"file": "old\n"}], name
        )


UNDER_FAULTS = [push_keeps_its_id, fetch_like_git]
ALONE = [push_malformed_objects]
