#!/usr/bin/env python3
"""A folder is added as the second blob store. During the restarts of step 4, the lead passes to a replica that has the
new configuration, and then to one that does not have it yet. "A running cluster can add a second blob store and fill
it." With CONTROL=1 the lead stays where it is until the last restart."""

from ops_lib import *

CONTROL = os.environ.get("CONTROL") == "1"


def elect(site, wanted):
    """Pauses the leader until one of the wanted replicas leads."""
    for _ in range(30):
        if (leader := site.leader()) in wanted:
            return time.sleep(3)  # A new leader seals its folders at once.
        site.processes[leader].send_signal(signal.SIGSTOP)
        until(lambda: any(site.status(it).get("role") == "leader" for it in site.replicas if it != leader), "an election")
        site.processes[leader].send_signal(signal.SIGCONT)
        until(lambda: site.status(leader).get("role") == "follower", "the old leader to follow")
        site.wait(*site.replicas)
    raise Stuck(f"none of {wanted} has got the lead")


def main(tmp):
    site, second = Site(tmp), tmp / "second"
    site.land({"a.txt": "one"})
    (second / "founders").mkdir(parents=True)
    site.description.write_text(site.description.read_text() + f'[second_store]\nfolder = "{second}"\n')
    site.ok("init", site.description, "--dir", site.admin)
    leader = site.leader()
    followers = [node for node in site.replicas if node != leader]
    site.roll(*followers)
    if not CONTROL:
        elect(site, followers), elect(site, [leader])
    site.roll(leader)

    status = lambda: site.ok("cluster", "status", "--dir", site.admin)
    is_filled = within(40, lambda: "Both blob stores are up. Every content is in both" in status())
    seals = [sorted(it.name.split("-")[-1] for it in store.glob("founders/seal-*")) for store in (site.root / "store", second)]
    expect(is_filled, f"the status says {status().splitlines()[1:3]}, and the stores have the seals {seals}")
    return "the second store is filled"


case(main, 240)
