#!/usr/bin/env python3
"""Reads which tests judge the promises. As a program, it fails if a promise is not accounted for, or a named test is gone."""

import re
import sys
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
LIST = (ROOT / "reports/promises.md").read_text().partition("\n## Promises that a rule has changed")[0]
PROMISES = re.findall(r"(?m)^\| (P\d+) ", LIST)
ROWS = re.findall(r"(?m)^(P\d+)([^|\n]*)(?:\| (.*))?", (HERE / "judges.txt").read_text())
TESTS = {promise: tests.split() for promise, tests, _ in ROWS}
GAPS = {promise: gap for promise, _, gap in ROWS if gap}


def other_judges(promise: str) -> list[str]:
    """What the report says of a promise, apart from the run's own verdict."""
    said = [f"judged by {', '.join(TESTS[promise])}"] if TESTS.get(promise) else []
    if gap := GAPS.get(promise):
        kind, _, text = gap.partition(": ")
        said.append({"not": "nothing judges ", "nothing": "nothing judges it: "}[kind] + text)
    return said


def mistakes() -> list[str]:
    rules = [path for path in HERE.rglob("*.py") if path.name not in ("plant.py", "known_issues.py")]
    literals = (found for path in rules for found in re.findall(r'"((?: ?P\d+)+)"', path.read_text()))
    ruled = {promise for literal in literals for promise in literal.split()}
    test = re.compile(r"#\[(?:tokio::)?test\b[^\n]*\s*(?:async )?fn (\w+)")
    existing = {name for path in (ROOT / "crates").rglob("*.rs") for name in test.findall(path.read_text())}
    return [
        *(
            f"{promise} has neither a rule nor a test; add it to tools/check/judges.txt"
            for promise in PROMISES
            if not (promise in ruled or TESTS.get(promise) or GAPS.get(promise, "").startswith("nothing"))
        ),
        *(
            f"tools/check/judges.txt names the test {name} for {promise}, but there is none; name its successor"
            for promise, names in TESTS.items()
            for name in names
            if name not in existing
        ),
    ]


if __name__ == "__main__":
    sys.exit("\n".join(mistakes()) or None)
