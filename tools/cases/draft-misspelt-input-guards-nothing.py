#!/usr/bin/env python3
"""A policy's `inputs` has a typo. The policy must be refused or warn, or the queue must test a draft again once the
intended file has changed. With CONTROL=1 the path is right."""

from public_lib import *


def main(tmp):
    cluster, path = lean_cluster(tmp), "lib/base.h" if CONTROL else "lib/bsae.h"
    cluster.land({"app/main.c": "old\n", "lib/base.h": "old\n"})
    accepted = lands_silently(cluster, {"app/POLICY": f'queue = true\ninputs = ["{path}"]\n\n[check.test]\nby = "ci"\n'})
    expect(not (accepted and lands_untested(cluster, "lib/base.h")), "the typo passed in silence, and the draft landed untested")
    return "the promise holds"


case(main)
