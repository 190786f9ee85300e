"""A cluster whose operator changes its buckets as the guide to regions says."""

from bucket_lib import *
from ops_lib import *


def outage(request):
    return 503, "ServiceUnavailable", "The bucket is down."


class BucketSite(Site):
    def __init__(self, tmp, *buckets):
        super().__init__(tmp, stores=(), extra="[limits]\nstored_keep_s = 1\n", start=False)
        self.without_stores = self.description.read_text()
        self.describe(buckets)
        self.set_up()
        self.land({"before.txt": "before"})
        self.wait_until_stored()

    def describe(self, buckets):
        first, *second = (bucket.describe(self.root / "bucket.toml").read_text() for bucket in buckets)
        self.description.write_text(self.without_stores + first + "".join(second).replace("[store", "[second_store"))

    def configure(self, nodes, *buckets):
        """Gives these nodes other buckets, and restarts them one at a time, with the leader last."""
        self.describe(buckets)
        self.ok("init", self.description, "--dir", self.admin)
        leader = self.leader()
        self.roll(*sorted(nodes, key=lambda node: node == leader))

    def summary(self):
        return self.ok("cluster", "status", "--dir", self.admin).partition("\nMembers")[0]

    def wait_until_in_both(self):
        until(lambda: "are up. Every content is in both" in self.summary(), "both stores to be filled", 60)

    def elect(self, wanted):
        """Pauses each other leader in turn. Tells whether the wanted replica has got the lead."""
        for _ in range(20):
            if (leader := self.leader()) == wanted:
                return True
            others = [node for node in self.replicas if node != leader]
            self.processes[leader].send_signal(signal.SIGSTOP)
            until(lambda: any(self.status(node).get("role") == "leader" for node in others), "an election")
            self.processes[leader].send_signal(signal.SIGCONT)
            until(lambda: self.status(leader).get("role") == "follower", "the old leader to follow")
            self.wait(*self.replicas)
        return False

    def stores_a_land_in(self, bucket):
        count = len(bucket.contents())
        self.land({os.urandom(4).hex(): os.urandom(8).hex()})
        return within(20, lambda: len(bucket.contents()) > count)


def notes_of_pair(bucket):
    return [key for key in list(bucket.objects) if key.startswith("pairs/")]


def delete_notes_of_pair(bucket):
    for key in notes_of_pair(bucket):
        del bucket.objects[key]
