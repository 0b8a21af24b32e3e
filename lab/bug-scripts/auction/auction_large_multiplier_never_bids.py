"""M14, M46: a multiplier of up to a million gets a bid, and money follows demand within 2 s.

An asap campaign with $1 M unspent is offered a screen with an audience of 20,000, which costs $40, twice a second for
20 s. With --control the audience is 1,000.
"""

import time

from lib.check import require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign, request
from lib.money import CONTROL, ask, one_bid

MULTIPLIER = 1_000 if CONTROL else 20_000
REQUESTS = 40


def check() -> str:
    with local_cluster(regions=1, rtt="0") as cluster:
        bidder = cluster.bidders[0]
        cluster.create([campaign("screens")])
        one_bid(cluster, bidder, "screens")
        bids = 0
        for _ in range(REQUESTS):
            bids += len(ask(cluster, bidder, request("screens", {"qty": {"multiplier": MULTIPLIER}})))
            time.sleep(0.5)
        free = cluster.api("GET", "/v1/campaigns/screens/money").json()["free"]
        summary = cluster.api("GET", "/v1/campaigns/screens/funnel").json()["summary"]
        figure = f"{bids} bids on {REQUESTS} requests, with ${free} free. The funnel says: {summary}"
        require(bids >= REQUESTS // 2, figure)
        return figure


run(check)
