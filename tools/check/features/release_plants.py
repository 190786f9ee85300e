"""Pairs each rule of branches and tags with its promises, and with the ways to spoil a record so that the rule must break."""

from collections.abc import Callable

from features import release_rules as rules
from features.queue_plants import first
from features.release_rules import ReleaseRun

Spoiler = Callable[[ReleaseRun], object]


def longest(run: ReleaseRun) -> list[dict]:
    return max(map(run.history, run.branches), key=len)


def in_requests(action: str, answer: str, part: str | None, /, **fields: object) -> Spoiler:
    """Changes each request of that action and answer, or its body or reply."""

    def spoil(run: ReleaseRun) -> None:
        first(run.requests[action], answer=answer)
        for request in (request for request in run.requests[action] if request["answer"] == answer):
            (request[part] if part else request).update(fields)

    return spoil


def in_events(kind: str, names: tuple[str, ...], **fields: object) -> Spoiler:
    return lambda run: [event.update(fields) for id in run.drafts for event in run.events(id, kind) if event["by"] in names]


def read_the_base_as_the_head(run: ReleaseRun) -> None:
    for read in (read for read in run.reads if read["asked"] in run.branches):
        read["tree"] = run.tree(read["asked"], 0)


RULES = [
    ("P258 P260", rules.numbers_have_no_gap, {"a number is missing": lambda run: longest(run).pop(1)}),
    (
        "P258 P260",
        rules.acknowledged_lands_are_kept,
        {
            "the newest lands are lost": lambda run: longest(run).clear(),
            "an answer names no branch": in_requests("land", "ok", "reply", branch=""),
        },
    ),
    (
        "P258 P259 P260 P261",
        rules.lands_are_as_sent,
        {
            "a land drops another file": lambda run: longest(run)[-1]["tree"].popitem(),
            "a land for a branch is on the trunk": lambda run: run.trunk[-1].update(message=longest(run)[0]["message"]),
        },
    ),
    (
        "P258",
        rules.no_land_overwrites_another,
        {
            "a land had a conflict": in_requests("land", "ok", "body", base=0),
            "a push had a conflict": in_requests("push", "ok", None, replaced={"src/f0": "planted"}),
        },
    ),
    ("P258", rules.refusals_name_the_conflicts, {"another path": in_requests("land", "conflict", "reply", paths=["x"])}),
    ("P258", rules.changes_land_once, {"a retry landed again": lambda run: run.lands.append(run.lands[0])}),
    ("P4 P258", rules.refused_lands_stay_out, {"a refused land is there": in_requests("land", "ok", None, answer="policy")}),
    ("P258", rules.failures_are_retryable, {"a final failure": in_requests("land", "unavailable", None, retryable=False)}),
    ("P259", rules.numbers_never_change, {"a node has other files": lambda run: first(run.reads, way="files")["tree"].popitem()}),
    ("P258 P259 P268 P332 P341", rules.heads_never_go_back, {"a head is old": read_the_base_as_the_head}),
    (
        "P262",
        rules.tags_never_move,
        {
            "the list has another number": lambda run: next(iter(run.tags.values())).update(at="0"),
            "a read has other files": lambda run: first(run.reads, asked=next(iter(run.tags)))["tree"].popitem(),
        },
    ),
    ("P262", rules.names_are_used_once, {"a tag has a branch's name": in_requests("create tag", "ok", None, name="REL/first")}),
    ("P258 P262", rules.lists_show_what_was_acknowledged, {"a tag is lost": lambda run: run.tags.popitem()}),
    ("P264", rules.closed_branches_take_no_lands, {"it grew": in_requests("close branch", "ok", "reply", head=-1)}),
    (
        "P266",
        rules.only_releasers_change_names,
        {
            "a stranger made a tag": in_requests("create tag", "ok", None, who="eve"),
            "a release owner deleted a tag": in_requests("delete tag", "ok", None, who="rita"),
        },
    ),
    (
        "P265 P266",
        rules.direct_lands_have_the_right,
        {
            "a stranger landed": in_requests("command", "ok", None, who="eve"),
            "a former release owner landed": lambda run: [request.update(who="rolf") for request in run.requests["land"]],
        },
    ),
    (
        "P265 P266",
        rules.drafts_have_their_approvals,
        {
            "no release owner approved": in_events("voted", ("rita", "rolf"), vote="withdraw"),
            "no owner of the files approved": in_events("voted", ("olga", "omar"), vote="withdraw"),
            "the check failed": in_events("checked", ("ci",), passed=False),
        },
    ),
    ("P261", rules.drafts_keep_their_branch, {"a save moved a draft": in_requests("save", "ok", "body", branch="planted")}),
]
