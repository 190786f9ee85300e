"""What the cases about a caller's memory share."""

from log_lib import *


def peak_mib(node):
    """The most memory that a node has held since the last call."""
    peak = int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{node['pid']}/status").read_text())[1]) >> 10
    Path(f"/proc/{node['pid']}/clear_refs").write_text("5")
    return peak


def growth_mib(node, work):
    """By how much a node grows at most during `work`."""
    peak_mib(node)
    before = peak_mib(node)
    work()
    return peak_mib(node) - before


def land_of_many_files(name, count, path_of):
    return {
        "change_id": name,
        "base": 0,
        "changes": [{"path": f"{name}/{path_of(number)}", "text": ""} for number in range(count)],
    }
