#!/usr/bin/env python3
"""The file system refuses `RENAME_EXCHANGE`, as NFS does. An editor saves a file by renaming a new one over it, just as `pull`
replaces that file. The saved text must survive."""
from wc_lib import *


def main(tmp):
    cluster = small_cluster(tmp)
    cluster.land({"notes": "old\n"})
    work = Copy(cluster, "work")
    cluster.land({"notes": "theirs\n"})
    # The pull stops once it has made a hard link to the old file.
    faults = ["-e", "trace=renameat2,linkat", "-e", "inject=renameat2:error=EINVAL", "-e", "inject=linkat:signal=STOP:when=1"]
    command = ["strace", "-f", "-qq", "-o", tmp / "trace", *faults, "sh", "-c", 'echo $$ > ../pid; exec "$0" pull', cluster.program]
    pull = subprocess.Popen(command, cwd=work.root, env=cluster.env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    until(lambda: list(work.root.glob(".trunkline/staged/*.old")), "the pull to link the old file", seconds=45)
    work.write({"notes.new": "my text\n"})
    (work.root / "notes.new").rename(work.root / "notes")
    while pull.poll() is None:
        with contextlib.suppress(ProcessLookupError):
            os.kill(int((tmp / "pid").read_text()), signal.SIGCONT)
        time.sleep(0.01)
    expect(keeps(work, "my text"), f"`pull` exited {pull.returncode}, and the saved text is gone")
    return "the saved text was kept"


case(main)
