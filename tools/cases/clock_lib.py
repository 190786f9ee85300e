"""A cluster whose replica has a wall clock of its own. The machine's clock is never set."""

from access_lib import *


def cluster_with_clock(tmp):
    source = Path(__file__).resolve().parents[2] / "crates/cli/tests/e2e/clocks.c"
    run("cc", "-shared", "-fPIC", "-o", tmp / "clocks.so", source)
    os.environ.update(LD_PRELOAD=str(tmp / "clocks.so"), CLOCKS=str(tmp))
    return small(tmp)


@contextlib.contextmanager
def wrong_clock(cluster, seconds_ahead):
    link = cluster.dir.parent / str(cluster.replicas[0]["pid"])
    link.symlink_to(str(0 if CONTROL else seconds_ahead))
    yield
    link.unlink()
