#!/usr/bin/env python3
"""B5, R15, M49: a cut to what a campaign has been billed stops its bids, also if those wins were refused.

A campaign and an order have $200 each. Each bids $60, whose wins come past the horizon, and is then cut to $60. Neither
may bid 4 s later. With --control the wins come in time.
"""

import time

from lib.check import require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign
from money_common import CONTROL, notify
from money_orders_common import ONE_LEDGER, bids_of, buy

BIDS, PAST_HORIZON_S = 60, 32


def check() -> str:
    with local_cluster(regions=1, rtt="0", window_s=5, options=[*ONE_LEDGER, "--horizon", "20s"]) as cluster:
        cluster.api("PUT", "/v1/orders/o", {"advertiser": "acme", "total_budget": "200"})
        cluster.create([campaign("sale", "200", "1000.00"), campaign("member", "1000", "1000.00", order="o")])
        bids = bids_of(cluster, "sale", BIDS, 20) + bids_of(cluster, "member", BIDS, 20)
        require(len(bids) == 2 * BIDS, f"setup: {len(bids)} bids")
        time.sleep(0 if CONTROL else PAST_HORIZON_S)
        answers = {notify(cluster, cluster.bidders[0], bid, "1000") for bid in bids}
        require(answers == {204 if CONTROL else 410}, f"setup: the wins got {answers}")
        time.sleep(3)
        cluster.api("PATCH", "/v1/campaigns/sale", {"daily_budget": str(BIDS)})
        cluster.api("PATCH", "/v1/orders/o", {"total_budget": str(BIDS)})
        time.sleep(4)
        own, of_order = buy(cluster, "sale", 200, 2), buy(cluster, "member", 200, 2)
        figure = f"4 s after a cut to the $60 already billed, a campaign bid ${own} more and an order ${of_order} more"
        require(own == of_order == 0, figure)
        return figure


run(check)
