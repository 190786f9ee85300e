"""A cluster gains a second blob store as docs/guides/regions.md says, and then loses each of its three regions under load."""

import contextlib
import itertools
import signal
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass

from bucket import Bucket
from harness import each, need, until
from record import now
from scenarios.actor import Actor
from scenarios.cache_files import check_out, land_fresh_files
from scenarios.servers import landing, metric, more_lands, note_fault, read_ledger

LIMITS = {"stored_keep_s": 2, "log_keep_count": 400, "backlog_bytes_max": 64 << 20}
PAUSE_SECONDS_MAX = 3
SAMPLE_COUNT = 150


@dataclass
class Region:
    name: str
    replicas: list[dict]
    cache: dict | None = None
    bucket: Bucket | None = None

    def nodes(self) -> list[dict]:
        return [*self.replicas, *filter(None, [self.cache])]


class Deployment:
    def __init__(self, actor: Actor) -> None:
        self.actor, self.rig = actor, (rig := actor.rig)
        self.regions = [
            Region("the first region", rig.replicas[:2], rig.caches[0], rig.bucket),
            Region("the second region", rig.replicas[2:4], rig.caches[1], Bucket(rig.tmp / "second.toml")),
            Region("the third region", rig.replicas[4:]),
        ]
        self.lands: list[list] = []
        self.drafts: list[tuple[str, str, bytes]] = []
        self.large_files: dict[str, bytes] = {}

    def add_the_second_store(self, bucket: Bucket) -> None:
        self.actor.describe(
            (r'name = "replica-[12]"', r"\g<0>\npreferred_leader = true"),
            (r'(name = "cache-2"\n)region = .*', r'\1region = "region-2"\nfills_from = "region-2"'),
            (r"\Z", "\n" + bucket.settings.read_text().replace("[store.", "[second_store.")),
        )
        with self.rig.killed(self.rig.ranked()[0]):
            note_fault(self.actor, "kill_the_leader_that_copies")

    def status_says(self, words: str, seconds: int = 90) -> bool:
        deadline = now() + seconds
        while words.encode() not in self.rig.cluster.cli("cluster", "status", "--dir", self.rig.cluster.dir, code=None)[1]:
            if now() > deadline:
                return False
            time.sleep(0.5)
        return True

    def await_two_copies(self, promise: str, when: str) -> None:
        has_both = self.status_says("Every content is in both")
        self.actor.observe(promise, f"whether `cluster status` reported two copies {when}", has_both)
        # The next steps take a store away, and would report contents as lost that are only late.
        need(has_both or self.status_says("Every content is in both", 300), f"no second copy came {when}")

    @contextlib.contextmanager
    def saving_drafts(self) -> Iterator[None]:
        actor, stop = self.actor, threading.Event()

        def keep_saving() -> None:
            while not stop.wait(0.1):
                id, text = actor.mark(), actor.rng.randbytes(500).hex()
                body = {"base": 0, "message": id, "changes": [{"path": id, "text": text}]}
                event, saved = actor.ask(f"/v1/draft/{id}", body, actor.rng.choice(self.rig.replicas), method="PUT", timeout=2)
                if event["answer"] == "ok":
                    self.drafts.append((id, saved["version"], text.encode()))

        (saver := threading.Thread(target=keep_saving)).start()
        try:
            yield
        finally:
            stop.set()
            saver.join()

    @contextlib.contextmanager
    def lost(self, region: Region, is_silent: bool) -> Iterator[dict]:
        """Yields a cache of another region."""
        with contextlib.ExitStack() as outage:
            outage.enter_context((self.rig.paused if is_silent else self.rig.killed)(*region.nodes()))
            if region.bucket:
                outage.enter_context(region.bucket.paused())
            note_fault(self.actor, "lose_a_region")
            yield next(cache for cache in self.rig.caches if cache is not region.cache)
        self.actor.observe("P34 P218", "whether every node was ready 60 s after a region returned", self.rig.settle())

    def unreadable(self, cache: dict, is_sample: bool = True) -> list[str]:
        """The first few acknowledged contents that an emptied cache gets wrong, or cannot deliver within a minute."""
        lands = [(f"{seq}/{id}", id.encode()) for seq, id, _ in self.lands]
        drafts = [(f"{version}/{id}", text) for id, version, text in self.drafts]
        wanted = dict(self.large_files)
        for files in lands, drafts:
            wanted.update(files[-SAMPLE_COUNT:] + self.actor.rng.choices(files, k=SAMPLE_COUNT) if is_sample else files)
        with self.rig.killed(cache):
            self.rig.wipe(cache)
        need(self.rig.settle([cache]), "an emptied cache did not return")
        left, deadline = list(wanted), now() + 60 + len(wanted) / 50

        def is_right(place: str) -> bool:
            return now() < deadline and self.actor.ask(f"/v1/file/{place}", node=cache)[1] == wanted[place]

        while left and now() < deadline:
            left = [place for place, is_read in zip(left, each(is_right, left), strict=True) if not is_read]
        return left[:5]

    def work_without(self, region: Region, is_silent: bool) -> None:
        actor, rig, details = self.actor, self.rig, f"{region.name}, {'silent' if is_silent else 'dead'}"
        survivors = [node for node in rig.replicas if node not in region.replicas]
        files = land_fresh_files(actor)
        with landing(actor, survivors) as timed:
            more_lands(timed)
            began, draft = now(), self.drafts[-1][0]
            with self.lost(region, is_silent) as cache:
                check_out(actor, files, "P107 P215 P235", "a checkout while a region is lost", details)
                more_lands(timed)
                times = sorted([began, *(time for _, _, time in timed if time > began)])
                pause = max(later - earlier for earlier, later in itertools.pairwise(times))
                actor.observe("P215", "whether lands paused for under 3 s", pause < PAUSE_SECONDS_MAX, True, (details, pause))
                body = {"retry_id": actor.mark()}
                answer = actor.call(f"/v1/draft/{draft}/submit", body, cache)[0]
                actor.observe("P214", "the answer to a submit of the last draft before a region's loss", answer, "ok", details)
                gone = self.unreadable(cache)
                actor.observe("P214 P215", "the contents that cannot be read while a region is lost", gone, [], details)
                with rig.killed(actor.rng.choice(survivors), how=signal.SIGTERM):
                    note_fault(actor, "restart_a_survivor")
                actor.observe("P218", "whether lands went on after a survivor's restart", self.lands_go_on(timed), True, details)
        self.lands += timed

    def lands_go_on(self, acknowledged: list) -> bool:
        goal, deadline = len(acknowledged) + 20, now() + 30
        while len(acknowledged) < goal and now() < deadline:
            time.sleep(0.1)
        return len(acknowledged) >= goal

    def outlast_the_backlog(self, region: Region) -> None:
        """More contents land during the outage than the replicas can keep."""
        actor = self.actor
        with self.lost(region, is_silent=False):
            for _ in range(LIMITS["backlog_bytes_max"] * 3 // 2 >> 21):
                path, data = actor.mark(), actor.rng.randbytes(1 << 21)
                self.large_files[f"{actor.put({path: data})}/{actor.folder}/{path}"] = data
            actor.observe("P218", "whether `cluster status` reported single copies", self.status_says("may be in only one"))
        self.await_two_copies("P218", "after a long outage")

    def lose_for_good(self, region: Region, lost_bucket: Bucket) -> None:
        """The region returns with empty disks and a new, empty bucket."""
        self.actor.put({f"{self.actor.mark()}/f": "" for _ in range(1100)})
        kept_max = LIMITS["backlog_bytes_max"] // 16
        until(lambda: metric(self.actor, self.rig.ranked()[0], "trunkline_retained_bytes") < kept_max, "dropped copies", 120)
        lost_bucket.refuse(lost_bucket.ports, (404, "NoSuchBucket"))
        with self.lost(region, is_silent=False) as cache:
            self.actor.observe("P214 P218", "the contents that a returned store lacks", self.unreadable(cache), [])
            for node in region.nodes():
                self.rig.wipe(node)
        region.bucket = Bucket(self.rig.tmp / "third.toml")
        self.actor.describe(*zip(lost_bucket.urls, region.bucket.urls, strict=True))
        self.await_two_copies("P216", "after a store was replaced")


def regions_are_lost(actor: Actor) -> None:
    rig, deployment = actor.rig, Deployment(actor)
    first, second, third = deployment.regions
    assert second.bucket
    actor.env["TRUNKLINE_URL"] = f"{rig.caches[0]['url']},fallback={rig.caches[1]['url']}"
    with landing(actor, rig.replicas) as deployment.lands, deployment.saving_drafts():
        time.sleep(10)
        deployment.add_the_second_store(second.bucket)
        deployment.await_two_copies("P216", "after a store was added")
        outages = [(first, False), (first, True), (second, False), (second, True), (third, False)]
        for region, is_silent in actor.rng.sample(outages, len(outages)):
            deployment.work_without(region, is_silent)
        deployment.outlast_the_backlog(first)
        deployment.lose_for_good(second, second.bucket)
    time.sleep(LIMITS["stored_keep_s"] * 3)
    with deployment.lost(first, is_silent=False) as cache:
        actor.observe("P216", "the contents that a new store lacks", deployment.unreadable(cache, is_sample=False), [])
        # `verify` also lists the replicas that it could not check.
        damage = [
            line for line in actor.attempt("verify")[1]["damage"] if not any(node["url"] in line for node in first.replicas)
        ]
        actor.observe("P58 P215 P216", "the damage that `verify` finds with only the new store", damage[:3], [])
    read_ledger(actor, "P215", deployment.lands)
    actor.observe("P58 P215", "the exit code of `verify` after regions were lost", actor.attempt("verify")[0], 0)


WITH_A_WORKLOAD = [regions_are_lost]
