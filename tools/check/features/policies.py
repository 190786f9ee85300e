"""What docs/reference/policy.md says that a change needs, and what the record of a workload shows of a draft."""

import tomllib
from collections import defaultdict
from collections.abc import Iterator
from fnmatch import fnmatchcase
from functools import cache

from record import related, within

Tree = dict[str, str]  # Each path, and the id of its text.
Findings = Iterator[tuple[object, str]]  # For each observation, whether the rule held, and what was observed.
parse = cache(tomllib.loads)


class Policies:
    """The `POLICY` files of one tree."""

    def __init__(self, tree: Tree, texts: dict[str, str]) -> None:
        found = {path.rpartition("/")[0]: parse(texts[id]) for path, id in tree.items() if is_policy(path)}
        self.of = dict(sorted(found.items(), key=lambda item: len(item[0])))

    def above(self, path: str) -> dict[str, dict]:
        return {folder: policy for folder, policy in self.of.items() if within(path, folder)}

    def inherited(self, path: str, key: str) -> list:
        values: list = []
        for policy in self.above(path).values():
            values = (values if policy.get("inherit", True) else []) + policy.get(key, [])
        return values

    def places(self, path: str) -> list[str]:
        """A `POLICY` file is also judged as if it lay beside each policy beneath it."""
        beneath = [f"{folder}/POLICY" for folder in self.of if is_policy(path) and within(folder, path.rpartition("/")[0])]
        return [path, *beneath]

    def governing(self, paths: set[str]) -> dict[str, dict]:
        return {folder: policy for path in paths for place in self.places(path) for folder, policy in self.above(place).items()}

    def has_queue(self, paths: set[str]) -> bool:
        return any(policy.get("queue") for policy in self.governing(paths).values())

    def checks(self, paths: set[str]) -> dict[str, list[str]]:
        """The full name of each required check, with its default guard."""
        governing = self.governing(paths).items()
        return {f"{folder}:{name}": [folder, *it.get("inputs", [])] for folder, it in governing for name in it.get("check", {})}

    def defining(self, name: str) -> list[str]:
        """The full names of the checks with this bare name."""
        return [f"{folder}:{name}" for folder, policy in self.of.items() if name in policy.get("check", {})]

    def may_merge(self, path: str) -> bool:
        name = path.rpartition("/")[2]
        return not is_policy(path) and any(fnmatchcase(name, pattern) for pattern in self.inherited(path, "merge"))

    def needs_a_draft(self, place: str) -> bool:
        return bool(self.inherited(place, "owners")) or any("check" in policy for policy in self.above(place).values())

    def may_land_directly(self, who: str, paths: set[str]) -> bool:
        return all(
            who in self.inherited(place, "direct") or not self.needs_a_draft(place)
            for path in paths
            if not (who == "admin" and is_policy(path))
            for place in self.places(path)
        )


class Run:
    """The record of one workload."""

    def __init__(self, event: dict) -> None:
        self.event, self.texts, self.reads = event, event["texts"], event["reads"]
        self.trunk, self.drafts = event["trunk"], event["drafts"]
        self.requests: dict[str, list[dict]] = defaultdict(list)
        for request in event["requests"]:
            self.requests[request["action"]].append(request)
        self.policies: dict[int, Policies] = {}
        self.saves = {save["body"]["message"]: save for save in self.requests["save"]}
        self.versions = {version["version"]: version for draft in self.drafts.values() for version in draft["versions"]}

    def trunk_at(self, number: int) -> Tree:
        return self.trunk[number - 1]["tree"] if number else {}

    def policies_at(self, number: int) -> Policies:
        if number not in self.policies:
            self.policies[number] = Policies(self.trunk_at(number), self.texts)
        return self.policies[number]

    def checks_meant_by(self, result: dict) -> set[str]:
        """A bare name stands for the only check that had it, at some number since the tested version's base."""
        if ":" in result["name"]:
            return {result["name"]}
        version = self.versions[result["version"]]
        numbers = range(0 if self.drafts[version["id"]].get("branch") else version["base"], len(self.trunk) + 1)
        return {names[0] for number in numbers if len(names := self.policies_at(number).defining(result["name"])) == 1}

    def save_of(self, version: str) -> dict:
        """The request that saved the version, or the version of which it is a rebase."""
        return self.saves[self.versions[version]["message"].strip()]

    def events(self, id: str, *kinds: str) -> list[dict]:
        return [event for event in self.drafts[id]["events"] if event["kind"] in kinds]

    def authors(self, id: str) -> set[str]:
        return {event["by"] for event in self.events(id, "saved")}

    def names_its_co_authors(self, land: dict) -> bool:
        authors = self.authors(land["change_id"]) if land["change_id"] in self.drafts else set()
        return sorted(land.get("co_authors", [])) == sorted(authors - {land["author"]})

    def votes(self, id: str, vote: str) -> list[dict]:
        """The newest vote of each reviewer, if it is of this kind."""
        return [event for event in {event["by"]: event for event in self.events(id, "voted")}.values() if event["vote"] == vote]


def is_policy(path: str) -> bool:
    return path.rpartition("/")[2] == "POLICY"


def differences(left: dict, right: dict, guard: list[str] | None = None) -> list[str]:
    paths = sorted(path for path in left.keys() | right.keys() if left.get(path) != right.get(path))
    return [path for path in paths if guard is None or any(part == "." or related(path, part) for part in guard)]


def changed(tree: Tree, files: dict[str, str | None]) -> Tree:
    return {path: id for path, id in {**tree, **files}.items() if id}
