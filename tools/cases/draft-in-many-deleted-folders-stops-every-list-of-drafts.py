#!/usr/bin/env python3
"""P132: A node answers other requests within 60 s. P127: One token that is not an administrator's cannot stop other clients.

An open draft adds a build file to each folder of a vendored library, and the trunk then deletes that library. A colleague must
still be able to list the drafts. With CONTROL=1 the library stays."""

from draft_lib import changes
from public_lib import *

FOLDERS, FILES_EACH = 16_000, 6


def main(tmp):
    cluster = lean_cluster(tmp)
    ada, bob = Person(cluster, "ada"), Person(cluster, "bob", role="read")
    library = {f"vendor/lib/d{folder}/f{n}.c": "text\n" for folder in range(FOLDERS) for n in range(FILES_EACH)}
    land = lambda id, files: ada.must(
        "POST", "/v1/land", {"change_id": id, "base": cluster.head(), "message": "A change", "changes": changes(files)}
    )
    land("import", library)
    ada.save("build-files", {f"vendor/lib/d{folder}/BUILD": "rules\n" for folder in range(FOLDERS)})
    if not CONTROL:
        land("removal", dict.fromkeys(library))
    bob.must("GET", "/v1/tree/head/")

    step("list the drafts")
    began = time.monotonic()
    status, answer = bob.send("GET", "/v1/drafts", timeout=65)
    seconds = time.monotonic() - began
    expect(status == 200 and seconds < 60, f"the list of one draft got {status} after {seconds:.0f} s: {answer!s:.150}")
    return f"the list took {seconds:.1f} s"


case(main, 300)
