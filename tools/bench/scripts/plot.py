#!/usr/bin/env python3
"""Draws docs/images/*.svg from the committed reports. Needs matplotlib."""

import json
from pathlib import Path

import matplotlib

matplotlib.use("svg")
matplotlib.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "trunkline", "font.size": 10})
import matplotlib.pyplot as plt

ROOT = Path(__file__).resolve().parents[3]


def report(name):
    return json.loads((ROOT / "reports" / f"{name}.json").read_text())


def draw(name, x_label, panels):
    """Each panel is a y label and its lines, as (label, xs, ys)."""
    figure, axes = plt.subplots(1, len(panels), figsize=(4.6 * len(panels), 3), layout="constrained")
    for axis, (y_label, lines) in zip(axes, panels):
        for label, xs, ys in lines:
            axis.plot(xs, [float("nan" if y is None else y) for y in ys], marker=".", label=label)
        axis.set(xlabel=x_label, ylabel=y_label, ylim=(0, None))
        axis.spines[["top", "right"]].set_visible(False)
        axis.legend(frameon=False)
    figure.savefig(ROOT / "docs" / "images" / f"{name}.svg", metadata={"Date": None})


def load():
    steps = report("load")
    line = lambda label, key: (label, [s["offered_per_s"] for s in steps], [s[key] for s in steps])
    draw(
        "load",
        "lands offered a second",
        [
            ("land latency, ms", [line("p99", "p99_ms"), line("p50", "p50_ms")]),
            ("lands a second", [line("accepted", "accepted_per_s")]),
        ],
    )


if __name__ == "__main__":
    load()
