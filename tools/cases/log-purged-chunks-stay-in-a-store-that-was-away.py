#!/usr/bin/env python3
"""P282: "Once `purge status` says `done`, no file of any server holds the content, also if nodes were down meanwhile."
A large file is purged while one of two blob stores is away. A draft with the same chunks is saved meanwhile, and later expires.
No store may keep those chunks then. With CONTROL=1 the store is never away."""

from core_lib import *
from draft_lib import Person


def main(tmp):
    own_mounts()
    cluster = small_cluster(tmp, flags=NO_SEARCH)
    second = add_second_folder(cluster)
    reconfigure(cluster, lambda text: re.sub(r"(?m)^(week_s|upload_keep_s) = .*", r"\1 = 5", text))
    cluster.settled()
    admin, text = Person(cluster), rng.randbytes(2_000_000).hex()
    leak = cluster.land({"dump": text + "the first ending"})
    cluster.land({"dump": None})
    wait_until_dropped(cluster)
    ids = {path.name for path in objects_in(second)}
    need(len(ids) > 2, "the file has no chunks")
    with contextlib.nullcontext() if CONTROL else unmounted(second):
        cluster.cli("purge", "dump", "--at", str(leak), "--reason", "A leak", code=None)
        same(admin.ask("GET", f"/v1/file/{leak}/dump")[0], 410, "a read of the purged file")
        version = admin.save("copy", {"dump": text + "another ending"})
    until(lambda: admin.ask("GET", f"/v1/tree/{version}/")[0] == 410, "the draft to expire", 60)

    def chunks_left():
        walks = (os.walk(store) for store in (cluster.dir / "blobs", second))
        paths = [Path(folder, name) for walk in walks for folder, _, names in walk for name in names if name[:64] in ids]
        return [str(path.relative_to(tmp)) for path in paths]

    eventually(lambda: not chunks_left(), 30)
    until(lambda: re.search(rb"\bdone\b", cluster.cli("purge", "status", code=None)[1]), "the purge", 30)
    left = chunks_left()
    expect(not left, f"the purge is done, but the stores hold {len(left)} copies of chunks that no file has: {left[:1]}")
    return "no store has a chunk of the purged file"


case(main, 300)
