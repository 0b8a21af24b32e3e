"""A request that was given up at a frozen node does not undo a confirmed cut of the price.

A form sends all its fields: a lower budget, and the price as it stands. The node is frozen, and the sender gives up and
sends a lower budget and a lower price elsewhere. The freeze is short and the connection closed, or it is long and the
connection stays open, as behind a proxy. With --control the first patch leaves the price out.
"""

import json
import time
from functools import partial

from lib.admin_tools import CONTROL, call, leader_of, small_cluster, stored
from lib.check import require, run, run_parts
from lib.client import Connection
from lib.cluster import Cluster
from lib.fixtures import campaign

TRIES = 5


def give_up(cluster: Cluster, frozen_s: float, closes: bool) -> None:
    leader = leader_of(cluster)
    victim = next(node for node in cluster.ledgers if node != leader)
    token = {"Authorization": f"Bearer {cluster.settings['admin_token']}"}
    form = {"daily_budget": "900"} | ({} if CONTROL else {"bid_cpm": "20.00"})
    undone = 0
    for number in range(TRIES):
        name = f"sale-{closes}-{number}".lower()
        path = f"/v1/campaigns/{name}"
        cluster.create([campaign(name, budget="1100", cpm="20.00")])
        require(call(cluster, victim, "PATCH", path, {"daily_budget": "1000"}).status == 200, "setup: no edit")
        connection = Connection(cluster.client)
        time.sleep(0.5)
        with victim.frozen():
            began = time.monotonic()
            connection.send("PATCH", victim.admin_url + path, json.dumps(form).encode(), token)
            time.sleep(0.5)
            if closes:
                connection.close()
            cut = call(cluster, leader, "PATCH", path, {"daily_budget": "900", "bid_cpm": "0.50"})
            require(cut.status == 200, f"setup: the cut got {cut.status}")
            time.sleep(max(0, began + frozen_s - time.monotonic()))
        time.sleep(1.5)
        connection.close()
        undone += stored(cluster, name)["bid_cpm"] != "0.50"
    require(not undone, f"the price went back from 0.50 to 20.00 in {undone} of {TRIES} tries")


def check() -> str:
    with small_cluster() as cluster:
        return run_parts(
            {
                "closed, frozen for 0.7 s": partial(give_up, cluster, 0.7, True),
                "open, frozen for 3 s": partial(give_up, cluster, 3, False),
            }
        )


run(check)
