#!/usr/bin/env python3
"""One user opens connections to a shared node cache under four subordinate ids. A user may get half of the limit, so another user
must still be able to check out."""
from job_lib import *

CLONE_NEWUSER = 0x10000000
OPEN_FILES, FIRST_ID, IDS = 1024, 200_000, 4


def main(tmp):
    private_mounts()
    (tmp / "subuid").write_text(f"{MALLORY}:{FIRST_ID}:{IDS}\n")
    run("mount", "--bind", tmp / "subuid", "/etc/subuid", code=None)
    cluster = Cluster(tmp, replicas=1, caches=1)
    cluster.land({"a": "text"})
    machine = Machine(tmp, cluster, prefix=["prlimit", f"--nofile={OPEN_FILES}"])

    def hoard(say):
        say(ctypes.CDLL(None).unshare(CLONE_NEWUSER))
        until(lambda: Path("/proc/self/uid_map").read_text(), "the subordinate ids")
        held = []
        for uid in range(1, IDS + 1):
            os.seteuid(uid)
            held += [call for call in (Call(machine) for _ in range(OPEN_FILES // 32)) if call(Call.STATUS)[0]]
            os.seteuid(0)
        say(len(held))
        while True:
            [call(Call.STATUS) for call in held], time.sleep(2)

    pid, says = machine.fork(hoard)
    same(says.readline(), "0\n", "making a user namespace")
    Path(f"/proc/{pid}/uid_map").write_text(f"0 {MALLORY} 1\n1 {FIRST_ID} {IDS}\n")  # As `newuidmap` does.
    held = int(says.readline())
    code, output = machine.job("checkout", "w")
    expect(code == 0 or held <= OPEN_FILES // 16, f"one user holds {held} of {OPEN_FILES // 8} connections, "
           f"and another user's checkout exits {code}: {said(output)}")
    need(code == 0, said(output))
    return f"one user got {held} connections, and the other checked out"


case(main)
