"""M47: standing bids cover a page from the first request, also in a fleet that has just become ready.

A campaign of $1 M is created as soon as the cluster is up, bids once, and gets 20 requests 2 s later.
With --control the cluster is 40 s old first.
"""

import sys
import time

from lib.check import require, run
from lib.cluster import local_cluster
from lib.exchange import Exchange
from lib.fixtures import campaign

PAGE = 20


def check() -> str:
    with local_cluster(rtt="0", window_s=15) as cluster:
        exchange, bidder = Exchange(cluster), cluster.bidders[0]
        time.sleep(40 if "--control" in sys.argv else 0)
        cluster.create([campaign("sale")])
        exchange.get_bid("sale", bidder)
        time.sleep(2)
        bids = sum(len(exchange.ask(bidder, "sale").bids) for _ in range(PAGE))
    result = f"{bids} of {PAGE} requests got a bid"
    require(bids == PAGE, result)
    return result


run(check)
