"""The rules of hooks, each with the ways to spoil a record so that it must break.

An event's *key* is its feed and its place, such as `landed 41`. `feeds` lists the events of each feed in their order,
as the cluster gave them after the last fault. `spans` has the times between which a client caused an event."""

import itertools
from collections.abc import Iterator

from record import within

Observations = Iterator[tuple[bool, str]]


def arrivals(hook: dict) -> list[str]:
    return list(dict.fromkeys(delivery["key"] for delivery in hook["deliveries"]))


def matches(hook: dict, event: dict) -> bool:
    is_covered = not hook["path"] or event["type"] == "tagged" or any(within(path, hook["path"]) for path in event["paths"])
    return event["type"] in hook["kinds"] and is_covered


def exactly_the_matching_events_arrive(run: dict) -> Observations:
    for name, hook in run["hooks"].items():
        wanted = {event["key"] for feed in run["feeds"] for event in feed if matches(hook, event)}
        got = {delivery["key"] for delivery in hook["deliveries"] if delivery["accepted"]}
        yield got == wanted, f"{name} lacks {sorted(wanted - got)[:5]}, and should not have got {sorted(got - wanted)[:5]}"


def each_feed_arrives_in_order(run: dict) -> Observations:
    orders = [[event["key"] for event in feed] for feed in run["feeds"]] + [arrivals(run["hooks"]["steady"])]
    for (name, hook), order in itertools.product(run["hooks"].items(), orders):
        places = {key: place for place, key in enumerate(order)}
        for earlier, later in itertools.pairwise(key for key in arrivals(hook) if key in places):
            yield places[earlier] < places[later], f"{name} got {earlier} before {later}"


def the_order_agrees_with_the_clients(run: dict) -> Observations:
    newest_start = 0
    for key in (key for key in arrivals(run["hooks"]["steady"]) if key in run["spans"]):
        start, end = run["spans"][key]
        yield end > newest_start, f"{key} came after an event that was caused later"
        newest_start = max(newest_start, start)


def later_events_wait(run: dict) -> Observations:
    for name, hook in run["hooks"].items():
        accepted: set[str] = set()
        waiting = None
        for delivery in hook["deliveries"]:
            if delivery["key"] not in accepted:
                yield waiting in (None, delivery["key"]), f"{name} got {delivery['key']} before it accepted {waiting}"
                waiting = None if delivery["accepted"] else delivery["key"]
                accepted.update([delivery["key"]] * delivery["accepted"])


def deliveries_are_signed_and_right(run: dict) -> Observations:
    events = {event["key"]: event for feed in run["feeds"] for event in feed}
    for name, hook in run["hooks"].items():
        ids: dict[str, str] = {}
        keys: dict[str, str] = {}
        for delivery in hook["deliveries"]:
            key, id = delivery["key"], delivery["id"]
            is_right = delivery["is_signed"] and ids.setdefault(key, id) == id and keys.setdefault(id, key) == key
            if key in events and events[key]["type"] in ("landed", "saved"):
                is_right &= sorted(delivery["paths"]) == sorted(
                    path for path in events[key]["paths"] if within(path, hook["path"])
                )
            yield is_right, f"{name} got {delivery}"


def deliveries(run: dict, name: str = "steady") -> list[dict]:
    return run["hooks"][name]["deliveries"]


def refuse_the_first_event(run: dict) -> None:
    for delivery in deliveries(run):
        delivery["accepted"] = delivery["key"] != deliveries(run)[0]["key"]


RULES = [
    (
        "P287 P378 P379",
        exactly_the_matching_events_arrive,
        {
            "a refused event is dropped": refuse_the_first_event,
            "a path does not filter": lambda run: deliveries(run, "folder").extend(deliveries(run)),
        },
    ),
    (
        "P287 P378",
        each_feed_arrives_in_order,
        {"a hook gets the last event first": lambda run: deliveries(run, "flaky").insert(0, deliveries(run, "flaky")[-1])},
    ),
    (
        "P287 P378",
        the_order_agrees_with_the_clients,
        {"events come feed by feed": lambda run: deliveries(run).sort(key=lambda delivery: delivery["key"].split()[0])},
    ),
    ("P287 P378 P379", later_events_wait, {"an event passes a refused one": refuse_the_first_event}),
    (
        "P287 P380",
        deliveries_are_signed_and_right,
        {
            "a signature is wrong": lambda run: deliveries(run)[0].update(is_signed=False),
            "a repeated event has a new id": lambda run: deliveries(run).append(deliveries(run)[0] | {"id": "planted"}),
            "two events share an id": lambda run: deliveries(run)[-1].update(id=deliveries(run)[0]["id"]),
            "the paths are missing": lambda run: [delivery.update(paths=[]) for delivery in deliveries(run)],
        },
    ),
]
