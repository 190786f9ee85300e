"""Moves the wall clock of single nodes of a case, through a preloaded library. The machine's clock is never set."""

from core_lib import *
from draft_lib import *

SOURCE = r"""
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *now) {
    int outcome = syscall(SYS_clock_gettime, clock, now);
    if (outcome == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
        char link[4096], seconds[32] = "";
        snprintf(link, sizeof link, "%s/%d", getenv("CLOCKS"), getpid());
        if (readlink(link, seconds, sizeof seconds - 1) > 0) now->tv_sec += atol(seconds);
    }
    return outcome;
}"""


def cluster_with_clocks(tmp):
    need(shutil.which("cc"), "this needs a C compiler")
    run("cc", "-shared", "-fPIC", "-x", "c", "-o", tmp / "clocks.so", "-", stdin=SOURCE.encode())
    (tmp / "clocks").mkdir()
    cluster = small_cluster(tmp, flags=NO_SEARCH)
    cluster.cli("down", "--dir", cluster.dir)
    cluster.env.update(LD_PRELOAD=str(tmp / "clocks.so"), CLOCKS=str(tmp / "clocks"))
    cluster.up()
    cluster.caches = cluster.replicas
    return cluster


def move_clock(cluster, node, seconds):
    """From now on, the node's clock is this far ahead."""
    link = Path(cluster.env["CLOCKS"], str(node["pid"]))
    link.unlink(missing_ok=True)
    link.symlink_to(str(seconds))
