"""Applies the rules of a feature to the record of its workload, and proves that each rule can break."""

import copy
from collections.abc import Iterator
from typing import Any

from features import audit_rules, hook_rules, purge_rules, queue_plants, release_plants
from features.queue_rules import QueueRun
from features.release_rules import ReleaseRun

FEATURES: dict[str, tuple[Any, Any]] = {
    "queue": (QueueRun, queue_plants.RULES),
    "releases": (ReleaseRun, release_plants.RULES),
    "purges": (dict, purge_rules.RULES),
    "hooks": (dict, hook_rules.RULES),
    "audit": (dict, audit_rules.RULES),
}


def verdicts(event: dict) -> Iterator[tuple[str, bool, str]]:
    """Yields the promises of each observation, whether they held, and what was observed."""
    read, rules = FEATURES[event["feature"]]
    run = read(event)
    for promises, rule, _ in rules:
        for has_held, observed in rule(run):
            yield promises, bool(has_held), f"{rule.__name__}: {observed}"


def planted(event: dict) -> Iterator[tuple[str, str, str]]:
    """Yields the verdict, the promises and the description of each planted violation."""
    read, rules = FEATURES[event["feature"]]
    for promises, rule, plants in rules:
        before = {observed for has_held, observed in rule(read(event)) if not has_held}
        for description, spoil in plants.items():
            try:
                spoil(run := read(copy.deepcopy(event)))
            except StopIteration:
                verdict = "no event to spoil:"
            else:
                verdict = "found" if {observed for has_held, observed in rule(run) if not has_held} - before else "MISSED"
            yield verdict, promises, f"{rule.__name__}: {description}"
