"""P61: `export git` gives the trees that were imported, or the import says that it will not."""
from servers_lib import *


def main(tmp):
    cluster, source = bare_cluster(tmp), git_repo(tmp / "source", b"")
    blob = bytes.fromhex(git(source, "hash-object", "-w", "--stdin", stdin=b"text").decode())
    tree = git(source, "hash-object", "-w", "--literally", "-t", "tree", "--stdin", stdin=b"100664 file\0" + blob).decode().strip()
    git(source, "update-ref", "refs/heads/main", git_as_ada(source, "commit-tree", "-m", "Add", tree).decode().strip())
    said = run("sh", "-c", '"$0" import git "$1" 2>&1', cluster.program, source, env=cluster.env)[1]
    copy = git_repo(tmp / "copy", cluster.cli("export", "git")[1])
    exported = git(copy, "log", "--all", "-1", "--format=%T").decode().strip()
    need(exported, "the export is empty")
    expect(exported == tree or b"warning" in said.lower(), f"the tree {tree:.12} came back as {exported:.12}, with no warning")
    return f"the import said {said[-200:]}"


case(main)
