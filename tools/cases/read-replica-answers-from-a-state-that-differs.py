"""P46: a replica whose state differs from the others' gives no answer from it.
One bit of the newest changeset's id is flipped in a follower's memory, so it gives the wrong id for that land,
and computes another id for the next."""
from log_lib import *


def flip_in_memory(pid, value):
    """Flips a bit in every copy of `value` that a stopped process holds."""
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        for area in re.finditer(r"(?m)^(\w+)-(\w+) rw-p", Path(f"/proc/{pid}/maps").read_text()):
            first, end = int(area[1], 16), int(area[2], 16)
            for found in re.finditer(re.escape(value), os.pread(memory.fileno(), end - first, first)):
                os.pwrite(memory.fileno(), bytes([value[0] ^ 1]), first + found.start())


def main(tmp):
    cluster = small_cluster(tmp)
    leader, follower, _ = cluster.settled()
    id_on = lambda node, seq: json.loads(cluster.get(node, f"/v1/changeset/{seq}"))["id"]

    def expect_same_id(seq):
        answer, agreed = id_on(follower, seq), id_on(leader, seq)
        expect(answer == agreed, f"the follower gave {answer:.12} as the id of land {seq}, and the leader {agreed:.12}")

    for _ in range(3):
        landed = cluster.land({os.urandom(4).hex(): "x"})
        newest = id_on(follower, landed)
        # Let the storage engine write its copies first.
        time.sleep(1)
        if not os.environ.get("CONTROL"):
            cluster.signal(follower, signal.SIGSTOP)
            flip_in_memory(follower["pid"], bytes.fromhex(newest))
            cluster.signal(follower, signal.SIGCONT)
        expect_same_id(landed)
        expect_same_id(until(lambda: json.loads(try_land(cluster, leader, {os.urandom(4).hex(): "x"}).body or "{}").get("seq"), "a land"))
    return "the follower gave no wrong id"


case(main)
