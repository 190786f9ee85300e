"""A cluster whose weeks pass in seconds, for the cases about expiry."""

from draft_lib import *

CONTROL = bool(os.environ.get("CONTROL"))


class Weeks:
    """Restarts a cluster with weeks of 3 s, and counts them from the next one."""

    def __init__(self, cluster):
        set_limits(cluster, week_s=3)
        self.cluster, self.start = cluster, 0

    def now(self):
        metrics = self.cluster.get(self.cluster.replicas[0], "/metrics").decode()
        found = re.search(r"(?m)^trunkline_staging_week (\S+)", metrics)
        return int(float(found[1]) if found else 0) - self.start

    def begin(self):
        self.start += self.now() + 1
        self.reach(0)

    def reach(self, week):
        until(lambda: self.now() >= week, f"week {week}", 60)


def lines(**edits):
    """A text of twenty lines, in which `l3="x"` replaces the third."""
    return "".join(f"{edits.get(f'l{number}', number)}\n" for number in range(1, 21))
