"""Pairs each rule of the queue with its promises, and with the ways to spoil a record so that the rule must break."""

from collections.abc import Iterator

from features import queue_rules as rules
from features.policies import differences
from features.queue_rules import QueueRun


def queued_lands(run: QueueRun) -> Iterator[str]:
    """The top drafts that needed a candidate, and changed a file that has owners."""
    for stack, policies in run.stacks():
        if policies.has_queue(run.paths(top := stack[-1])) and run.events(top, "candidate"):
            yield top


def first(events: list[dict], **fields: object) -> dict:
    return next(event for event in events if all(event.get(key) == value for key, value in fields.items()))


def set_all(run: QueueRun, kind: str, **fields: object) -> None:
    for event in run.events(next(queued_lands(run)), kind):
        event.update(fields)


def change_an_input(run: QueueRun) -> None:
    for id in (stack[-1] for stack, _ in run.stacks() if "lib/f0" not in run.paths(*stack)):
        for result in run.events(id, "checked"):
            run.event["tested"].get(result.get("link"), {})["lib/f0"] = "planted"


def drop_the_candidates_results(run: QueueRun) -> None:
    for draft in run.drafts.values():
        draft["events"] = [event for event in draft["events"] if not event.get("at", "").startswith("c")]


def revoke(run: QueueRun, *names: str) -> None:
    run.event["revocations"] += [{"name": name, "events_before": len(run.feed), "head_after": 0} for name in names]


def unlist_merged_files(run: QueueRun) -> None:
    run.texts.update({id: text.replace("merge = ", "unlisted = ") for id, text in run.texts.items()})


def lose_a_merged_line(run: QueueRun) -> None:
    """The land holds the file as its author saved it, without what the trunk gained since."""
    for id, seq in run.landed.items():
        saved = {path: text for path, text in run.save_of(run.newest(id)["version"])["files"].items() if text}
        if differences(saved, run.trunk_at(seq), list(saved)):
            return run.trunk_at(seq).update(saved)
    raise StopIteration


def save_as_a_stranger(run: QueueRun) -> None:
    queued = first(run.feed, kind="queued")
    run.feed.insert(queued["event"], queued | {"kind": "saved", "by": "planted"})


def entry_in_test(run: QueueRun) -> dict:
    return first([entry for listing in run.event["listings"] for entry in listing["entries"]], state="testing")


def candidate_that_was_read(run: QueueRun) -> dict:
    return next(event for event in run.candidates if event["candidate"] in run.trees and len(event["versions"]) > 1)


def keep_a_deleted_file(run: QueueRun) -> None:
    tree, path = next(
        (run.trees[event["candidate"]], path)
        for event in run.candidates
        if event["candidate"] in run.trees
        for path in run.save_of(event["version"])["files"].keys() - run.trees[event["candidate"]].keys()
    )
    tree[path] = next(iter(run.texts))


RULES = [
    (
        "P241 P242 P245 P317",
        rules.tested_within_its_guard,
        {
            "an input changed after the test": change_an_input,
            "only the draft itself was tested": drop_the_candidates_results,
            "the check failed": lambda run: set_all(run, "checked", passed=False),
            "the author reported the result": lambda run: set_all(run, "checked", by="ada"),
            "the runner's token was revoked": lambda run: revoke(run, "ci"),
        },
    ),
    (
        "P243 P244",
        rules.approved_by_an_owner,
        {
            "the approval was withdrawn": lambda run: set_all(run, "voted", vote="withdraw"),
            "a stranger approved": lambda run: set_all(run, "voted", by="eve"),
            "`merge` does not list a merged file": unlist_merged_files,
            "the approver's token was revoked": lambda run: revoke(run, "olga", "omar"),
        },
    ),
    (
        "P6",
        rules.lands_name_their_co_authors,
        {"a stranger is a co-author": lambda run: run.trunk[-1].update(co_authors=["planted"])},
    ),
    ("P67 P243", rules.not_blocked, {"an owner blocked": lambda run: set_all(run, "voted", vote="block")}),
    (
        "P242",
        rules.only_direct_names_pass_the_queue,
        {"a stranger landed directly": lambda run: [request.update(who="eve") for request in run.requests["land"]]},
    ),
    ("P10 P243", rules.lands_exactly_its_edit, {"a merge lost the trunk's lines": lose_a_merged_line}),
    (
        "P246",
        rules.stacks_land_whole_and_once,
        {"a lower draft did not land": lambda run: run.landed.pop(next(filter(None, map(run.parent, run.landed))))},
    ),
    ("P248", rules.revisions_never_change, {"a read differs": lambda run: run.reads.append(run.reads[0] | {"tree": {}})}),
    (
        "P248",
        rules.candidates_hold_their_versions,
        {
            "a candidate holds a version that it does not name": lambda run: candidate_that_was_read(run)["versions"].pop(0),
            "a candidate has a file that its version deletes": keep_a_deleted_file,
        },
    ),
    ("P250", rules.candidates_in_test_have_a_run, {"no event asks": lambda run: entry_in_test(run).update(candidate="c0")}),
    (
        "P251",
        rules.ejections_have_their_failure,
        {"every check passed": lambda run: first(run.feed, cause="failed") and [event.update(passed=True) for event in run.feed]},
    ),
    ("P253", rules.strangers_save_no_entry, {"a stranger saved": save_as_a_stranger}),
    (
        "P254",
        rules.cancelled_submits_stay_out,
        {"it landed": lambda run: run.landed.update({cancel["name"]: 1 for cancel in run.requests["cancel-submit"]})},
    ),
    ("P255", rules.entries_say_why_they_wait, {"no message": lambda run: entry_in_test(run).update(message="")}),
    ("P71 P253 P257", rules.the_queue_drains, {"an entry stays": lambda run: run.event["left"].append(entry_in_test(run))}),
    ("P73", rules.the_feed_is_whole, {"an event is missing": lambda run: run.feed.pop(1)}),
    ("P62", rules.results_are_kept_once, {"results count twice": lambda run: run.feed.extend(list(run.feed))}),
]
