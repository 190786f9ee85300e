#!/usr/bin/env python3
"""In three seeds of the simulation, one replica restarts during a change of membership while the blob store is down. The other replicas
are up, so lands must go on. A change to the replicas can make these seeds play other histories."""
from harness import *

SEEDS = [["--first", "5008300"], ["--first", "5016324"], ["--reviews", "--first", "5100086"]]


def main(_):
    simulation = Path(os.environ.get("TRUNKLINE_BIN", "target/release/trunkline")).with_name("trunkline-simulation")
    need(simulation.exists(), f"{simulation} is not built")
    for seed in SEEDS:
        done = subprocess.run([simulation, *seed, "--seeds", "1"], capture_output=True, text=True)
        expect(done.returncode == 0, f"the seed {seed[-1]} fails: {done.stdout.strip().splitlines()[-1].strip():.150}")
    return "the three seeds pass"


case(main)
