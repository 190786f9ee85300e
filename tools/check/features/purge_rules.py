"""The rules of purges, each with the ways to spoil a record so that it must break.

A read names its `secret` if it asked for a content that the workload meant to purge. Each secret has the times at which
its first purge `began`, a purge `returned` with success, and the status first said `done`."""

from collections.abc import Callable, Iterator

from client import UNDECIDED

Observations = Iterator[tuple[bool, str]]
REVOCATION_SECONDS_MAX = 65
GATEWAY_SECONDS_MAX = 5.5


def answered(run: dict) -> Iterator[tuple[dict, dict | None]]:
    return ((read, run["secrets"].get(read["secret"])) for read in run["reads"] if read["answer"] not in UNDECIDED)


def other_files_never_change(run: dict) -> Observations:
    for read, secret in answered(run):
        if not secret or read["t1"] < secret["began"]:
            yield read["answer"] == "right", str(read)


def secrets_are_right_or_purged(run: dict) -> Observations:
    for read, secret in answered(run):
        if secret:
            yield read["answer"] in ("right", "purged"), str(read)


def nothing_is_served_after_a_purge(run: dict) -> Observations:
    for read, secret in answered(run):
        delay = 0 if read["node"].startswith(("replica", "cache")) else GATEWAY_SECONDS_MAX
        if secret and read["t0"] > min(secret["done"], secret["returned"] + REVOCATION_SECONDS_MAX) + delay:
            yield read["answer"] == "purged", f"{read} after {secret}"


def the_head_never_has_a_purged_content(run: dict) -> Observations:
    for race in run["races"]:
        yield not (race["purged"] and race["land"] == "ok"), str(race)


def purged_contents_never_land(run: dict) -> Observations:
    for name, secret in run["secrets"].items():
        yield set(secret["answers_afterwards"]) <= {"purged"}, f"{name}: {secret}"


def no_file_holds_a_secret_once_done(run: dict) -> Observations:
    for name, secret in run["secrets"].items():
        yield not secret["holders_when_done"], f"{name}: {secret}"


def in_reads(old: str, new: str, of_secrets: bool) -> Callable[[dict], object]:
    return lambda run: [
        read.update(answer=new) for read in run["reads"] if (read["answer"], bool(read["secret"])) == (old, of_secrets)
    ]


def in_secrets(**fields: object) -> Callable[[dict], object]:
    return lambda run: [secret.update(fields) for secret in run["secrets"].values()]


RULES = [
    (
        "P17 P283",
        other_files_never_change,
        {
            "another file is purged": in_reads("right", "purged", False),
            "another file has other bytes": in_reads("right", "wrong", False),
            "a refused purge took effect": in_secrets(began=float("inf")),
        },
    ),
    ("P17 P281", secrets_are_right_or_purged, {"a purged file is not found": in_reads("purged", "not_found", True)}),
    ("P281", nothing_is_served_after_a_purge, {"a node serves it": in_reads("purged", "right", True)}),
    (
        "P280",
        the_head_never_has_a_purged_content,
        {"both won a race": lambda run: run["races"][0].update(purged=True, land="ok")},
    ),
    ("P280", purged_contents_never_land, {"it landed again": in_secrets(answers_afterwards=["ok"])}),
    ("P282 P361", no_file_holds_a_secret_once_done, {"a log holds it": in_secrets(holders_when_done=["planted"])}),
]
