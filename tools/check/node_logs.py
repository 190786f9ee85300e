"""Finds the failures that no client sees, because a node repairs itself: a panic, and data that it gives up for no fault."""

import os
import re
from pathlib import Path

from record import Record, now

# The check appends these lines to a node's log, which orders them among the node's own.
DAMAGED, EMPTIED = "The check has damaged this disk.", "The check has emptied this disk."
DISCARD = re.compile(
    "will be rebuilt from its peers|will be recomputed|starting with an empty one|discarding the database|building it again"
)
CAUSE_FROM_THE_SYSTEM = re.compile("No space left on device|will be recomputed.*its folder was deleted")


def mark(node: dict, line: str) -> None:
    with open(node["log"], "a") as log:
        log.write(f"\n{line}\n")


def needless_discards(text: str) -> list[str]:
    found, is_damaged = [], False
    for line in text.splitlines():
        if line in (DAMAGED, EMPTIED):
            is_damaged = line == DAMAGED
        elif not is_damaged and DISCARD.search(line) and not CAUSE_FROM_THE_SYSTEM.search(line):
            found.append(line)
    return found


def judge_logs(record: Record, folder: Path) -> None:
    """Covers every cluster and node cache that lies directly in the folder."""
    logs = list(folder.glob("extra.log"))
    # A mount fails every read once its cluster has ended.
    for place in (place for place in folder.iterdir() if os.path.isdir(place) and not os.path.ismount(place)):
        logs += [*place.glob("*/node.log"), *place.glob("node/log")]
    for log in logs:
        text = log.read_text(errors="replace")
        for promise, rule, found in (
            ("P37", "the panics in a node's log", re.findall(r"(?s)panicked.{0,300}", text)),
            ("P34 P37", "the data that a node discarded although its disk had no fault", needless_discards(text)),
        ):
            record.note("observed", promise=promise, rule=rule, got=found[:3], wanted=[], details=str(log), t0=now())
