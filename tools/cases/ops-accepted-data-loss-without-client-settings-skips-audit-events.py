#!/usr/bin/env python3
"""P277: the audit stream "has one event for each acknowledged sign-in, token, ...".

The cluster's folder has lost `client.toml`. An accepted loss of data then gives the regional cache a new token, which must
get its event. With CONTROL=1 the file is there."""

from ops_lib import *


def main(tmp):
    site = Site(tmp, caches=1)
    count = lambda: site.ok("audit").count('name="cache:cache-1"')
    site.land({"a": "1"})
    before = count()
    site.lose("replica-2"), site.lose("replica-3")
    if os.environ.get("CONTROL") != "1":
        (site.admin / "client.toml").unlink()
    until(lambda: site.say("cluster", "accept-data-loss", "--dir", site.admin, "--yes")[0] == 0, "the accepted loss", 40)
    site.roll("replica-1", "cache-1")
    site.ok("cluster", "status", "--dir", site.admin)
    expect(count() > before, "the cache's new token has no event")
    return "the cache's new token has its event"


case(main)
