"""G27, G26, M59: an order's unbid money is gathered for an impression that needs most of it, on any number of shards.

An order of $100 has spent nothing, and has a member in each of two shards. One is offered a screen that counts as 9,700
impressions, and so costs $97, again and again. With --control the ledger has one shard.
"""

import time

from lib.check import require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign
from lib.money import CONTROL
from lib.orders import ONE_LEDGER, bids_of, name_in


def check() -> str:
    idle, screen = name_in(0, 2, "idle"), name_in(1, 2, "screen")
    with local_cluster(regions=1, rtt="0", options=[*ONE_LEDGER, "--shards", "1" if CONTROL else "2"]) as cluster:
        cluster.api("PUT", "/v1/orders/o", {"advertiser": "acme", "total_budget": "100"})
        cluster.create([campaign(name, "1000", "10.00", order="o") for name in (idle, screen)])
        time.sleep(5)  # both get their standing bids
        bids = bids_of(cluster, screen, 1, 45, imp={"qty": {"multiplier": 9700}})
        order = cluster.api("GET", "/v1/orders/o/spend").json()
        figure = (
            f"an impression of $97 got {len(bids)} bids in up to 45 s; "
            f"the order of $100 has ${order['total_charged']} charged and ${order['total_held']} held"
        )
        require(bids, figure)
        return figure


run(check)
