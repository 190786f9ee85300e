#!/usr/bin/env python3
"""A pull meets a conflict in a binary file, and is killed after it has saved its work but before it has said so. The user,
who has not heard of the conflict, saves the file again. `land` must not then replace the colleague's version."""
from wc_lib import *


def main(tmp):
    need(shutil.which("strace"), "strace is not installed")
    cluster = small_cluster(tmp)
    cluster.land({"logo": "\0old"})
    work = Copy(cluster, "work")
    work.write({"logo": "\0ours"})
    cluster.land({"logo": "\0theirs"})
    # The first write to standard error is the report of the conflict.
    report = tmp / "report"
    report.touch()
    killer = ["strace", "-f", "-o", "/dev/null", "-P", report, "-e", "trace=write", "-e", "inject=write:signal=KILL"]
    pull = work("pull", code=None, before=[*killer, "sh", "-c", f'exec "$@" 2>{report}', "sh"])
    need(pull.code in (-9, 137) and not report.read_text(), f"the pull exited {pull.code}")
    work.write({"logo": "\0ours again"})
    land = work("land", "-m", "Ours", code=None)
    expect(on_trunk(cluster, "logo") == "\0theirs", f"`land` replaced the colleague's version, and said: {land.said}")
    return "`land` stopped at the conflict"


case(main)
