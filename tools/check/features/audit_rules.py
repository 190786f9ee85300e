"""The rules of the audit stream and of revocation by serial number, each with the ways to spoil a record so that it must break.

`stream` is the audit stream after the last fault, and `changes` has some fields of the event of each acknowledged change."""

import json
from collections.abc import Iterator

from client import UNDECIDED
from features.queue_plants import first
from record import content_id

Observations = Iterator[tuple[bool, str]]
# A request about a token that is sent again may make a second event. The other changes happen many times to one hook.
REPEATABLE = ("token_created", "serial_revoked", "hook_paused", "hook_resumed")


def digest(events: list[dict]) -> str:
    return content_id(json.dumps(events, sort_keys=True).encode())


def numbers_have_no_gap(run: dict) -> Observations:
    for number, event in enumerate(run["stream"], 1):
        yield event["event"] == number, f"{event} is at place {number}"


def every_node_has_the_same_stream(run: dict) -> Observations:
    for read in run["stream_reads"]:
        yield read["digest"] == digest(run["stream"][: read["count"]]), str(read)


def each_change_has_its_event(run: dict) -> Observations:
    for change in run["changes"]:
        count, wanted = sum(change.items() <= event.items() for event in run["stream"]), run["changes"].count(change)
        yield count >= wanted if change["kind"] in REPEATABLE else count == wanted, f"{count} events for {change}"


def only_the_revoked_token_ends(run: dict) -> Observations:
    for use in run["token_uses"]:
        if use["answer"] not in UNDECIDED:
            yield use["answer"] == ("unauthenticated" if use["is_revoked"] else "ok"), str(use)


RULES = [
    ("P277", numbers_have_no_gap, {"an event is missing": lambda run: run["stream"].pop(3)}),
    ("P277", every_node_has_the_same_stream, {"an event has changed": lambda run: run["stream"][0].update(time=0)}),
    (
        "P277",
        each_change_has_its_event,
        {
            "a revocation has no event": lambda run: first(run["changes"], kind="serial_revoked").update(serial="planted"),
            "a tag has two events": lambda run: run["stream"].append(first(run["stream"], kind="tag_created")),
        },
    ),
    (
        "P160 P272",
        only_the_revoked_token_ends,
        {
            "a revoked token works": lambda run: first(run["token_uses"], is_revoked=True).update(answer="ok"),
            "its namesake ends too": lambda run: first(run["token_uses"], is_revoked=False).update(answer="unauthenticated"),
        },
    ),
]
