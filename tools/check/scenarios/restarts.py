"""Scenarios in which a replica is stopped cleanly beside a dead one, and starts again on its own disk or on an older copy."""

import signal
import time

from harness import need
from record import now
from scenarios.servers import copy_disk, landing, more_lands, note_fault, read_ledger, use_older_disk


def clean_restart_beside_a_dead_one(it):
    rig = it.rig
    with landing(it, rig.replicas) as acknowledged:
        for role, place in ("follower", 1), ("leader", 0):
            need(rig.settle(rig.replicas), "the replicas did not settle")
            *living, dead = rig.ranked()
            with rig.killed(dead):
                more_lands(acknowledged)
                with rig.killed(living[place], how=signal.SIGTERM):
                    note_fault(it, "clean_restart_beside_a_dead_one")
                count, deadline = len(acknowledged), now() + 10
                while not (went_on := len(acknowledged) >= count + 20) and now() < deadline:
                    time.sleep(0.1)
                it.observe(
                    "P35 P390",
                    "whether lands went on within 10 s after a clean restart beside a dead replica",
                    went_on,
                    True,
                    role,
                )
        more_lands(acknowledged)
    read_ledger(it, "P35", acknowledged)


def older_clean_disk_beside_a_dead_one(it):
    """One replica lags, so the newest lands are on the other two. One of those dies. The other starts on a copy from a
    clean stop, which it made before or after the first began to lag."""
    rig = it.rig
    with landing(it, rig.replicas) as acknowledged:
        for is_cut, is_copied_first, how in (
            (rig.can_cut, True, signal.SIGKILL),
            (False, True, signal.SIGTERM),
            (rig.can_cut, False, signal.SIGTERM),
        ):
            more_lands(acknowledged)
            need(rig.settle(rig.replicas), "the replicas did not settle")
            holder, forgetful, lagging = rig.ranked()
            if is_copied_first:
                copy_disk(it, forgetful)
                need(rig.settle(rig.replicas), "the replicas did not settle")
            with rig.cut([lagging], rig.replicas) if is_cut else rig.killed(lagging, how=signal.SIGTERM):
                if not is_copied_first:
                    copy_disk(it, forgetful)
                time.sleep(4)
                rig.kill(holder)
                rig.kill(forgetful, how=how)
                use_older_disk(forgetful)
            rig.start(forgetful)
            time.sleep(8)
            rig.start(holder)
            note_fault(it, "older_clean_disk_beside_a_dead_one")
    read_ledger(it, "P43", acknowledged)


ALONE = [clean_restart_beside_a_dead_one, older_clean_disk_beside_a_dead_one]
