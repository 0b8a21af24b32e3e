"""A bidder that pauses for a second as its broker freezes moves before its permit ends (L2, L5).

The bidder wakes with about 0.4 s of its permit left, and two other brokers work. Only prompt no-bids after it woke
count. With --control only the broker freezes. SERVERS may name another checkout to run the nodes from.
"""

import os
import time

from lib.check import require, run
from lib.cluster import local_cluster
from lib.exchange import Auction, Exchange
from lib.fixtures import campaign
from lib.refusals import CONTROL, named

REGION, PAUSE_S, ROUNDS = "eu-west", 1.0, 5


def longest_gap(auctions: list[Auction]) -> float:
    """Of prompt no-bids in a row. Slow answers end a run, so a stalled machine shows none."""
    longest, start, last = 0.0, None, 0.0
    for auction in sorted(auctions, key=lambda each: each.call.began):
        call = auction.call
        if auction.bids:
            start = None
        elif call.status == 204 and call.answered - call.began < 0.04:
            start = call.began if start is None or call.began - last > 0.2 else start
            longest, last = max(longest, call.began - start), call.began
    return longest


def check() -> str:
    servers = os.environ.get("SERVERS")
    with local_cluster(regions=3, options=["--servers", servers] if servers else []) as cluster:
        cluster.create([campaign("sale")])
        exchange, (bidder,), gaps = Exchange(cluster), cluster.bidders_in(REGION), []
        exchange.warm_up("sale")
        with exchange.traffic(["sale"], 100, regions=[REGION], threads=4):
            for _ in range(ROUNDS):
                time.sleep(10)  # It moves back, and forgets its last leases.
                first = len(exchange.auctions)
                with named(cluster, f"{REGION}-broker-1").frozen():
                    if not CONTROL:
                        with bidder.frozen():
                            time.sleep(PAUSE_S)
                    time.sleep(3)
                gaps.append(round(longest_gap(exchange.auctions[first:]), 2))
        shown = f"the longest gaps in {REGION}'s bidding were {gaps} s"
        require(max(gaps) < 0.25, shown)
        return shown


run(check)
