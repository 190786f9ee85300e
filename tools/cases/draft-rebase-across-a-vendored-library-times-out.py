#!/usr/bin/env python3
"""One land adds a library of 10,000 files, and edits 300 files in which a draft edits other lines. `draft rebase` must merge them.
It may ask for a retry, but the retry must get further. With CONTROL=1 the library lands by itself."""

from public_lib import *


def text(name, **changed):
    return "".join(changed.get(f"l{n}", f"file {name} has the line number {n} with text") + "\n" for n in range(60))


def main(tmp):
    cluster = lean_cluster(tmp)
    app = lambda **changed: {f"app/{n}": text(n, **changed) for n in range(300)}
    cluster.land(app())
    ada, bob = Copy(cluster, "ada", "plain", "app"), Copy(cluster, "bob")
    ada.write(app(l5="renamed"))
    version = ada.save("-m", "Rename a function")
    bob.write({f"vendor/{n % 100}/{n}": text(f"v{n}") for n in range(10_000)})
    if CONTROL:
        bob("land", "-m", "Add a library")
    bob.write(app(l50="import library"))
    bob("land", "-m", "Use a library")
    started = time.monotonic()
    for _ in range(2):
        if (done := ada("draft", "rebase", version, code=None)).code != 75:
            break
    seconds = time.monotonic() - started
    need(done.code in (0, 75), done.said)
    expect(done.code == 0 and seconds < 30, f"the rebase exited {done.code} after {seconds:.0f} s: {done.said}")
    return f"the rebase took {seconds:.1f} s"


case(main, 240)
