#!/usr/bin/env python3
"""The guide to operations says that a change "lists what you must do on each machine". After the removal of the last search
node, the list names files to copy that the command has just deleted. With CONTROL=1 another search node stays."""

from ops_lib import *


def main(tmp):
    site = Site(tmp, replicas=1, caches=1)
    for n in range(2 if os.environ.get("CONTROL") == "1" else 1):
        address = ("--host", "127.0.0.1", "--port", site.port + 20 + n)
        site.ok("cluster", "add-search-node", f"search-{n + 1}", *address, "--dir", site.admin)
    steps = json.loads(site.ok("cluster", "remove-search-node", "search-1", "--dir", site.admin, "--json"))["steps_left"]
    missing = [path for text in steps for path in re.findall(r"copy in (\S+)\.$", text) if not Path(path).exists()]
    expect(not missing, f"the operator is told to copy {len(missing)} files that do not exist: {missing}")
    return "every file to copy exists"


case(main)
