"""Tries to make an owner on an old disk use a standing ticket after it has worked without the holder. MODE picks the way."""

from core_lib import *

MODE, WHO = os.environ["MODE"], os.environ["WHO"]


def main(tmp):
    own_network(), own_mounts()
    c = small_cluster(tmp, flags=NO_SEARCH)
    if MODE in ("two", "bare"):
        second = add_second_folder(c)
    l, f, absent = c.settled()
    owner, holder = (l, f) if WHO == "leader" else (f, l)
    acked = {}

    def land(n):
        p = os.urandom(4).hex()
        r = try_land(c, n, {p: p}, timeout=2)
        if r.status == 200:
            s = json.loads(r.body)["seq"]
            expect(s > max(acked, default=0), f"{s} after {max(acked, default=0)}")
            acked[s] = p
            return s

    def rollback():
        c.wipe(owner), shutil.copytree(tmp / "copy", owner["data_dir"], dirs_exist_ok=True)

    until(lambda: land(l), "land")
    c.signal(absent, signal.SIGSTOP)
    until(lambda: all("after a crash" in log_of(c, n) for n in (l, f)), "tickets", 25)
    shutil.copytree(owner["data_dir"], tmp / "copy")
    for _ in range(5):
        until(lambda: land(owner), "land")
    if MODE in ("plain", "reuse"):
        c.signal(owner, signal.SIGKILL)
        rollback()
        time.sleep(rng.choice([0, 4]))
        start(c, owner)
        expect(eventually(lambda: land(owner), 20), "no rejoin")
        if MODE == "plain":
            return f"rejoined {max(acked)}"
    with dropping_connections_to(*ports_of(c, holder)):
        if MODE == "bare":
            run("mount", "-t", "tmpfs", "bare", c.dir / "blobs")
        c.signal(holder, signal.SIGSTOP), c.signal(absent, signal.SIGCONT)
        for _ in range(5):
            until(lambda: land(owner), "land after shift", 25)
        time.sleep(8)
        c.signal(absent, signal.SIGKILL), c.signal(owner, signal.SIGKILL)
        rollback()
    if MODE == "bare":
        run("umount", "-l", c.dir / "blobs"), run("mount", "-t", "tmpfs", "bare", second)
    c.signal(holder, signal.SIGCONT), start(c, owner)
    got = eventually(lambda: land(owner) or land(holder), 10)
    if MODE == "bare":
        run("umount", "-l", second)
    start(c, absent)
    until(lambda: land(owner), "recovery", 25)
    return f"{got} {max(acked)} voids={len(list((c.dir / 'blobs').glob('tickets/*/*.void')))}"


case(main, 150)
