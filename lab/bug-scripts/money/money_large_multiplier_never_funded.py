"""An `asap` campaign bids on a multiplier of up to a million while it has free money (M14, M40, M46).

Once a second, a screen counts as 5,000 impressions: $50 of a $1,000 budget at a $10 CPM. Every bid wins. `--control`
has a screen of 1,000 impressions at a $50 CPM, which costs the same.
"""

import time

from lib.check import require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign, request
from lib.money import CONTROL, ask, deliver, one_bid

REQUESTS = 15
MULTIPLIER, CPM = (1_000, "50") if CONTROL else (5_000, "10")


def check() -> str:
    with local_cluster(regions=2, bidders=3, rtt="0", options=["--ledgers", "1", "--bidder-threads", "1"]) as cluster:
        bidder = cluster.bidders[0]
        cluster.create([campaign("warm"), campaign("screens", "1000", CPM)])
        one_bid(cluster, bidder, "warm")
        time.sleep(3)
        bids = 0
        for _ in range(REQUESTS):
            for bid in ask(cluster, bidder, request("screens", {"qty": {"multiplier": MULTIPLIER}})):
                deliver(cluster, bidder, bid, CPM, str(MULTIPLIER))
                bids += 1
            time.sleep(1)
        free = cluster.api("GET", "/v1/campaigns/screens/money").json()["free"]
        funnel = cluster.api("GET", "/v1/campaigns/screens/funnel").json()["summary"]
        figure = f"{bids} bids for {REQUESTS} requests of $50 each, with ${free} free; /funnel: {funnel}"
        require(bids >= REQUESTS // 2, figure)
        return figure


run(check)
