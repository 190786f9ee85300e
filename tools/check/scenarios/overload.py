"""The scenario of overload. Its lands are large and its replicas share one core, so that Python can offer ten times their best rate."""

import asyncio
import collections
import contextlib
import json
import multiprocessing
import os
import re
import time
from pathlib import Path

from harness import need
from record import now
from scenarios.servers import note_fault

FILES, SECONDS, WARM_UP_S, TOKENS = 300, 15, 5, 4
MEMORY_MAX_MIB = 2048


def offer(job):
    """Sends lands for one token, at a fixed rate or else over a fixed number of connections. Counts what follows the warm-up."""
    url, token, folder, rate, connections = job
    host, port = url.split("/")[2].split(":")
    changes = [{"path": f"{folder}/########/f{n}", "text": ""} for n in range(FILES)]
    body = json.dumps({"change_id": f"{folder}-########", "base": 0, "message": "A land", "changes": changes})
    request = f"POST /v1/land HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()
    counts, idle, serial, t0 = collections.Counter(), [], iter(range(10**8)), now()

    def count(what):
        counts[what] += t0 + WARM_UP_S <= now() < t0 + SECONDS

    async def land():
        count("offered")
        with contextlib.suppress(OSError, EOFError):
            reader, writer = idle.pop() if idle else await asyncio.open_connection(host, port)
            writer.write(request.replace(b"########", b"%08d" % next(serial)))
            headers = await reader.readuntil(b"\r\n\r\n")
            await reader.readexactly(int(re.search(rb"(?i)content-length: (\d+)", headers)[1]))
            status = int(headers.split()[1])
            count(
                "ok" if status == 200 else "retryable" if status in (429, 503) and b"retry-after" in headers.lower() else "final"
            )
            writer.close() if b"connection: close" in headers.lower() else idle.append((reader, writer))

    async def keep_landing():
        while now() < t0 + SECONDS:
            await land()

    async def send():
        tasks = [asyncio.create_task(keep_landing()) for _ in range(connections)]
        while now() < t0 + SECONDS:
            tasks += [asyncio.create_task(land()) for _ in range(connections + int((now() - t0) * rate) - len(tasks))]
            await asyncio.sleep(0.01)

    asyncio.run(send())
    return counts


def offer_ten_times_the_best_rate(it):
    """Other programs take a changing share of the core. So the best rate is measured before and after, and the lower one counts."""
    rig, core = it.rig, {it.rng.choice(sorted(os.sched_getaffinity(0)))}
    tokens = [rig.tokens[it.person(f"writer{n}")] for n in range(TOKENS)]
    pids = [rig.processes[node["name"]].pid for node in rig.replicas]
    for thread in (thread for pid in pids for thread in os.listdir(f"/proc/{pid}/task")):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread), core)

    def rates(rate=0, connections=0):
        need(rig.settle(rig.replicas), "the replicas did not settle")
        url = rig.ranked()[0]["url"]
        with multiprocessing.Pool(TOKENS) as pool:
            counts = sum(
                pool.map(offer, [(url, token, it.mark(), rate / TOKENS, connections) for token in tokens], 1),
                collections.Counter(),
            )
        time.sleep(5)
        return collections.Counter({what: count / (SECONDS - WARM_UP_S) for what, count in counts.items()})

    before = rates(connections=4)["ok"]
    flood = rates(rate=10.5 * before)
    note_fault(it, "overload")
    peak = max(int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) >> 10 for pid in pids)
    best = min(before, after := rates(connections=4)["ok"])
    details = f"{before} lands a second before and {after} after, {dict(flood)} under overload, {peak} MiB, a load average of {os.getloadavg()[0]:.0f}"
    if not best or flood["offered"] < 10 * best:  # The machine is too busy, so P39 stays unchecked.
        return it.note("too little load", what=details)
    it.observe("P31 P39", "the rate of final errors under overload", flood["final"], 0, details)
    it.observe(
        "P39", f"whether each replica stayed within {MEMORY_MAX_MIB} MiB under overload", peak <= MEMORY_MAX_MIB, True, details
    )
    it.observe(
        "P39", "whether the cluster kept 80% of its best rate under ten times that load", flood["ok"] >= 0.8 * best, True, details
    )
    # The known issue explains a rate that misses the target, but no collapse.
    it.observe("P39", "whether the cluster kept a third of its best rate under overload", flood["ok"] >= best / 3, True, details)


ALONE = [offer_ten_times_the_best_rate]
