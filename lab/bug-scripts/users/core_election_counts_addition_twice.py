"""An addition that was sent once is made twice if the leader fails meanwhile, so `additions` is too high (U21).

Clients add one new user with each call, at a ledger node that does not lead, and never repeat a call. The leader
freezes for 3 s, up to four times. The audience must show no more additions than were sent. With --control each call
has an idempotency key.
"""

import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from lib.check import eventually, require, run
from lib.cluster import Node
from lib.small_cluster import CONTROL, small_cluster

PATH = "/v1/audiences/buyers"


def check() -> str:
    with small_cluster("--ledgers", "3", "--profiles", "--bidder-threads", "1", regions=2, rtt="150") as cluster:
        cluster.kill(*(node for node in cluster.nodes if node.role in ("bidder", "broker")))
        cluster.api("PUT", PATH, {"advertiser": "acme", "member_ttl": "1h"})
        headers = {"Authorization": f"Bearer {cluster.settings['admin_token']}", "Content-Type": "text/plain"}

        def add(node: Node) -> None:
            user = uuid.uuid4().hex
            key = {"Idempotency-Key": user} if CONTROL else {}
            cluster.client.call("POST", f"{node.admin_url}{PATH}/members", user.encode(), headers | key)

        sent = 0
        for _ in range(4):
            name = eventually(lambda: cluster.api("GET", "/v1/ledger/members").json()["shards"][0].get("leader"), 30)
            leader, follower, _ = sorted(cluster.ledgers, key=lambda node: node.name != name)
            with ThreadPoolExecutor(30) as pool:
                for _ in range(30):
                    pool.submit(add, follower)
                    sent += 1
                    time.sleep(0.04)
                with leader.frozen():
                    time.sleep(3)
            time.sleep(3)
            shown = cluster.api("GET", PATH).json()["additions"]
            figure = f"the audience shows {shown} additions, after {sent} calls with one user each"
            require(0 < shown <= sent, figure)
        return figure


run(check)
