"""Judges the record of the workload of branches and tags by docs/reference/releases.md."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from math import inf

from client import UNDECIDED
from features.policies import Findings, Policies, Run, Tree, changed


class ReleaseRun(Run):
    def __init__(self, event: dict) -> None:
        super().__init__(event)
        self.branches, self.tags = event["branches"], event["tags"]
        # A message names one change, which several requests may have carried.
        self.sent: dict[str, list[dict]] = defaultdict(list)
        for request in self.requests["land"] + self.requests["push"] + self.requests["command"]:
            self.sent[request["body"]["message"]].append(request)
        self.lands = [(name, land) for name, branch in self.branches.items() for land in branch["lands"]]
        self.direct = [(name, land, self.sent[land["message"]]) for name, land in self.lands if land["message"] in self.sent]
        self.reviewed = [(name, land) for name, land in self.lands if land["message"] in self.saves]

    def accepted(self, *actions: str) -> list[dict]:
        return [request for action in actions for request in self.requests[action] if request["answer"] == "ok"]

    def history(self, name: str) -> list[dict]:
        return self.branches[name]["lands"] if name else self.trunk

    def tree(self, name: str, number: int) -> Tree:
        return self.history(name)[number - 1]["tree"] if number else self.trunk_at(self.branches[name]["base"] if name else 0)

    def tree_of(self, revision: str) -> Tree:
        name, _, number = revision.rpartition("@")
        return self.tree(name, int(number))

    def touched(self, name: str, base: int, head: int) -> set[str]:
        return {change["path"] for land in self.history(name)[base:head] for change in land["changes"]}

    def policies_during(self, requests: list[dict]) -> Iterator[Policies]:
        """The trunk's policies at each moment at which one of these requests can have taken effect."""
        began = min(request["t0"] for request in requests)
        # A waiting submit can take effect after its answer 202, but not after the verdict on its cancel.
        verdicts = [request for request in requests if request["answer"] not in UNDECIDED and request.get("status") != 202]
        proofs = [request["t1"] for request in verdicts if request["answer"] in ("ok", "landed")]
        ended = min(proofs, default=max((request["t1"] for request in verdicts), default=inf))
        low = max((head["seq"] for head in self.event["heads"] if head["t1"] < began), default=1)
        high = min((head["seq"] for head in self.event["heads"] if head["t0"] > ended), default=len(self.trunk))
        return map(self.policies_at, range(low, high + 1))


def releasers(policies: Policies) -> set[str]:
    return {"admin", *policies.of[""]["release_owners"]}


def numbers_have_no_gap(run: ReleaseRun) -> Findings:
    for name in run.branches:
        for number, land in enumerate(run.history(name), 1):
            yield (land.get("branch"), land["seq"]) == (name, number), f"{name}@{number} calls itself {land['seq']}"


def acknowledged_lands_are_kept(run: ReleaseRun) -> Findings:
    for request in run.accepted("land", "push", "command"):
        numbers = [land["seq"] for land in run.history(request["name"]) if land["message"] == request["body"]["message"]]
        reply = request["reply"]
        is_named = request["action"] == "push" or [reply.get("branch", ""), reply["seq"]] == [request["name"], *numbers]
        # Two changes that only delete the same file are one change if they share their id.
        yield numbers and is_named or not any(request["files"].values()), f"{request} is at {numbers}"
    for request in (request for request in run.accepted("submit") if "seq" in request["reply"]):
        found = run.history(request["reply"].get("branch", ""))[request["reply"]["seq"] - 1 :][:1]
        yield [land["change_id"] for land in found] == [request["name"]], str(request)


def lands_are_as_sent(run: ReleaseRun) -> Findings:
    for name, land in [*run.lands, *(("", land) for land in run.trunk)]:
        request = run.saves.get(land["message"]) or next(iter(run.sent.get(land["message"], [])), None)
        target = request and (request["body"].get("branch", "") if request["action"] == "save" else request["name"])
        is_as_sent = request and target == name and land["tree"] == changed(run.tree(name, land["seq"] - 1), request["files"])
        yield is_as_sent and run.names_its_co_authors(land), f"{name}@{land['seq']} came from {request}"


def no_land_overwrites_another(run: ReleaseRun) -> Findings:
    for name, land in run.lands:
        request, before = run.saves.get(land["message"]) or run.sent[land["message"]][0], land["seq"] - 1
        if "replaced" in request:
            paths = {path for path, id in request["replaced"].items() if run.tree(name, before).get(path) != id}
        else:
            paths = run.touched(name, request["body"]["base"], before) & set(request["files"])
        yield not paths, f"{name}@{land['seq']} overwrote {paths}"


def refusals_name_the_conflicts(run: ReleaseRun) -> Findings:
    for request in (request for request in run.requests["land"] if request["answer"] == "conflict"):
        name, base, named = request["name"], request["body"]["base"], set(request["reply"]["paths"])
        heads = range(base + 1, len(run.history(name)) + 1)
        yield named and any(run.touched(name, base, head) & set(request["files"]) == named for head in heads), str(request)


def changes_land_once(run: ReleaseRun) -> Findings:
    for (name, id), count in Counter((name, land["change_id"]) for name, land in run.lands).items():
        yield count == 1, f"{id} landed {count} times on {name}"


def refused_lands_stay_out(run: ReleaseRun) -> Findings:
    for name, land, requests in run.direct:
        answers = {request["answer"] for request in requests if request["action"] != "push"}
        yield "ok" in answers or answers <= set(UNDECIDED), f"{name}@{land['seq']} was answered {answers}"


def failures_are_retryable(run: ReleaseRun) -> Findings:
    for request in (request for request in run.event["requests"] if request.get("status", 0) >= 429):
        yield request.get("retryable") or request["answer"] == "lost", str(request)


def numbers_never_change(run: ReleaseRun) -> Findings:
    for read in (read for read in run.reads if read["revision"].rpartition("@")[2].isdigit()):
        revision = read["asked"] if "@" in read["asked"] else read["revision"]
        yield read["tree"] == run.tree_of(revision), f"{revision} by {read['way']}"


def heads_never_go_back(run: ReleaseRun) -> Findings:
    seen: dict[str, list[tuple[float, int]]] = defaultdict(list)
    for name, land, requests in run.direct:
        seen[name] += [(request["t1"], land["seq"]) for request in requests if request["answer"] == "ok"]
    for read in (read for read in run.reads if "@" in read["revision"]):
        name, _, number = read["revision"].rpartition("@")
        seen[name].append((read["t1"], int(number)))
    for read in (read for read in run.reads if read["asked"] in run.branches):
        name = read["asked"]
        floor = max((number for time, number in seen[name] if time < read["t0"]), default=0)
        is_current = any(run.tree(name, number) == read["tree"] for number in range(floor, len(run.history(name)) + 1))
        yield is_current, f"{name} by {read['way']} at {read['t0']:.1f} is older than {floor}"


def tags_never_move(run: ReleaseRun) -> Findings:
    targets = {}
    for request in run.accepted("create tag"):
        name, asked = request["name"], request["body"]["at"]
        targets[name] = at = request["reply"]["at"]
        yield (asked == at or asked in run.branches) and run.tags.get(name, {"at": at})["at"] == at, str(request)
    for read in (read for read in run.reads if read["asked"] in targets):
        yield read["tree"] == run.tree_of(targets[read["asked"]]), f"{read['asked']} by {read['way']}"


def names_are_used_once(run: ReleaseRun) -> Findings:
    for name, count in Counter(request["name"].lower() for request in run.accepted("create branch", "create tag")).items():
        yield count == 1, f"{name} was given out {count} times"


def lists_show_what_was_acknowledged(run: ReleaseRun) -> Findings:
    deleted, closed = ({request["name"] for request in run.accepted(action)} for action in ("delete tag", "close branch"))
    tags = {request["name"] for request in run.accepted("create tag")} - deleted
    yield tags == set(run.tags), f"the tags differ by {tags ^ set(run.tags)}"
    wanted = {(request["name"], request["body"]["at"], request["name"] in closed) for request in run.accepted("create branch")}
    listed = {(name, branch["base"], branch["closed"]) for name, branch in run.branches.items()}
    yield wanted == listed, f"the branches differ by {wanted ^ listed}"


def closed_branches_take_no_lands(run: ReleaseRun) -> Findings:
    for request in run.accepted("close branch"):
        yield request["reply"]["head"] == len(run.history(request["name"])), str(request)


def only_releasers_change_names(run: ReleaseRun) -> Findings:
    for request in run.accepted("create branch", "close branch", "create tag"):
        tries = [other for other in run.requests[request["action"]] if other["body"] == request["body"]]
        yield any(request["who"] in releasers(policies) for policies in run.policies_during(tries)), str(request)
    for request in run.accepted("delete tag"):
        yield request["who"] == "admin", str(request)


def direct_lands_have_the_right(run: ReleaseRun) -> Findings:
    for name, land, requests in run.direct:
        who, paths = requests[0]["who"], set(requests[0]["files"])
        moments = run.policies_during(requests)
        is_allowed = any(who in releasers(policies) and policies.may_land_directly(who, paths) for policies in moments)
        yield is_allowed, f"{who} landed {paths} as {name}@{land['seq']}"


def drafts_have_their_approvals(run: ReleaseRun) -> Findings:
    for name, land in run.reviewed:
        id, files = land["change_id"], run.saves[land["message"]]["files"]
        authors = run.authors(id)
        approved = {vote["by"]: run.save_of(vote["version"])["files"] for vote in run.votes(id, "approve")}
        results = [event for event in run.events(id, "checked") if run.save_of(event["version"])["files"] == files]
        last = {check: event["passed"] for event in results for check in run.checks_meant_by(event)}

        def approvers(path: str) -> set[str]:
            return {who for who, seen in approved.items() if seen.keys() <= files.keys() and seen.get(path, 0) == files[path]}

        def is_met(policies: Policies) -> bool:
            vouchers = set.intersection(*map(approvers, files)) | (authors if len(authors) == 1 else set())
            owners = {path: set(policies.inherited(path, "owners")) for path in files}
            return (
                bool(vouchers & releasers(policies))
                and all(not names or names & approvers(path) - authors for path, names in owners.items())
                and all(last.get(check) for check in policies.checks(set(files)))
            )

        requests = [request for request in run.requests["submit"] + run.requests["cancel-submit"] if request["name"] == id]
        yield any(map(is_met, run.policies_during(requests))), f"{id} by {authors} as {name}@{land['seq']}, with {list(approved)}"


def drafts_keep_their_branch(run: ReleaseRun) -> Findings:
    for save in run.accepted("save"):
        yield run.drafts[save["name"]].get("branch") == save["body"].get("branch"), str(save)
