#!/usr/bin/env python3
"""P39: offered ten times its best rate, the cluster keeps 80% of that rate. It needs a release build and a quiet machine."""

from servers_lib import *


def main(tmp):
    program = Path(binary())
    need(program.parent.name != "debug", "a debug build says nothing about the best rate; set TRUNKLINE_BIN to a release build")
    suite = program.with_name("trunkline-faults")
    need(os.access(suite, os.X_OK), f"{suite} is not built")
    step("trunkline-faults overload")
    code, output = run(suite, "overload", code=None, cwd=tmp)
    lines = output.decode().splitlines()
    print(*lines, sep="\n", flush=True)
    missed = [" ".join(line.split()[1:]) for line in lines if line.startswith("MISSED")]
    need(not any(line.startswith("offered") for line in missed), "the machine could not offer ten times the best rate")
    expect(not missed, "; ".join(missed))
    need(code == 0, f"the run exited {code}")
    return "every target was met"


case(main, 900)
