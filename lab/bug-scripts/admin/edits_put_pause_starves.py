"""A7, B5: a PUT that pauses a campaign takes hold within 2 s, however many other edits there are.

A budget tool tops one campaign up by a dollar, one patch after another. Someone far from the leader pauses it with a
PUT that names no version. With --control the tool tops up another campaign.
"""

import json
import sys
import threading
import time

from lib import client
from lib.check import require, run
from lib.client import Call
from lib.cluster import Cluster, Node, local_cluster
from lib.fixtures import campaign, request

CONTROL = "--control" in sys.argv
client.TIMEOUT_S = 40


def send(cluster: Cluster, node: Node, method: str, name: str, body: object) -> Call:
    headers = {"Authorization": f"Bearer {cluster.settings['admin_token']}", "Content-Type": "application/json"}
    return cluster.client.call(method, f"{node.admin_url}/v1/campaigns/{name}", json.dumps(body).encode(), headers)


def by_distance(cluster: Cluster) -> list[Node]:
    def seconds(node: Node) -> float:
        calls = [send(cluster, node, "PATCH", "other", {"bid_cpm": f"{price}.00"}) for price in (3, 4, 5)]
        return min(call.answered - call.began for call in calls)

    return sorted(cluster.ledgers, key=seconds)


def check() -> str:
    with local_cluster(regions=3) as cluster:
        cluster.create([campaign("sale", budget="1000"), campaign("other", budget="1000")])
        near, *_, far = by_distance(cluster)
        done = threading.Event()
        top_ups: list[Call] = []
        bids: list[float] = []

        def top_up() -> None:
            while not done.wait(0.02):
                body = {"daily_budget": str(1001 + len(top_ups))}
                top_ups.append(send(cluster, near, "PATCH", "other" if CONTROL else "sale", body))

        def bid() -> None:
            while not done.wait(0.05):
                body = json.dumps(request("sale")).encode()
                call = cluster.client.call("POST", cluster.bidders[0].bid_url, body, client.JSON)
                if call.status == 200:
                    bids.append(call.began)

        threads = [threading.Thread(target=work, daemon=True) for work in (top_up, bid)]
        for thread in threads:
            thread.start()
        time.sleep(4)
        require(bids, "setup: the campaign never bid")
        pause = send(cluster, far, "PUT", "sale", campaign("sale", budget="1000", status="paused"))
        time.sleep(8)
        done.set()
        for thread in threads:
            thread.join()
        took = pause.answered - pause.began
        late = [round(at - pause.began, 1) for at in bids if at > pause.began + 2]
        status = cluster.api("GET", "/v1/campaigns/sale").json()["status"]
        rate = len(top_ups) / (top_ups[-1].answered - top_ups[0].began)
        figure = f"beside {rate:.1f} top-ups a second the pause got {pause.status} in {took:.1f} s, and it is {status}"
        require(
            pause.status == 200 and not late and took < 3,
            f"{figure}, with {len(late)} bids after 2 s, from {late[:1]} s: {pause.text[:150]}",
        )
        return figure


run(check)
