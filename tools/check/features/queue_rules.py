"""Judges the record of the queue's workload by docs/reference/queue.md."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from functools import reduce

from features.policies import Findings, Policies, Run, Tree, changed, differences

Lines = dict[str, frozenset[str]]
ENDS_OF_AN_ENTRY = ("dequeued", "submit_cancelled", "landed")


class QueueRun(Run):
    def __init__(self, event: dict) -> None:
        super().__init__(event)
        self.feed = event["feed"]
        self.trees: dict[str, Tree] = {read["revision"]: read["tree"] for read in self.reads}
        self.landed = {id: draft["seq"] for id, draft in self.drafts.items() if draft["state"] == "landed"}
        self.candidates = [event for event in self.feed if event["kind"] == "candidate"]

    def newest(self, id: str) -> dict:
        return self.drafts[id]["versions"][-1]

    def parent(self, id: str) -> str | None:
        return (version := self.newest(id)["parent"]) and self.versions[version]["id"]

    def beneath(self, version: str) -> Tree:
        parent = self.versions[version]["parent"]
        return self.trees[parent] if parent else self.trunk_at(self.versions[version]["base"])

    def origin(self, version: str) -> str:
        return self.origin(older) if (older := self.versions[version].get("rebase_of")) else version

    def paths(self, *ids: str) -> set[str]:
        return {change["path"] for id in ids for change in self.trunk[self.landed[id] - 1]["changes"]}

    def lines(self, tree: Tree) -> Lines:
        return {path: frozenset(self.texts[id].splitlines()) for path, id in tree.items()}

    def still_deletes(self, version: str, path: str) -> bool:
        """A rebase drops the deletion of a file that is gone already, so a later file of that name stays."""
        older = self.versions[version].get("rebase_of")
        return not older or path in self.beneath(version) and self.still_deletes(older, path)

    def with_edit(self, lines: Lines, version: str) -> Lines:
        """Adds and removes the lines that the version's author did. Lines are unique, so a clean merge does just that."""
        before = self.beneath(self.origin(version))
        merged, nothing = dict(lines), frozenset[str]()
        for path, id in self.save_of(version)["files"].items():
            old = set(self.texts[before[path]].splitlines()) if path in before else set()
            if id:
                new = set(self.texts[id].splitlines())
                merged[path] = merged.get(path, nothing) - (old - new) | (new - old)
            elif self.still_deletes(version, path):
                merged.pop(path, None)
        return merged

    def stacks(self) -> Iterator[tuple[list[str], Policies]]:
        """The drafts that landed together, lowest first, and the policies just before."""
        stacks: list[list[str]] = []
        for id in sorted(self.landed, key=self.landed.__getitem__):
            parent = self.parent(id)
            if stacks and parent == stacks[-1][-1] and self.landed[id] == self.landed[parent] + 1:
                stacks[-1].append(id)
            else:
                stacks.append([id])
        return ((stack, self.policies_at(self.landed[stack[0]] - 1)) for stack in stacks)

    def is_void(self, event: dict) -> bool:
        """Whether the token behind a vote or a result was certainly revoked before the draft landed."""
        return any(
            revocation["name"] == event["by"]
            and event["event"] <= revocation["events_before"]
            and revocation["head_after"] < self.landed[event["id"]]
            for revocation in self.event["revocations"]
        )

    def passes(self, id: str, check: str) -> list[dict]:
        results = [event for event in self.events(id, "checked") if event["by"] == "ci" and check in self.checks_meant_by(event)]
        last = {event["at"]: event for event in results}
        return [result for result in last.values() if result["passed"] and not self.is_void(result)]

    def holds_at(self, result: dict, head: int) -> bool:
        """Whether the tested tree equals, within the result's guard, its stack alone on that head."""
        stack = [result["version"]]
        while (parent := self.versions[stack[0]]["parent"]) and self.landed.get(self.versions[parent]["id"], head + 1) > head:
            stack.insert(0, parent)
        paths = {path for version in stack for path in self.save_of(version)["files"]}
        defaults = self.policies_at(head).checks(paths)
        default = [path for check in self.checks_meant_by(result) for path in defaults.get(check, [])]
        guard = [*paths, *(result.get("guard") or default)]
        alone = reduce(self.with_edit, stack, self.lines(self.trunk_at(head)))
        return not differences(self.lines(self.event["tested"][result["link"]]), alone, guard)

    def covers(self, approval: dict, path: str, may_merge: bool) -> bool:
        version, seq = approval["version"], self.landed[approval["id"]]
        if may_merge and self.origin(version) == self.origin(self.newest(approval["id"])["version"]):
            return True
        approved = self.beneath(version).get(path), self.trees[version].get(path)
        return approved == (self.trunk_at(seq - 1).get(path), self.trunk_at(seq).get(path))


def tested_within_its_guard(run: QueueRun) -> Findings:
    sent = {request["body"].get("link"): request["body"] for request in run.requests["check"]}
    for stack, policies in run.stacks():
        paths, top = run.paths(*stack), stack[-1]
        for check, default_guard in policies.checks(paths).items() if policies.has_queue(paths) else ():
            untested = {
                result["at"]: differences(
                    run.event["tested"][result["link"]],
                    run.trunk_at(run.landed[top]),
                    [*paths, *(sent[result["link"]].get("guard") or default_guard)],
                )
                for result in run.passes(top, check)
            }
            yield [] in untested.values(), f"land {run.landed[top]} of {stack} differs from each pass of `{check}`: {untested}"


def approved_by_an_owner(run: QueueRun) -> Findings:
    for stack, policies in run.stacks():
        for id in stack:
            approvals = [vote for vote in run.votes(id, "approve") if vote["by"] not in run.authors(id) and not run.is_void(vote)]
            for path in run.paths(id):
                approvers = {vote["by"] for vote in approvals if run.covers(vote, path, policies.may_merge(path))}
                for place in policies.places(path):
                    owners = set(policies.inherited(place, "owners"))
                    yield not owners or owners & approvers, f"{path} of {id} in land {run.landed[id]}: {approvers} for {owners}"


def lands_name_their_co_authors(run: QueueRun) -> Findings:
    for land in run.trunk:
        yield run.names_its_co_authors(land), f"land {land['seq']} has the co-authors {land.get('co_authors')}"


def not_blocked(run: QueueRun) -> Findings:
    for stack, policies in run.stacks():
        for id in stack:
            owners = {owner for path in run.paths(id) for owner in policies.inherited(path, "owners")}
            yield not owners & {vote["by"] for vote in run.votes(id, "block")}, f"{id} landed in spite of a block"


def only_direct_names_pass_the_queue(run: QueueRun) -> Findings:
    sent = {request["body"]["change_id"]: request for request in run.requests["land"]}
    for land in (land for land in run.trunk if run.landed.get(land["change_id"]) != land["seq"]):
        request, before = sent.get(land["change_id"]), land["seq"] - 1
        is_as_sent = request and land["tree"] == changed(run.trunk_at(before), request["files"])
        is_allowed = request and run.policies_at(before).may_land_directly(request["who"], set(request["files"]))
        yield is_as_sent and is_allowed, f"land {land['seq']} came from {request}"


def lands_exactly_its_edit(run: QueueRun) -> Findings:
    for id, seq in run.landed.items():
        wanted = run.with_edit(run.lines(run.trunk_at(seq - 1)), run.newest(id)["version"])
        yield run.lines(run.trunk_at(seq)) == wanted, f"land {seq} of {id}"


def stacks_land_whole_and_once(run: QueueRun) -> Findings:
    counts = Counter(land["change_id"] for land in run.trunk)
    for id, seq in run.landed.items():
        lower = {run.versions[version["parent"]]["id"] for version in run.drafts[id]["versions"] if version["parent"]}
        yield counts[id] == 1 and all(run.landed.get(draft, seq) < seq for draft in lower), f"land {seq} of {id} on {lower}"


def revisions_never_change(run: QueueRun) -> Findings:
    for read in run.reads:
        paths = differences(read["tree"], run.trees[read["revision"]])
        yield not paths, f"{read['revision']} by {read['way']} differs from a later read at {paths}"


def candidates_hold_their_versions(run: QueueRun) -> Findings:
    for event in (event for event in run.candidates if event["candidate"] in run.trees):
        lines = run.lines(run.trunk_at(event["base"]))
        for version in event["versions"]:
            lines = run.with_edit(lines, version)
        yield run.lines(run.trees[event["candidate"]]) == lines, str(event)


def candidates_in_test_have_a_run(run: QueueRun) -> Findings:
    asked = {(event["id"], event["at"]) for event in run.feed if event["kind"] == "run"}
    for entry in (entry for listing in run.event["listings"] for entry in listing["entries"] if entry["state"] == "testing"):
        yield (entry["id"], entry["candidate"]) in asked, str(entry)


def ejections_have_their_failure(run: QueueRun) -> Findings:
    """The failure is on the newest candidate, or on an older one that equals the entry at the head within its guard."""
    newest, failures, head = {}, defaultdict(list), 1
    for place, event in enumerate(run.feed):
        id = event["id"]
        head = max(head, event.get("seq", 0), event.get("base", 0))
        if event["kind"] == "candidate":
            newest[id] = event["candidate"]
        elif event["kind"] == "checked" and not event["passed"] and event["at"].startswith("c"):
            failures[id].append(event)
        elif event.get("cause") == "failed":
            # Lands from outside have no event, so the head is known only within these bounds.
            next_land = next((later["seq"] for later in run.feed[place:] if later["kind"] == "landed"), len(run.trunk) + 1)
            is_justified = any(
                failure["at"] == newest[id] or any(run.holds_at(failure, seq) for seq in range(head, next_land))
                for failure in failures[id]
            )
            yield is_justified, str(event)


def strangers_save_no_entry(run: QueueRun) -> Findings:
    submitters: dict[str, str] = {}
    for event in run.feed:
        if event["kind"] == "queued":
            submitters[event["id"]] = event["by"]
        elif event["kind"] in ENDS_OF_AN_ENTRY:
            submitters.pop(event["id"], None)
        elif event["kind"] == "saved":
            yield submitters.get(event["id"], event["by"]) == event["by"], str(event)


def cancelled_submits_stay_out(run: QueueRun) -> Findings:
    for cancel in run.requests["cancel-submit"]:
        if cancel["answer"] == "ok" and cancel["reply"]["state"] == "open":
            yield cancel["name"] not in run.landed, f"{cancel['name']} landed after its author's last request, a cancel"


def entries_say_why_they_wait(run: QueueRun) -> Findings:
    for listing in run.event["listings"]:
        listed = {entry["id"] for entry in listing["entries"]}
        for entry in listing["entries"]:
            yield entry["message"] and set(entry["waits_for"]) <= listed, str(entry)


def the_queue_drains(run: QueueRun) -> Findings:
    yield not run.event["left"], f"180 s after the last fault: {run.event['left']}"
    for id, draft in run.drafts.items():
        if draft.get("waiting") and draft["state"] == "open":
            yield {need["kind"] for need in draft["needs"]} - {"queue"}, f"{id} waits outside an empty queue: {draft['needs']}"


def the_feed_is_whole(run: QueueRun) -> Findings:
    yield [event["event"] for event in run.feed] == list(range(1, len(run.feed) + 1)), "the feed skips or repeats an event"
    followed = defaultdict(list)
    for event in run.feed:
        followed[event["id"]].append(event)
    for id, events in followed.items():
        yield run.drafts[id]["events"][: len(events)] == events, f"the events of {id} differ from those in the feed"


def results_are_kept_once(run: QueueRun) -> Findings:
    counts = Counter(event.get("link") for event in run.feed if event["kind"] == "checked")
    for request in run.requests["check"]:
        if request["answer"] == "ok" and "link" in request["body"]:
            yield counts[request["body"]["link"]] == 1, str(request["body"])
