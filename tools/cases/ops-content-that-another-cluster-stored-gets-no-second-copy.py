#!/usr/bin/env python3
"""P385: "`cluster status` says 'Every content is in both' only if either store alone has every content." P215: "When a
whole region is lost, nothing acknowledged is lost."

A backup is restored into the blob store of a cluster that still runs, with a new second store. The old cluster lands a
file, and the restored one lands the same file through a draft. The first store is then lost, and is removed as the guide
says. The landed file must outlast the draft's expiry. With CONTROL=1 the old cluster lands another text."""

from ops_lib import *

CONTROL = os.environ.get("CONTROL") == "1"
TEXT = "the draft's text"


def main(tmp):
    old = Site(tmp, replicas=1, stores=(tmp / "first",), name="old")
    old.land({"a": "1"})
    old.ok("backup", tmp / "backup")

    site = Site(tmp, stores=(tmp / "first", tmp / "second"), extra="[limits]\nstored_keep_s = 0\n", start=False)
    site.ok("restore", tmp / "backup", "--dir", site.admin, "--store", site.description)
    site.set_up()

    def ask(path, body=None, method=None):
        reply = site.http(site.leader(), path, body, method)
        return reply.status == 200 and json.loads(reply.body)

    def wait_for_two_copies():
        site.wait_until_stored()
        time.sleep(5)  # The replicas read each content back, and then drop it.
        until(lambda: "Every content is in both" in site.ok("cluster", "status", "--dir", site.admin), "two copies", 60)

    wait_for_two_copies()
    old.land({"b": "another text" if CONTROL else TEXT})
    old.wait_until_stored()
    old.stop("replica-1")
    draft = {"base": 1, "message": "A change", "changes": [{"path": "b", "text": TEXT}]}
    version = until(lambda: ask("/v1/draft/fix", draft, "PUT"), "the save")["version"]
    wait_for_two_copies()
    seq = until(lambda: ask("/v1/draft/fix/submit", {"version": version}), "the land")["seq"]
    wait_for_two_copies()

    step("lose the first store")
    (tmp / "first").rename(tmp / "lost")
    description = site.admin / "cluster.toml"
    text = re.sub(r"\[store\]\nfolder = .*\n", "", description.read_text()).replace("[second_store]", "[store]")
    description.write_text(text)
    site.ok("init", description, "--dir", site.admin)
    site.roll(*site.replicas)
    shutil.rmtree(tmp / "second/pairs")
    verdict = site.say("verify")

    step("let the draft expire")
    text = re.sub(r"(?m)^week_s = .*\n", "", description.read_text())
    description.write_text(text.replace("[limits]\n", "[limits]\nweek_s = 1\n"))
    site.ok("init", description, "--dir", site.admin)
    site.roll(*site.replicas)
    until(lambda: not (tmp / "second/staging/0").exists(), "the draft's week to be deleted", 60)
    site.roll(*site.replicas)
    read = lambda: site.http(site.leader(), f"/v1/file/{seq}/b")
    expect(
        within(10, lambda: read().body == TEXT.encode()),
        f"the landed file is lost: {read()[:2]!r:.200}; before the expiry, `verify` gave {verdict!r:.200}",
    )
    return "the second store had the landed file"


case(main, 240)
