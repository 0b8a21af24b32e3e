"""B5: edits that waited at a frozen node loosen nothing that was confirmed since.

Probes and polls have queued at a frozen follower's port. Behind them wait a start and a resume whose senders have
closed their connections, and a raise whose connection is still open, as behind a proxy. The user then makes the
opposite edits at the leader, and the follower wakes. With --control nothing is queued ahead of the edits.
"""

import json
import socket
import time
from urllib.parse import urlsplit

from lib.admin_tools import CONTROL, call, leader_of, small_cluster, stored
from lib.check import Json, require, run
from lib.cluster import Cluster, Node
from lib.fixtures import campaign

QUEUED = 3_500  # The kernel's queue holds 4,096.
ROUNDS = 4


def send(cluster: Cluster, node: Node, method: str, path: str, body: Json | None = None) -> socket.socket:
    address, text = urlsplit(node.admin_url), json.dumps(body) if body else ""
    connection = socket.create_connection((address.hostname, address.port), 5)
    head = f"{method} {path} HTTP/1.1\r\nHost: ledger\r\nAuthorization: Bearer {cluster.settings['admin_token']}"
    connection.sendall(f"{head}\r\nContent-Length: {len(text)}\r\n\r\n{text}".encode())
    return connection


def one_round(cluster: Cluster) -> list[str]:
    """Returns the confirmed edits that were undone."""
    cluster.create([campaign("cut", "100"), campaign("paused", "100")])
    leader = leader_of(cluster)
    follower = next(node for node in cluster.ledgers if node.name != leader.name)
    time.sleep(1)
    with follower.frozen():
        for _ in range(0 if CONTROL else QUEUED):
            send(cluster, follower, "GET", "/v1/nodes").close()
        send(cluster, follower, "PUT", "/v1/bidding", {"enabled": True}).close()
        send(cluster, follower, "PATCH", "/v1/campaigns/paused", {"status": "active"}).close()
        kept_open = send(cluster, follower, "PATCH", "/v1/campaigns/cut", {"daily_budget": "900"})
        time.sleep(3)
        for edit in (
            ("PUT", "/v1/bidding", {"enabled": False}),
            ("PATCH", "/v1/campaigns/paused", {"status": "paused"}),
            ("PATCH", "/v1/campaigns/cut", {"daily_budget": "5"}),
        ):
            answer = call(cluster, leader, *edit)
            require(answer.status == 200, f"the leader answered {answer}")
        time.sleep(2)
    with kept_open:
        time.sleep(6)
    cut = stored(cluster, "cut")["daily_budget"]
    outcomes = {
        f"a cut to $5 became ${cut}": cut != "5.00",
        "a pause became a resume": stored(cluster, "paused")["status"] != "paused",
        "a stop of the whole fleet became a start": cluster.api("GET", "/v1/bidding").json()["enabled"],
    }
    return [text for text, undone in outcomes.items() if undone]


def check() -> str:
    with small_cluster() as cluster:
        for number in range(ROUNDS):
            undone = one_round(cluster)
            require(not undone, f"in round {number + 1}, once the follower woke, " + "; ".join(undone))
        return f"all confirmed edits held in {ROUNDS} rounds"


run(check)
