"""The faults that come from running a cluster for years: full disks, changes of membership, a flood, an upgrade, and the outages of buckets."""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from backups import Archivist
from harness import free_ports, run, until
from record import now
from rig import BESIDE_LOCK, Faults
from working_copies import Amender

DISK_SIZE = "6g"
STORE_OF = {  # The faults that need one kind of blob store.
    "hide_store": "folder",
    "damage_store": "folder",
    "kill_garage_node": "garage",
    "pause_garage": "garage",
    "forget_newest_puts": "bucket",
    "slow_down_bucket": "bucket",
    "lose_an_endpoint": "bucket",
}


class Operations(Faults):
    OF_REPLICAS = (
        *Faults.OF_REPLICAS,
        "fill_minority",
        "fill_all",
        "fill_beside_a_dead_one",
        "add_and_remove",
        "remove_and_add",
        "flood",
    )
    BESIDE = (
        *Faults.BESIDE,
        "fill_cache",
        "fill_gateway",
        "kill_garage_node",
        "pause_garage",
        "forget_newest_puts",
        "slow_down_bucket",
        "lose_an_endpoint",
    )

    def is_possible(self, name):
        if STORE_OF.get(name, self.rig.store) != self.rig.store:
            return False
        return super().is_possible(name) and (self.rig.can_cut or "fill" not in name)

    def give_own_disk(self, node):
        """Moves a stopped node's data to a file system of its own, which can be filled."""
        data = Path(node["data_dir"])
        (disk := data.with_name("disk")).mkdir()
        run("mount", "-t", "tmpfs", "-o", f"size={DISK_SIZE},mode=700", "disk", disk)
        shutil.move(data, disk / "data")
        data.symlink_to(disk / "data")
        node.update(data_dir=str(disk / "data"), disk=disk)

    def give_own_disks(self, nodes):
        for node in (it for it in nodes if "disk" not in it):
            with self.rig.killed(node, how=signal.SIGTERM):
                self.give_own_disk(node)
            self.rig.settle([node])

    @contextlib.contextmanager
    def filled(self, *nodes):
        self.give_own_disks(nodes)
        for disk in (it["disk"] for it in nodes):
            until(
                lambda: run("mount", "-o", f"remount,size={shutil.disk_usage(disk).used + (8 << 20)}", disk, code=None)[0] == 0,
                "a smaller disk",
            )
            run("sh", "-c", 'cat /dev/zero >"$0"', disk / "filler", code=None)
        yield
        for disk in (it["disk"] for it in nodes):
            (disk / "filler").unlink(missing_ok=True)
            run("mount", "-o", f"remount,size={DISK_SIZE}", disk)

    def fill_minority(self):
        with self.filled(*(nodes := self.rig.ranked()[: self.minority])):
            self.hold("P35", 7)
        return nodes

    def fill_all(self):
        """The restart afterwards makes the replicas read what they wrote while their disks were full."""
        with self.filled(*self.rig.replicas):
            self.hold(seconds=5)
        self.rig.record.note(
            "fact", promise="P34 P47", ok=self.rig.settle(self.rig.replicas), t0=now(), what="60 s after the disks had room"
        )
        self.hold(seconds=1)
        with self.rig.killed(*self.rig.replicas, how=signal.SIGTERM):
            return self.rig.nodes

    def fill_beside_a_dead_one(self):
        """No process restarts, so lands must go on once the disk has room."""
        full, *dead = self.rng.sample(self.rig.replicas, self.minority + 1)
        self.give_own_disks([full])
        with self.rig.killed(*dead):
            with self.filled(full):
                self.hold(seconds=2)
            self.hold("P35 P47", 15)
        return self.rig.nodes

    def fill_cache(self):
        return self.fill_until_ready(self.rng.choice(self.rig.caches), "P34")

    def fill_gateway(self):
        return self.fill_until_ready(self.rng.choice(self.rig.gateways), "P90")

    def fill_until_ready(self, node, promise):
        self.outage([node], self.filled)
        t0, is_ready = now(), self.rig.settle([node])
        self.rig.record.note(
            "wait",
            promise=promise,
            ok=is_ready,
            t0=t0,
            t1=now(),
            what=f"{node['name']} is not ready 60 s after its disk had room",
        )
        return [node]

    def change(self, *args):
        """Runs `trunkline cluster ARGS`, and restarts the nodes that it says to restart."""
        got = self.client.cli_until_done("cluster", *args, "--dir", self.rig.cluster.dir)
        self.client.compare("P50", got is not None, True, f"whether `cluster {args[0]}` succeeded")
        steps = got["steps_left"] if got else []
        for node in self.rig.caches + self.rig.gateways:
            if any(step.endswith(f"/{node['name']} and restart it.") for step in steps):
                with self.rig.killed(node, how=signal.SIGTERM):
                    pass
        return got

    def join(self, node):
        peer_port, port = node["ports"]
        if not self.change("add-replica", node["name"], "--host", "127.0.0.1", "--port", port, "--peer-port", peer_port):
            return False
        self.rig.start(node)
        self.client.compare("P50", self.rig.settle([node]), True, f"whether {node['name']} was ready 60 s after it was added")
        return True

    def leave(self, node):
        if not self.change("remove-replica", node["name"]):
            return False
        self.hold("P50", 5)
        self.rig.kill(node, how=signal.SIGTERM)
        self.rig.wipe(node)
        return True

    def add_and_remove(self):
        """The leader dies while the cluster has one replica more."""
        folder, port = self.rig.cluster.dir / "replica-extra", free_ports()
        extra = {
            "name": folder.name,
            "url": f"http://127.0.0.1:{port}",
            "ports": [str(port + 1), str(port)],
            "group": 61100,
            "command": [*self.rig.replicas[0]["command"][:-1], str(folder / "node.toml")],
            "data_dir": str(folder / "data"),
            "log": self.rig.tmp / "extra.log",
        }
        with BESIDE_LOCK:
            if self.join(extra):
                with self.rig.killed(self.rig.ranked()[0]):
                    self.hold("P50", 5)
                self.rig.settle(self.rig.replicas)
                self.leave(extra)
        return self.rig.nodes

    def remove_and_add(self):
        node = self.rig.ranked()[self.rng.choice([0, -1])]
        with BESIDE_LOCK:
            if self.leave(node):
                self.join(node)
        return self.rig.nodes

    def flood(self):
        """One token floods every replica, while another sends small lands."""
        env = os.environ | {"TRUNKLINE_TOKEN": self.rig.tokens["flooder"]}
        with BESIDE_LOCK:
            floods = [
                subprocess.Popen([sys.executable, "-B", Path(__file__).with_name("flood.py"), node["url"]], env=env)
                for node in self.rig.replicas
            ]
            self.hold(seconds=1)
            self.hold("P127 P129", 6, bystander=self.client.name)
            for process in floods:
                process.kill()
                process.wait()
        return self.rig.replicas

    def garage_pids(self):
        return [int(it.read_text()) for it in self.rig.garage.glob("node-*/pid")]

    def kill_garage_node(self):
        os.kill(self.rng.choice(self.garage_pids()), signal.SIGKILL)
        self.hold("P40", 5)
        self.rig.start_garage()
        return []

    def pause_garage(self):
        with BESIDE_LOCK, self.rig.store_present:
            for how in (signal.SIGSTOP, signal.SIGCONT):
                for pid in self.garage_pids():
                    os.kill(pid, how)
                if how == signal.SIGSTOP:
                    self.hold("P40", 5)
        return self.rig.nodes

    def forget_newest_puts(self):
        """The audit shows whether a content was lost. The caches restart empty, so that they cannot hide that."""
        self.rig.record.note("forgotten", count=self.rig.bucket.forget(self.rng.uniform(1, 5)), t0=now())
        return self.empty_caches()

    def refuse_in_the_bucket(self, ports, refusal):
        with BESIDE_LOCK, self.rig.store_present:
            self.rig.bucket.refuse(ports, refusal)
            self.hold("P40 P137", 5)
            self.rig.bucket.refuse(ports, None)
        return self.rig.nodes

    def slow_down_bucket(self):
        return self.refuse_in_the_bucket(self.rig.bucket.ports, (503, "SlowDown"))

    def lose_an_endpoint(self):
        return self.refuse_in_the_bucket([self.rng.choice(self.rig.bucket.ports)], (404, "NoSuchBucket"))

    def upgrade(self):
        """Replaces the old program on one machine at a time, in the documented order, while the clients go on and leaders die.
        The old program first makes a working copy with unlanded work, a backup and a clone."""
        rig, keeper, archivist = self.rig, Amender(self.rig, "keeper", machine=1), Archivist(self.rig, "keeper")
        rig.stop.wait(15)
        keeper.folders, keeper.written = keeper.own_folders(), {}
        committed = keeper.begin() and keeper.commit()
        edited, before = keeper.write_lines(), keeper.run("status")
        until(lambda: archivist.cli("backup", rig.tmp / "backup-old")[0]["code"] == 0, "a backup by the old program", 60)
        self.client.read_old_clones()
        for node in [*rig.in_upgrade_order(self.rng), "the clients"]:
            t0 = now()
            if node == "the clients":
                rig.record.note("servers upgraded", t0=t0)
                rig.use_program(rig.new_program)
            else:
                with rig.killed(node, how=signal.SIGTERM):
                    node["command"][0] = rig.new_program
                self.client.compare(
                    "P51", rig.settle(), True, f"whether all nodes were ready 60 s after the upgrade of {node['name']}"
                )
            self.hold("P51", 3)
            rig.record.note("fault", name="upgrade", nodes=[it["name"] for it in rig.nodes], is_beside=False, t0=t0, t1=now())
            if self.rng.random() < 0.4:
                self.inject("kill_leader")
        self.inject("kill_node_caches")
        self.client.compare("P51", self.has_risen(), True, "whether the feature level rose within 60 s")
        after = keeper.run("status")
        shown = [it and [it["base"], it["commits"], it["changes"]] for it in (after, before)]
        keeper.compare("P51 P105", *shown, "the status of the old program's working copy")
        if after and keeper.run("commit", "-m", edited["message"]):
            keeper.compare("P51 P105", keeper.land_stack([committed, edited], after["base"]), True, "whether its work landed")

    def has_risen(self):
        for _ in range(120):
            nodes = (self.client.cli_until_done("cluster", "status", "--dir", self.rig.cluster.dir) or {}).get("nodes", [])
            levels = [(it["feature_level"], it["supported_feature_level"]) for it in nodes if it.get("feature_level")]
            if len(levels) >= len(self.rig.replicas) and all(level == supported for level, supported in levels):
                return True
            time.sleep(0.5)
        return False
