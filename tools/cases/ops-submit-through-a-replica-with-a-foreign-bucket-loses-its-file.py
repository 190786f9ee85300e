#!/usr/bin/env python3
"""A follower names another cluster's bucket by mistake, and `cluster status` names it. That bucket has the same file
as a draft, which is submitted through this follower. "A replica refuses a retired, mistyped or foreign one." "An
acknowledged land's files stay readable." With CONTROL=1 the follower names the right bucket."""

from store_moves_lib import *


def main(tmp):
    own, foreign = Bucket(), Bucket()
    (tmp / "trial").mkdir()
    site, trial = BucketSite(tmp, own), BucketSite(tmp / "trial", foreign)
    trial.land({"draft.txt": "draft"})
    trial.wait_until_stored()
    site.ok("checkout", "work", "--method", "plain")
    (site.root / "work/draft.txt").write_text("draft")
    site.ok("draft", "save", "-m", "A draft", cwd=site.root / "work")
    time.sleep(3)
    until(lambda: site.metric(site.leader(), "trunkline_retained_bytes") == 0, "the replicas to drop the content")

    follower = next(node for node in site.replicas if node != site.leader())
    site.configure([follower], own if CONTROL else foreign)
    print(site.summary())
    code, _ = site.say("submit", "d1", TRUNKLINE_URL=f"http://{site.address(follower)}")
    site.configure([follower], own)
    if code != 0:
        site.ok("submit", "d1")

    # Short weeks stand for the time after which every staged content is deleted.
    site.without_stores += "week_s = 1\n"
    site.configure(site.replicas, own)
    until(lambda: not any(key.startswith("staging/") for key in list(own.objects)), "the weeks to pass", 90)
    site.roll(*site.replicas)
    read = lambda: site.http(follower, "/v1/file/2/draft.txt")
    expect(within(10, lambda: read().body == b"draft"), f"the acknowledged land 2 has lost its file: {read()[:2]}")
    return "the file is readable"


case(main, 240)
