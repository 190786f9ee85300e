#!/usr/bin/env python3
"""An old commit holds a file over `limits.file_bytes_max`. With `--skip-invalid-files`, the import must leave it out and go on."""
import re
from git_lib import *


def main(tmp):
    cluster, source = Cluster(tmp, replicas=1, caches=1), tmp / "source"
    cluster.cli("down", "--dir", cluster.dir)
    settings = cluster.dir / "replica-1/node.toml"
    text, count = re.subn(r"(?m)^file_bytes_max = \d+", "file_bytes_max = 1000", settings.read_text())
    settings.write_text(text if count else text + "\n[limits]\nfile_bytes_max = 1000\n")
    cluster.up()

    git_ok(tmp, "init", "-q", "-b", "main", source)
    commit(source, {"small": "1\n", "large": "x" * 2000})
    commit(source, {"large": None})
    code, said = cluster.cli("import", "git", source, "--skip-invalid-files", "--json", code=None)
    need(code == 0 or b"file_bytes_max" in said, f"the import failed for another reason: {said[-200:]}")
    expect(code == 0, f"the import exited {code}: {said[-200:]}")
    return "the import went on"


case(main)
