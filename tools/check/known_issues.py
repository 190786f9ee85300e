"""Tells the violations that an open bug explains from all others."""

import re
from pathlib import Path

PAGE = Path(__file__).resolve().parents[2] / "docs/known-issues.md"

# For each open bug, the promises that it breaks, and words that only its violations have.
SIGNS = {
    "log-crash-beside-a-dead-replica-stops-lands": ("P35 P236", "had restarted beside a dead replica"),
    "log-restart-without-the-blob-store-stops-lands": ("P40 P236", "restarted without the blob store"),
    "log-rename-waits-for-the-blob-store": ("P40", "submits of a rename succeeded without the blob store"),
    "read-cache-cannot-start-without-a-replica": ("P33 P236", "a cache that restarted without the replicas"),
    "ops-bucket-that-forgets-its-label-needs-an-operator": ("P133", "after the bucket forgot its label"),
    "runs-overload-keeps-under-80-percent": ("P39", "kept 80% of its best rate"),
    "draft-refused-submit-leaves-bytes-for-good": ("P78", "refused large submits"),
}


def known_issue(promise: str, violation: str) -> str | None:
    """A bug explains violations only while the page lists it, so the check guards each fix from the day it is merged."""
    listed = re.findall(r"`([a-z0-9-]+)`", PAGE.read_text())
    for name, (promises, words) in SIGNS.items():
        if name in listed and promise in promises.split() and words in violation:
            return name
    return None
