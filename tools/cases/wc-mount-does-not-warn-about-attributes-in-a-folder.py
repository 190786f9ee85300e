#!/usr/bin/env python3
"""A `.gitattributes` in a folder asks for `eol=crlf`, which Trunkline does not apply. `mount` must warn about that, as `checkout` does.
With CONTROL=1 the file is at the top of the repository."""

from public_lib import *


def main(tmp):
    cluster = lean_cluster(tmp)
    cluster.land({".gitattributes" if CONTROL else "app/.gitattributes": "*.bat text eol=crlf\n", "app/run.bat": "echo\n"})
    code, text = said(cluster, "checkout", tmp / "plain", "--method", "plain")
    need(code == 0 and "eol" in text, f"`checkout` does not warn either: {text}")
    code, text = said(cluster, "mount", tmp / "mount")
    need(code == 0, text)
    expect("eol=" in text or ".gitattributes" in text, f"`mount` said only {text!r}")
    return "`mount` warns"


case(main)
