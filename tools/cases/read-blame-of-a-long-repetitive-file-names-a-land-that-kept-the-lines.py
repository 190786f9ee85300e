#!/usr/bin/env python3
"""A land only drops the oldest 70,000 of 100,000 readings, in which every value occurs many times.
Blame names the land that last wrote each line, so it must give that land none. CONTROL=1 drops 70 readings."""

from links_lib import *


def main(tmp):
    cluster, values = small_cluster(tmp), random.Random(1)
    rows = [f"{values.randrange(500)}\n" for _ in range(100_000)]
    cluster.land({"readings": "".join(rows) + "0\n"})
    last = cluster.land({"readings": "".join(rows[70 if CONTROL else 70_000 :])})
    count = sum(line["seq"] == last for line in cluster.json("blame", "readings")["lines"])
    expect(count == 0, f"land {last} wrote no line, but blame gives it {count}")
    return "blame gives the land no line"


case(main)
