"""P54: the first backup into a folder is killed just before it gives `backup.json` its name. Running it again must work."""
from servers_lib import *

KILLER = """
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static void die_before(const char *name) { if (strstr(name, "backup.json")) raise(SIGKILL); }
int linkat(int a, const char *old, int b, const char *new, int flags) { die_before(new); return syscall(SYS_linkat, a, old, b, new, flags); }
int rename(const char *old, const char *new) { die_before(new); return syscall(SYS_renameat2, AT_FDCWD, old, AT_FDCWD, new, 0); }
"""


def main(tmp):
    cluster, backup = bare_cluster(tmp), tmp / "backup"
    cluster.land({"file": "text"})
    run("cc", "-shared", "-fPIC", "-x", "c", "-o", tmp / "killer.so", "-", stdin=KILLER.encode())
    cluster.cli("backup", backup, code=-signal.SIGKILL, LD_PRELOAD=str(tmp / "killer.so"))
    left = sorted(path.name for path in backup.iterdir() if len(path.name) != 2)
    code, output = cluster.cli("backup", backup, "--json", code=None)
    expect(code == 0, f"the killed backup left {left}, and the next one exited {code}: {output.decode().strip()}")
    cluster.cli("verify", "--backup", backup)
    return "the backup was run again"


case(main)
