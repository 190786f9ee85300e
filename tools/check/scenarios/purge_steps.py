"""Purges beside nodes that are dead, cut off or rolled back, a purge that only lost replicas held, and `refuse_content`."""

import signal
import time

from harness import each, files_in, need, until
from record import now
from scenarios.actor import Actor
from scenarios.node_cache import differences
from scenarios.purge_load import await_done, holders, holders_among_servers, is_done, purge
from scenarios.servers import copy_disk, note_fault, use_older_disk


class Leak:
    """A secret that has landed, that every node has served, and that the head no longer has."""

    def __init__(self, actor: Actor) -> None:
        self.actor, self.data, name = actor, actor.rng.randbytes(3000), actor.mark()
        self.sample = self.data[20:44]
        # A purge waits for every described node, also for one that has never run.
        if idle := [node for node in actor.rig.search_nodes if node["name"] not in actor.rig.processes]:
            actor.rig.start(*idle)
        self.seq, self.path = actor.put({name: self.data}), f"{actor.folder}/{name}"
        for node in actor.rig.nodes:
            actor.must(f"/v1/file/{self.seq}/{self.path}", node=node)
        actor.put({name: None})
        need(holders(actor.rig.cluster.dir, [self.sample]), "the search cannot see a content in the servers' files")

    def purge(self) -> None:
        need(purge(self.actor, self.path, self.seq), "a purge was refused")

    def holders(self) -> list[str]:
        return holders_among_servers(self.actor.rig, [self.sample])

    def servers(self) -> list[str]:
        """The nodes that serve the secret now."""
        asked = each(
            lambda node: self.actor.ask(f"/v1/file/{self.seq}/{self.path}", node=node, timeout=3)[0], self.actor.rig.nodes
        )
        return [event["node"] for event in asked if event["answer"] == "ok"]


def purges_wait_for_absent_nodes(actor: Actor) -> None:
    rig = actor.rig
    leak = Leak(actor)
    actor.do("branch", "create", "open", "--at", leak.seq)
    actor.observe("P280", "whether a content of an open branch was purged", purge(actor, leak.path, leak.seq), False)
    actor.do("branch", "close", "open")
    leak.purge()
    actor.observe("P282", "whether a healthy cluster had erased a content in 60 s", await_done(actor, leak.path, 60))
    for how in ["dead", "cut off"][: 1 + rig.can_cut]:
        leak, absent = Leak(actor), [rig.ranked()[0], rig.caches[0]]
        with rig.killed(*absent) if how == "dead" else rig.cut(absent, rig.nodes):
            note_fault(actor, "purge_beside_absent_nodes")
            leak.purge()
            time.sleep(5.5)
            actor.observe("P281", "the nodes that serve a content 5 s after its purge", leak.servers(), [], how)
            left = leak.holders() if is_done(actor, leak.path) else []
            actor.observe("P282", "the files that hold a content whose purge is done while nodes are absent", left, [], how)
        actor.observe(
            "P282", "whether a purge was done 60 s after the nodes returned", await_done(actor, leak.path, 60), True, how
        )
        actor.observe("P282", "the files that hold a purged content after the nodes returned", leak.holders(), [], how)


def purges_wait_for_each_backup(actor: Actor) -> None:
    rig, leak = actor.rig, Leak(actor)
    places = [rig.tmp / name for name in ("first-backup", "second-backup")]
    for place in places:
        actor.do("backup", place)
        need(holders(place, [leak.sample]), "the search cannot see a content in a backup")
    leak.purge()
    until(lambda: not leak.holders(), "the servers to erase the content", 120)
    for place in places:
        with rig.killed(rig.ranked()[0]):
            note_fault(actor, "purge_beside_a_backup")
        need(rig.settle(), "the leader did not return")
        is_early = await_done(actor, leak.path, 10)
        actor.observe("P430", "whether a purge was done before each backup had run", is_early, False, place.name)
        actor.do("backup", place)
    ending = [await_done(actor, leak.path, 120), [name for place in places for name in holders(place, [leak.sample])]]
    actor.observe("P368 P430", "whether a purge was done after each backup had run, and their files left", ending, [True, []])
    with actor.restored(places[0]) as restored:
        answer = restored.call(f"/v1/file/{leak.seq}/{leak.path}")[0]
    actor.observe("P281 P430", "the answer of a restored cluster for a content whose purge was done", answer, "purged")


def purges_reach_both_stores(actor: Actor) -> None:
    stores = [actor.rig.cluster.dir / name for name in ("blobs", "second-blobs")]
    (stores[1] / "founders").mkdir(parents=True)
    actor.describe((r"\Z", f'\n[second_store]\nfolder = "{stores[1]}"\n'))
    for store in stores:
        leak = Leak(actor)
        until(lambda: all(holders(folder, [leak.sample]) for folder in stores), "a copy in each store", 120)
        hidden = store.rename(store.with_suffix(".hidden"))
        note_fault(actor, "purge_without_a_store")
        leak.purge()
        with actor.rig.killed(actor.rig.ranked()[0]):
            pass
        left = leak.holders() if await_done(actor, leak.path, 15) else []
        actor.observe("P282", "the files that hold a content whose purge is done while a store is away", left, [], store.name)
        hidden.rename(store)
        actor.observe("P281", "the nodes that serve a purged content from a store that has returned", leak.servers(), [])
        ending = [await_done(actor, leak.path, 120), leak.holders()]
        actor.observe(
            "P282", "whether a purge was done after a store returned, and the files left", ending, [True, []], store.name
        )


def old_disks_return_after_a_purge(actor: Actor) -> None:
    rig, leak = actor.rig, Leak(actor)
    nodes = [rig.replicas[0], *rig.caches]
    for node in nodes:
        copy_disk(actor, node)
    need(rig.settle(), "the nodes did not return")
    leak.purge()
    need(await_done(actor, leak.path, 120), "the purge did not end")
    with rig.killed(*nodes):
        each(use_older_disk, nodes)
    note_fault(actor, "roll_back_after_a_purge")
    served, deadline = leak.servers(), now() + 60
    while leak.holders() and now() < deadline:
        served += leak.servers()
    actor.observe("P281", "the nodes that serve a purged content from an older disk", served, [])
    actor.observe("P282", "the files of older disks that hold a purged content after 60 s", leak.holders(), [])


def only_lost_replicas_held_a_purge(actor: Actor) -> None:
    rig, leak = actor.rig, Leak(actor)
    need(rig.settle(), "the nodes did not settle")
    *lost, survivor = rig.ranked()
    with rig.killed(survivor, how=signal.SIGTERM):
        leak.purge()
        rig.kill(*lost)
        each(rig.wipe, lost)
    note_fault(actor, "lose_a_purge")
    actor.go_on_after_a_loss()
    answers = {actor.call(f"/v1/file/{leak.seq}/{leak.path}", node=node)[0] for node in [survivor, *rig.caches]}
    answers.add(actor.try_put({"again": leak.data})[0])
    actor.observe("P280 P281", "the answers to reads and a land of a purged content after a loss", sorted(answers), ["purged"])
    rig.start(*lost)
    actor.observe("P282", "whether a purge was done 120 s after a loss", await_done(actor, leak.path, 120))
    actor.observe("P282", "the files that hold a purged content after a loss", leak.holders(), [])


def no_reader_shows_a_purged_text(actor: Actor) -> None:
    rig, secret, path = actor.rig, actor.rng.randbytes(20).hex(), f"{actor.folder}/key"
    rig.start(*rig.search_nodes)
    others = {f"d{number % 9}/f{number}": ("file", b"file %d\n" % number) for number in range(1100)}
    (listing := rig.tmp / "paths").write_text("".join(f"{actor.folder}/{name}\n" for name in ["key", *others]))
    before = actor.put(others | {"key": "first\n"})
    version = actor.propose({"key": f"first\n{secret}\n"})[1]
    seq = actor.put({"key": f"first\n{secret}\n"})
    actor.do("tag", "create", "leaky")
    after = actor.put({"key": "first\nlast\n"})
    routes = [f"/v1/diff/{before}/{seq}/", f"/v1/diff/{seq}/{after}/", f"/v1/diff/{before}/{version}/"]
    commands: list[list] = [["show", "-p", seq], ["show", "-p", after], ["blame", path, "--at", seq]]
    for revision in seq, version, "leaky":
        routes += [f"/v1/file/{revision}/{path}", f"/v1/grep/{revision}?pattern={secret[:9]}"]
        commands += [["cat", path, "--at", revision], ["grep", secret[:9], "--at", revision]]

    def whole_answer(route: str, node: dict) -> list:
        pages = [actor.call(route, node=node)[1]]
        while isinstance(pages[-1], dict) and (cursor := pages[-1].get("next")):
            pages.append(actor.call(f"{route}{'&' if '?' in route else '?'}after={cursor}", node=node)[1])
        return pages

    def readers() -> list[str]:
        answers = {f"{node['name']} {route}": whole_answer(route, node) for node in rig.nodes for route in routes}
        answers |= {str(words): actor.command(rig.program, *map(str, words)) for words in commands}
        for method in "plain", "overlay", "volatile", "mount":
            flags = ["mount"] if method == "mount" else ["checkout", "--paths-from", listing, "--method", method]
            actor.do(*flags, root := rig.tmp / actor.mark(), "--at", seq)
            answers[method] = actor.command("cat", root / path)
            if method != "mount":
                wrong = [name for name in differences(files_in(root / actor.folder), others) if name != "key"]
                actor.observe("P283", "the other files that are wrong in a long list with a secret", wrong, [], method)
            actor.do("release", "--force", root)
        return [reader for reader, answer in answers.items() if secret in str(answer)]

    need(len(found := readers()) == len(rig.nodes) * len(routes) + len(commands) + 4, f"only these showed the secret: {found}")
    need(purge(actor, path, seq) and await_done(actor, path, 120), "the purge did not end")
    time.sleep(5.5)
    actor.observe("P281 P285", "the readers that show a purged text", readers(), [])


def refused_contents_stay_out(actor: Actor) -> None:
    actor.put({"POLICY": "refuse_content = ['^KEY-[0-9]{8}$']\n", "file": "text\n"})
    author, filler = actor.person("author"), actor.rng.randbytes(900_000).hex().encode() + b"\n"
    contents = {
        "plain": b"a\nKEY-12345678\n",
        "CRLF": b"a\r\nKEY-12345678\r\n",
        "a byte-order mark": b"\xef\xbb\xbfKEY-12345678",
        "UTF-16": "a\r\nKEY-12345678\r\n".encode("utf-16"),
        "binary": b"\0\xff\nKEY-12345678\n",
        "large": filler + b"KEY-12345678\n" + filler,
        "across 1 MiB": filler[: (1 << 20) - 6] + b"\nKEY-12345678\n" + filler,
    }
    for kind, data in contents.items():
        answers = [actor.try_put({"key": data}, author)[0], actor.try_save(actor.mark(), {"key": data}, author)[0]]
        with actor.copy("plain") as copy:
            (copy.top / "key").write_bytes(data)
            copy.do("commit", "-m", "A key")
            answers += [copy.attempt(*command, who=author)[1].get("error") for command in (["land"], ["draft", "save"])]
        actor.observe("P284", "the answers to lands and saves of a refused content", answers, ["policy"] * 4, kind)
    actor.clone = actor.rig.tmp / actor.mark()
    actor.git("clone", actor.url(actor.folder, who=author), actor.clone)
    (actor.clone / "key").write_bytes(contents["plain"])
    for command in "add", "rm":
        actor.git(command, "key")
        actor.git("commit", "-m", f"Run {command}", "-m", f"Change-Id: I{command}")
    pushed = [ref for ref in ("main", "refs/for/main") if actor.git("push", "origin", f"HEAD:{ref}", limit=60)[0]["code"] == 0]
    actor.observe("P284", "the refs that took a refused content in a lower commit", pushed, [])
    actor.observe("P284", "the answer to a content that nearly matches", actor.try_put({"key": "KEY-1234567\n"}, author)[0], "ok")


ALONE = [
    purges_reach_both_stores,
    no_reader_shows_a_purged_text,
    purges_wait_for_absent_nodes,
    purges_wait_for_each_backup,
    old_disks_return_after_a_purge,
    only_lost_replicas_held_a_purge,
    refused_contents_stay_out,
]
