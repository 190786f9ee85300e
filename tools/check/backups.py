"""The client that takes backups."""

import os
import shutil
import signal
import subprocess
import time

from client import Client
from harness import run


class Archivist(Client):
    """Adds to one backup all the time. A backup is often killed, or is paused while a second one overtakes it."""

    PAUSE, has_backup = 6, False

    def step(self):
        choices = [self.back_up] * 2 + [lambda: self.back_up(kill=1)]
        if self.has_backup:
            choices += [self.overlap, self.kill_after_the_index] * 2
        self.rng.choice(choices)()

    def back_up(self, **options):
        # Between the upgrade of the replicas and its own, an old job may be refused, but only with that advice.
        is_old = not self.rig.program.samefile(self.rig.new_program)
        may_be_refused = is_old and "codes" not in options
        codes = {"codes": (0, 1)} if may_be_refused else {}
        event, got = self.cli("backup", self.rig.tmp / "backup", **options, **codes)
        if may_be_refused and event["code"] == 1:
            advice = "upgrade trunkline on the machine that runs `backup`"
            self.compare("P51", advice in event["said"], True, f"whether a refusal says to upgrade: {event['said']}")
        if event["code"] == 0:
            self.note("backup", **event, saw=got["seq"])
            self.has_backup = True
        elif self.has_backup and "codes" not in options:
            self.verify("P54")
        elif event["code"] == 1 and not self.has_backup:  # That is a violation. The run needs a backup all the same.
            shutil.rmtree(self.rig.tmp / "backup", ignore_errors=True)
        return event["code"] == 0

    def verify(self, promise):
        event, got = self.cli("verify", "--backup", self.rig.tmp / "backup", codes=(0, 1))
        self.note("verified", **event, promise=promise, seq=got.get("seq"), damage=got.get("damage"))

    def start(self):
        return subprocess.Popen(
            [self.rig.program, "backup", self.rig.tmp / "backup"],
            env=self.env,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )

    def overlap(self):
        """Refusing either backup is fine. Afterwards the folder must hold what any backup has reported."""
        slow = self.start()
        time.sleep(self.rng.uniform(0.05, 0.4))
        slow.send_signal(signal.SIGSTOP)
        time.sleep(1)
        self.back_up(codes=(0, 1))
        slow.send_signal(signal.SIGCONT)
        slow.wait()
        self.verify("P53")

    def kill_after_the_index(self):
        """Kills a backup just after it has first replaced its index, and keeps the result for the audit to restore."""

        def indexes():
            return os.stat(self.rig.tmp / "backup/backup.json").st_mtime_ns, set(self.rig.tmp.glob("backup/index/*"))

        before, process = indexes(), self.start()
        while process.poll() is None and indexes() == before:
            time.sleep(0.0005)
        process.kill()
        if process.wait() == -signal.SIGKILL:
            self.keep_copy("killed")
        self.verify("P54")

    def keep_copy(self, name):
        """Hard links are enough, because a backup never writes into a file that it has."""
        shutil.rmtree(copy := self.rig.tmp / f"backup-{name}", ignore_errors=True)
        run("cp", "-al", self.rig.tmp / "backup", copy)
