#!/usr/bin/env python3
"""The replicas and the first blob store are lost. The backup is restored into a new first store, and the second is
reused. "Run the `trunkline purge forget-trunk` command that `restore` prints once the new cluster serves, or it will
never delete expired drafts." With CONTROL=1 the first store is reused too."""

from ops_lib import *

CONTROL = os.environ.get("CONTROL") == "1"


def main(tmp):
    first, second = tmp / "first", tmp / "second"
    old = Site(tmp, replicas=1, stores=(first, second), name="old")
    old.land({"a.txt": "one"})
    old.ok("backup", tmp / "backup")
    old.lose("replica-1")

    stores = first if CONTROL else tmp / "third", second
    new = Site(tmp, replicas=1, stores=stores, name="new", extra="[limits]\nweek_s = 2\n", start=False)
    advice = new.ok("restore", tmp / "backup", "--dir", new.admin, "--store", new.description)
    new.set_up()
    for trunk in re.findall(r"forget-trunk ([0-9a-f]{32})", advice):
        new.ok("purge", "forget-trunk", trunk)
    body = {"base": 1, "message": "A change", "changes": [{"path": "b.txt", "text": "a draft"}]}
    until(lambda: new.http("replica-1", "/v1/draft/fix", body, "PUT").status == 200, "a save")
    has_staged = lambda store: any(store.glob("staging/*/*"))
    until(lambda: all(map(has_staged, stores)), "the draft's content to reach both stores")
    until(lambda: not has_staged(stores[0]), "the draft to leave the first store", 90)
    is_collected = within(15, lambda: not has_staged(second))
    is_told = "forget-trunk" in advice + (new.root / "replica-1.log").read_text()
    expect(is_collected, f"the second store keeps the expired draft; `restore` or the log names the claim: {is_told}")
    return "both stores delete the expired draft"


case(main, 240)
