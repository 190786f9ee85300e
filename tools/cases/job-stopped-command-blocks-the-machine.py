"""P31: a command that is stopped, as by Ctrl-Z, while it has the lock on the machine's newest number must not make other commands hang."""
import fcntl
from servers_lib import *


def main(tmp):
    cluster = bare_cluster(tmp)
    cluster.land({"file": "text"})
    (path,) = cluster.cache.glob("heads/*.head")
    with open(path) as held:
        fcntl.flock(held, fcntl.LOCK_EX)
        code = run("timeout", "-s", "KILL", "70", cluster.program, "head", env=cluster.env, code=None)[0]
    expect(code in (0, 75), f"`head` had not ended after 70 s (exit code {code})")
    return f"`head` exited {code}"


case(main)
