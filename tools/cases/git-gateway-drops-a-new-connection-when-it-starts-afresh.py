"""P31: a Git gateway starts afresh, again and again, while clients send one request on each new connection.
Each request must get an answer, which may be a retryable error. This is a race."""
import threading
from servers_lib import *


def main(tmp):
    cluster = bare_cluster(tmp, caches=1, gateways=1)
    gateway, log, dropped, is_over = cluster.gateways[0], cluster.dir / "git-1/node.log", [], threading.Event()
    database, starts = Path(gateway["data_dir"], "git"), lambda: log.read_text().count('"listening"')

    def keep_asking():
        while not is_over.is_set():
            t0 = time.monotonic()
            if cluster.http(gateway, "/v1/status", timeout=60).status == 0:
                dropped.append(time.monotonic() - t0)

    for _ in range(8):
        threading.Thread(target=keep_asking, daemon=True).start()
    for round in range(1, 11):
        until(lambda: cluster.http(gateway, "/healthz").status == 200 and database.exists(), "the gateway to be ready", 60)
        before = starts()
        if not os.environ.get("CONTROL"):
            database.rename(tmp / f"taken-away-{round}")
            until(lambda: starts() > before, "the gateway to start afresh", 60)
        time.sleep(0.5)
        expect(not dropped, f"in round {round}, the gateway closed {len(dropped)} new connections without an answer")
    is_over.set()
    return "every request got an answer"


case(main, 300)
