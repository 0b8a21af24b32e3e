"""G26, G27: an order's members draw on its money on any number of shards, also after its time zone was changed.

An order of $100 a day moves to a zone where it is already tomorrow, by the steps of docs/orders.md: remove the daily
budget, move the members, set both again. The ledger has two shards. With --control the steps keep the same zone.
"""

import time

from lib.check import require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign
from lib.money import CONTROL
from lib.orders import ONE_LEDGER, buy, name_in, two_zones


def check() -> str:
    west, east = two_zones()
    zone, name = west if CONTROL else east, name_in(1, 2, "member")
    with local_cluster(regions=1, rtt="0", options=[*ONE_LEDGER, "--shards", "2"]) as cluster:
        cluster.api("PUT", "/v1/orders/o", {"advertiser": "acme", "daily_budget": "100", "time_zone": west})
        cluster.create([campaign(name, "1000", "1000.00", time_zone=west, order="o")])
        require(buy(cluster, name, 5, 20) == 5, "setup: the member does not bid")
        for path, patch in (
            ("/v1/orders/o", {"daily_budget": None}),
            (f"/v1/campaigns/{name}", {"time_zone": zone}),
            ("/v1/orders/o", {"daily_budget": "100", "time_zone": zone}),
        ):
            step = cluster.admin("PATCH", path, patch)
            if 400 <= step.status < 500 and not CONTROL:
                return f"the move was refused: {step}"
            require(step.status == 200, f"setup: {step}")
        time.sleep(3)
        bids = buy(cluster, name, 20, 30)
        print(cluster.api("GET", f"/v1/campaigns/{name}/funnel").text)
        order = cluster.api("GET", "/v1/orders/o/spend").json()
        figure = (
            f"after the move the member made {bids} of 20 bids, with up to 30 s for each; the order has "
            f"${order['budget']} a day, ${order['total_charged']} charged in all and ${order['total_held']} held"
        )
        require(bids == 20, figure)
        return figure


run(check)
