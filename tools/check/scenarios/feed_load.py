"""Hooks, the audit stream and `watch --path` follow a cluster whose nodes fail, while tokens are made and revoked."""

import base64
import contextlib
import hmac
import json
import subprocess
import time
from collections.abc import Callable, Iterator
from email.message import Message

from features.audit_rules import digest
from features.hook_rules import matches
from harness import each, need
from record import now, within
from scenarios.actor import Actor
from scenarios.loopback import Response, serve
from scenarios.workload import Edits, Workload, texts_in

KINDS = ["landed", "tagged", "saved", "voted", "commented", "review_requested", "check_started", "checked", "abandoned"]
FOLDER, BRANCH = "src/a", "release"


class FeedLoad(Workload):
    def __init__(self, actor: Actor) -> None:
        super().__init__(actor.rig, actor.name, ["ada", "bob"])
        self.receiver = serve(self.receive)
        self.hooks: dict[str, dict] = {}
        self.is_hook_dead, self.redirected_count = True, 0
        self.spans: dict[str, tuple[float, float]] = {}
        self.version_paths: dict[str, list[str]] = {}
        self.tags: list[str] = []
        self.changes: list[dict] = []
        self.stream_reads: list[dict] = []
        self.token_uses: list[dict] = []

    def add_hook(self, name: str, kinds: list[str], path: str = "") -> None:
        added = self.do("hook", "add", f"{self.receiver}/{name}", "--on", ",".join(kinds), *["--path", path] * bool(path))
        self.hooks[name] = {"id": added["id"], "secret": added["secret"], "kinds": kinds, "path": path, "deliveries": []}
        self.changes.append({"kind": "hook_added", "id": added["id"]})

    def receive(self, path: str, headers: Message, body: bytes) -> Response | None:
        if path == "/redirected":
            self.redirected_count += 1
            return 200, {}, b""
        hook, event = self.hooks[path[1:]], json.loads(body)
        signed = f"{headers['webhook-id']}.{headers['webhook-timestamp']}.".encode() + body
        signature = hmac.digest(base64.b64decode(hook["secret"].removeprefix("whsec_")), signed, "sha256")
        status = 503 if path == "/dead" and self.is_hook_dead else self.rng.choice([200, 202, 299])
        if path in ("/flaky", "/folder") and self.chance(0.15) and not self.rig.stop.is_set():
            status = self.rng.choice([0, 302, 307, 400, 404, 410, 429, 500])
        hook["deliveries"].append(
            {
                "key": key_of(event["type"], event["data"]),
                "id": headers["webhook-id"],
                "paths": event["data"].get("paths"),
                "is_signed": headers["webhook-signature"] == "v1," + base64.b64encode(signature).decode(),
                "accepted": 200 <= status < 300,
                "t0": now(),
            }
        )
        if status == 503:
            time.sleep(20)
        return (status, {"Location": f"{self.receiver}/redirected"}, b"") if status else None

    def new_files(self) -> Edits:
        folders = self.rng.sample([FOLDER, FOLDER + "b", FOLDER + "/deep", "src", "docs"], self.rng.randint(1, 2))
        return {f"{folder}/f{next(self.serial)}": self.new_lines(2) for folder in folders}

    def succeed(self, action: str, name: str, who: str, files: Edits | None = None, /, **body: object) -> dict:
        answer, got = self.send(action, name, who, files, **body)
        need(answer == "ok", f"{action} got {answer}: {got}")
        return got

    def land_files(self, files: Edits, **fields: object) -> int:
        t0, id = now(), self.mark()
        seq = self.succeed("land", "", "admin", files, change_id=id, message=id, base=0, **fields)["seq"]
        self.spans[f"landed {BRANCH}@{seq}" if "branch" in fields else f"landed {self.saw(seq)}"] = t0, now()
        return seq

    def tag(self) -> None:
        t0, name = now(), f"v{next(self.serial)}"
        self.succeed("create tag", name, "admin")
        self.spans[f"tagged {name}"] = t0, now()
        self.tags.append(name)
        self.changes.append({"kind": "tag_created", "name": name})

    def review(self) -> None:
        t0, id, files = now(), self.mark(), self.new_files()
        version = self.succeed("save", id, "ada", files, base=1, message=id)["version"]
        self.spans[f"saved {version}"], self.version_paths[version] = (t0, now()), list(files)
        self.succeed("request-review", id, "ada", reviewers=["bob"])
        self.succeed("check", id, "bob", name="test", at=version, running=True)
        self.succeed("check", id, "bob", name="test", at=version, passed=True)
        self.succeed("review", id, "bob", version=version, vote="approve", message="Fine")
        with self.git_copy(f"refs/drafts/{version}") as folder:
            if folder:
                self.observe("P289", "the files of a draft's Git ref", texts_in(folder), self.first | files, version)
        self.succeed("submit", id, "ada", version=version) if self.chance(0.7) else self.succeed("abandon", id, "ada")

    def change_a_policy(self) -> None:
        folder = f"gov/{next(self.serial)}"
        seq = self.land_files({f"{folder}/POLICY": 'owners = ["bob"]\n'})
        self.changes.append({"kind": "policy_changed", "at": str(seq), "folders": [folder]})
        seq = self.land_files({f"{folder}/file": "text\n"}, override=folder)
        self.changes.append({"kind": "policy_overridden", "at": str(seq), "reason": folder})

    def pause_a_hook(self) -> None:
        for command in "pause", "resume":
            self.do("hook", command, self.hooks["paused"]["id"])
            self.changes.append({"kind": f"hook_{command}d", "id": self.hooks["paused"]["id"]})
            time.sleep(self.rng.uniform(0, 4))

    def revoke_a_token(self) -> None:
        name, aliases, serials = f"bot{self.rng.randrange(2)}", [self.mark() for _ in range(3)], []
        for alias in aliases:
            created = self.do("token", "create", "--name", name, "--role", "land")
            self.rig.tokens[alias] = created["token"]
            serials.append(created["serial"])
            self.changes.append({"kind": "token_created", "name": name, "serial": created["serial"]})
        self.do("token", "revoke", "--serial", serials[1])
        self.changes.append({"kind": "serial_revoked", "serial": serials[1]})
        for alias in aliases[1], *aliases:
            uses = each(lambda node: self.ask("/v1/file/1/first", node=node, who=alias)[0], self.rig.replicas + self.rig.caches)
            self.token_uses += [use | {"is_revoked": alias == aliases[1]} for use in uses]

    def note_stream(self, source: str, events: list[dict]) -> None:
        self.stream_reads.append({"source": source, "count": len(events), "digest": digest(events)})

    def read_the_stream(self) -> None:
        node = self.rng.choice(self.rig.replicas + self.rig.caches)
        code, events = self.json_lines("audit", "--url", node["url"])
        if code == 0:
            self.note_stream(node["name"], events)

    @contextlib.contextmanager
    def following(self, *args: str) -> Iterator[Callable[[], list[dict]]]:
        """Runs a command meanwhile. Yields a function that gives what it has printed."""
        with open(path := self.rig.tmp / self.mark(), "wb") as output:
            process = subprocess.Popen(
                [self.rig.program, *args, "--json"], env=self.env, stdout=output, stderr=subprocess.DEVNULL
            )
        try:
            yield lambda: [json.loads(line) for line in path.read_bytes().split(b"\n")[:-1]]
        finally:
            process.kill()

    def final_feeds(self) -> list[list[dict]]:
        def land(revision: str) -> dict:
            changes = self.must(f"/v1/changeset/{revision}")["changes"]
            return {"type": "landed", "key": f"landed {revision}", "paths": [change["path"] for change in changes]}

        last = self.succeed("save", self.mark(), "ada", {"last": "text\n"}, base=1, message="The last event")["version"]
        self.version_paths[last], deadline = ["last"], now() + 120
        drafts: list[dict] = []
        while not drafts or drafts[-1]["version"] != last:
            need(now() < deadline, "the feed of drafts did not reach its last event")
            drafts += self.events("drafts/watch", len(drafts) + 1, self.rig.replicas[0], 3)
        return [
            each(land, map(str, range(1, self.newest() + 1)), 4),
            each(land, [f"{BRANCH}@{seq + 1}" for seq in range(self.must(f"/v1/branch/{BRANCH}")["head"])], 4),
            [{"type": "tagged", "key": f"tagged {name}"} for name in self.tags],
            [
                {"type": event["kind"], "key": key_of(event["kind"], event), "paths": self.version_paths[event["version"]]}
                for event in drafts
                if event["kind"] != "landed"
            ],
        ]

    def has_caught_up(self, name: str, feeds: list[list[dict]]) -> bool:
        hook, deadline = self.hooks[name], now() + 90
        wanted = {event["key"] for feed in feeds for event in feed if matches(hook, event)}
        while wanted - {delivery["key"] for delivery in hook["deliveries"] if delivery["accepted"]}:
            if now() > deadline:
                return False
            time.sleep(0.5)
        return True

    def try_other_tokens(self) -> None:
        limited = self.person("limited", "--path", "src", role="admin")
        commands = [["audit"], ["hook", "list"], ["hook", "add", f"{self.receiver}/steady", "--on", "run"]]
        commands += [["hook", verb, self.hooks["steady"]["id"]] for verb in ("pause", "resume", "remove")]
        errors = {self.attempt(*command, who=who)[1].get("error") for command in commands for who in ("ada", limited)}
        self.observe("P278", "the answers about hooks and the audit stream to other tokens", list(errors), ["forbidden"])
        self.do("backup", backup := self.rig.tmp / "reader-backup", who=limited)
        with self.restored(backup) as admin:
            known = [event for event in admin.json_lines("audit")[1] if event["kind"] in ("hook_added", "serial_revoked")]
            self.observe(
                "P278", "the hooks and audit events in another token's backup", admin.do("hook", "list")["hooks"] + known, []
            )

    def restore(self, stream: list[dict]) -> None:
        self.do("backup", backup := self.rig.tmp / "backup")
        self.rig.kill(*self.rig.nodes)
        deliveries = self.hooks["steady"]["deliveries"]
        old_ids, old_count = {delivery["id"] for delivery in deliveries}, len(deliveries)
        with self.restored(backup) as admin:
            kept = admin.json_lines("audit")[1][: len(stream)]
            self.observe("P277", "the digest of the audit stream after a restore", digest(kept), digest(stream))
            key = f"landed {admin.put({'file': 'text'})}"
            time.sleep(5)
            self.observe("P288", "what a restored cluster posted before `hook resume`", deliveries[old_count:][:3], [])
            admin.do("hook", "resume", self.hooks["steady"]["id"])
            self.has_caught_up("steady", [[{"type": "landed", "key": key}]])
            new = [
                delivery["key"] for delivery in deliveries[old_count:] if delivery["is_signed"] and delivery["id"] not in old_ids
            ]
            self.observe("P287", "the last event that a resumed hook got with a new id after a restore", new[-1:], [key])


def key_of(kind: str, event: dict) -> str:
    place = {"landed": "revision", "tagged": "name", "saved": "version"}.get(kind, "event")
    return f"{kind} {event[place]}"


def feeds_under_faults(actor: Actor) -> None:
    load = FeedLoad(actor)
    for name in "steady", "flaky", "dead", "paused":
        load.add_hook(name, KINDS)
    load.add_hook("folder", ["landed", "tagged", "saved", "voted"], FOLDER)
    load.first = {"first": "text\n"}
    load.land_files({**load.first})
    load.succeed("create branch", BRANCH, "admin")
    load.changes.append({"kind": "branch_created", "name": BRANCH})
    with load.following("audit", "--follow") as followed, load.following("watch", "--from", "1", "--path", FOLDER) as watched:
        load.run_under_faults(
            [
                *[(lambda: load.land_files(load.new_files()), 0.5)] * 2,
                (lambda: load.land_files(load.new_files(), branch=BRANCH), 1),
                *[(load.review, 1.5)] * 2,
                *[(load.revoke_a_token, 2)] * 3,
                (load.tag, 2),
                (load.change_a_policy, 3),
                (load.pause_a_hook, 3),
                (load.read_the_stream, 1),
            ]
        )
        feeds = load.final_feeds()
        load.observe("P288", "whether a hook got all events beside a dead receiver", load.has_caught_up("steady", feeds))
        load.is_hook_dead = False
        each(lambda name: load.has_caught_up(name, feeds), load.hooks)
        stream = load.json_lines("audit")[1]
        touching = [seq for seq, land in enumerate(feeds[0], 1) if any(within(path, FOLDER) for path in land["paths"])]
        load.eventually("P277", lambda: len(followed()), len(stream), "the number of events from `audit --follow`")
        load.eventually("P290", lambda: len(watched()), len(touching), "the number of lands from `watch --path`")
        load.observe("P290", "the lands from `watch --path`", [land.get("seq") for land in watched()], touching)
        load.note_stream("--follow", followed())
    load.observe("P288", "the number of redirects that a hook followed", load.redirected_count, 0)
    load.requests.clear()  # No rule reads them.
    load.note_run("hooks", hooks=load.hooks, feeds=feeds, spans=load.spans)
    load.note_run("audit", stream=stream, stream_reads=load.stream_reads, changes=load.changes, token_uses=load.token_uses)
    load.try_other_tokens()
    load.restore(stream)


WITH_A_WORKLOAD = [feeds_under_faults]
