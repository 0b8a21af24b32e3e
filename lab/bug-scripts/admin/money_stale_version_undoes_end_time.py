"""A write that names a stale version must get 412, or change nothing (A12, A13).

Two regions are 100 ms apart, and nothing fails. One client changes a campaign's end or name and gets 200. Straight
after that, another saves the campaign as it had read it before, under that older version, at a node that does not
lead. With --control the second client waits two seconds.
"""

import time
from collections.abc import Mapping

from lib.check import Json, require, run
from lib.cluster import Cluster, Node
from lib.fixtures import campaign
from lib.money_common import CONTROL, at, fleet, leader_and_followers

EARLIER, END, LATER = "2037-02-01T00:00:00Z", "2037-03-01T00:00:00Z", "2037-04-01T00:00:00Z"
ROUNDS = 4
STALE = {"If-Match": '"1"'}
# The first write, and the second's method, query and headers.
CASES: dict[str, tuple[Json, str, str, Mapping[str, str]]] = {
    "an earlier end, by PATCH": ({"end_time": EARLIER}, "PATCH", "", STALE),
    "an earlier end, by PUT": ({"end_time": EARLIER}, "PUT", "", STALE),
    "a later end": ({"end_time": LATER}, "PUT", "", STALE),
    "a name": ({"name": "new"}, "PATCH", "", STALE),
    "an end, by If-None-Match": ({"end_time": EARLIER}, "PUT", "", {"If-None-Match": "*"}),
    "an end, by a false if_status": ({"end_time": EARLIER}, "PATCH", "?if_status=paused", {}),
}


def undoes_end_of_order(cluster: Cluster, leader: Node, far: Node, path: str) -> bool:
    cluster.api("PUT", path, {"advertiser": "acme", "total_budget": "100", "end_time": END})
    at(cluster, far, "GET", path)
    if at(cluster, leader, "PATCH", path, {"end_time": LATER}).status != 200:
        return False
    time.sleep(2 if CONTROL else 0)
    at(cluster, far, "PATCH", f"{path}?if_total_budget=50", {"end_time": END})
    return cluster.api("GET", path).json()["end_time"] != LATER


def check() -> str:
    with fleet("--ledgers", "3", regions=2, rtt="100") as cluster:
        leader, *followers = leader_and_followers(cluster)
        far = next((node for node in followers if node.region != leader.region), followers[0])
        names = [f"c{number}" for number in range(ROUNDS * len(CASES))]
        cluster.create([campaign(name, end_time=END) | {"name": "old"} for name in [*names, "warm"]])
        for number in range(10):
            at(cluster, far, "PATCH", "/v1/campaigns/warm", {"name": str(number)})
        undone = dict.fromkeys(CASES, 0)
        for case, (first, method, query, headers) in [*CASES.items()] * ROUNDS:
            path = f"/v1/campaigns/{names.pop()}"
            read = at(cluster, far, "GET", path).json()
            read = {key: value for key, value in read.items() if key not in ("version", "warnings")}
            if at(cluster, far, "PATCH", path, first).status != 200:
                continue
            time.sleep(2 if CONTROL else 0)
            second = at(
                cluster,
                far,
                method,
                path + query,
                read if method == "PUT" else {key: read[key] for key in first},
                headers,
            )
            now = cluster.api("GET", path).json()
            if any(now[key] != value for key, value in first.items()):
                undone[case] += 1
                print(f"{case}: the second write got {second.status}, and the campaign is at version {now['version']}")
        undone["an order's later end, by a false if_total_budget"] = sum(
            undoes_end_of_order(cluster, leader, far, f"/v1/orders/o{number}") for number in range(ROUNDS)
        )
        figure = (
            f"{sum(undone.values())} of {ROUNDS * len(undone)} confirmed edits were undone by a write whose condition"
            " was false"
        )
        require(
            not any(undone.values()), f"{figure}: " + "; ".join(f"{case} {count}" for case, count in undone.items())
        )
        return figure


run(check)
