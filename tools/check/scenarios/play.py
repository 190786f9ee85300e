"""Plays the scenarios. Some share a cluster whose nodes fail at random. Each of the others gets a cluster, and brings its own faults."""

import functools
import itertools
import multiprocessing
import shutil
import threading
import traceback

from harness import each, run
from node_logs import judge_logs
from operations import Operations
from record import now
from rig import GARAGE_SCRIPT, Rig
from scenarios import (
    access,
    cache_files,
    copied_trees,
    copies,
    defaults,
    feed_load,
    fine_print,
    gateways,
    git,
    large_submits,
    long_history,
    losses,
    lying_peer,
    mounts,
    next_jobs,
    node_cache,
    ordinary_use,
    overload,
    peers,
    purge_buckets,
    purge_load,
    purge_steps,
    queue_load,
    queue_steps,
    regions,
    release_load,
    release_steps,
    restarts,
    reviews,
    rival_operators,
    servers,
    sign_in,
    slow_nodes,
    snapshots,
    stores,
    upgrades,
    views,
)
from scenarios.actor import Actor, ScenarioRecord
from scenarios.workload import Silent

MODULES = (
    servers,
    losses,
    rival_operators,
    restarts,
    large_submits,
    upgrades,
    stores,
    copies,
    ordinary_use,
    mounts,
    node_cache,
    cache_files,
    next_jobs,
    slow_nodes,
    reviews,
    defaults,
    access,
    views,
    git,
    gateways,
    overload,
    queue_load,
    release_load,
    regions,
    copied_trees,
    queue_steps,
    release_steps,
    snapshots,
    feed_load,
    fine_print,
    long_history,
    peers,
    lying_peer,
    purge_buckets,
    purge_load,
    purge_steps,
    sign_in,
)
UNDER_FAULTS = [scenario for module in MODULES for scenario in getattr(module, "UNDER_FAULTS", [])]
ALONE = [scenario for module in MODULES for scenario in getattr(module, "ALONE", [])]
WITH_A_WORKLOAD = [scenario for module in MODULES for scenario in getattr(module, "WITH_A_WORKLOAD", [])]
# The other scenarios that are alone get three.
REPLICAS = {servers.first_replica_on_an_older_disk: 1, **losses.REPLICAS, **rival_operators.REPLICAS}
ON_A_BUCKET = (
    *stores.ON_A_BUCKET,
    purge_buckets.a_bucket_resists_a_purge,
    purge_load.purges_on_a_bucket,
    regions.regions_are_lost,
)
NEEDS_GARAGE = (purge_buckets.garage_loses_a_node_during_a_purge,)
MAY_USE_GARAGE = (*NEEDS_GARAGE, *queue_load.WITH_A_WORKLOAD, *release_load.WITH_A_WORKLOAD, *feed_load.WITH_A_WORKLOAD)
FAULTS = (
    ["kill_leader", "stop_leader", "kill_minority", "pause_leader", "kill_majority", "empty_disk", "roll_back", "cut_leader"],
    ["kill_cache", "pause_cache", "empty_caches", "kill_gateway", "cut_cache"],
)
SECONDS = 100  # The scenarios under faults start new rounds for this long.


class Stage:
    def __init__(self, tmp, replicas, can_cut, older_program, names=None, has_garage=False):
        self.tmp, self.replicas, self.can_cut, self.older_program = tmp, replicas, can_cut, older_program
        self.has_garage = has_garage
        self.record = ScenarioRecord(tmp / "record.jsonl")
        self.is_chosen = lambda scenario: not names or scenario.__name__ in names

    def guarded(self, name, work):
        """A scenario that could not finish must not pass for a promise that held."""
        try:
            work()
        except Exception:  # noqa: BLE001
            self.record.note("mistake", what=f"In the scenario {name}: {traceback.format_exc()}")

    def store_of(self, scenario):
        return "bucket" if scenario in ON_A_BUCKET else "garage" if self.has_garage and scenario in MAY_USE_GARAGE else "folder"

    def on_a_cluster(self, name, replicas, work, **options):
        def play():
            (tmp := self.tmp / name).mkdir()
            rig = Rig(tmp, self.record, replicas, self.can_cut, **options)
            rig.older_program = self.older_program
            try:
                work(rig)
            finally:
                for process in rig.processes.values():
                    process.kill()
                if rig.store == "garage":
                    run(GARAGE_SCRIPT, "down", rig.garage)
                for machine in tmp.glob("machine-*"):
                    rig.cluster.cli("daemon", "stop", "--cache-dir", machine, code=None)
                judge_logs(self.record, tmp)
                for log in tmp.glob("cluster/*/node.log"):
                    shutil.copy(log, self.tmp / f"{name}-{log.parent.name}.log")
                run("rm", "-rf", "--one-file-system", tmp, code=None)

        self.guarded(name, play)

    def under_faults(self, rig):
        faults = [Operations(rig, Silent(rig, f"prober{n}"), names) for n, names in enumerate(FAULTS)]
        threads = [threading.Thread(target=self.guarded, args=("faults", it.play)) for it in faults]
        for thread in threads:
            thread.start()

        def play(scenario, n=0):
            if self.is_chosen(scenario):
                actor = Actor(rig, f"{scenario.__name__}{n}")
                self.guarded(actor.name, lambda: scenario(actor))
                actor.attempt("daemon", "stop")
                shutil.rmtree(actor.env["TRUNKLINE_CACHE_DIR"], ignore_errors=True)

        play(git.import_and_export)
        deadline, rounds = now() + SECONDS, itertools.count()
        while now() < deadline and any(map(self.is_chosen, UNDER_FAULTS)):
            each(functools.partial(play, n=next(rounds)), UNDER_FAULTS, 5)
        rig.stop.set()
        for thread in threads:
            thread.join()

    def alone(self, scenario):
        if scenario in upgrades.ALONE and not self.older_program or scenario in NEEDS_GARAGE and not self.has_garage:
            return
        first_program = self.older_program if scenario in upgrades.BEGIN_OLDER else None
        self.on_a_cluster(
            f"s{ALONE.index(scenario)}",
            REPLICAS.get(scenario, 3),
            lambda rig: scenario(Actor(rig, scenario.__name__)),
            old_program=first_program,
            store=self.store_of(scenario),
            limits={"stored_keep_s": stores.KEEP_SECONDS if scenario in stores.ON_A_BUCKET else 0},
        )

    def with_a_workload(self, scenario):
        has_regions = scenario is regions.regions_are_lost
        self.on_a_cluster(
            f"w{WITH_A_WORKLOAD.index(scenario)}",
            5 if has_regions else self.replicas,
            lambda rig: scenario(Actor(rig, scenario.__name__)),
            store=self.store_of(scenario),
            limits=regions.LIMITS if has_regions else {"stored_keep_s": 10, "log_keep_count": 400},
        )

    def start(self, cluster_count):
        """Returns the processes that play the scenarios."""
        chosen = list(filter(self.is_chosen, ALONE))
        # The last scenarios take longest, so they start first. Each process ends at the first None that it takes.
        places = multiprocessing.SimpleQueue()
        for place in [*reversed(range(len(chosen))), *[None] * cluster_count]:
            places.put(place)
        jobs = [lambda: [self.alone(chosen[place]) for place in iter(places.get, None)]] * cluster_count
        jobs += [functools.partial(self.with_a_workload, scenario) for scenario in filter(self.is_chosen, WITH_A_WORKLOAD)]
        processes = [
            multiprocessing.Process(target=it)
            for it in (lambda: self.on_a_cluster("shared", self.replicas, self.under_faults, limits={}), *jobs)
        ]
        for process in processes:
            process.start()
        return processes
