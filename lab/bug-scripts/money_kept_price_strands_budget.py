#!/usr/bin/env python3
"""Money that a bidder keeps for a large impression comes back when ordinary requests need it (M40, M44, M46).

An `asap` campaign has $50, and every bid wins. One bidder gets a single request that would cost $30, and then one every
5 s that would cost $60, which the campaign can never afford. The other bidder has $1 of ordinary requests a second.
`--control` leaves out the $60 requests.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from lib.check import require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign, request
from money_common import CONTROL, ask, deliver, one_bid

BUDGET, CPM, SECONDS = 50, "40", 90
IMPS = [{"id": str(number), "banner": {"w": 300, "h": 250}} for number in range(5)]


def check() -> str:
    with local_cluster(regions=1, bidders=2, rtt="0", options=["--ledgers", "1"]) as cluster:
        screens, pages = cluster.bidders
        cluster.create([campaign("warm")])
        for bidder in cluster.bidders:
            one_bid(cluster, bidder, "warm")
        cluster.create([campaign("shop", str(BUDGET), CPM)])
        time.sleep(3)
        require(not ask(cluster, screens, request("shop", {"qty": {"multiplier": 750}})), "setup: $30 stood ready")
        start = last_bid = time.monotonic()
        huge_at = start + 2
        with ThreadPoolExecutor(16) as notices:
            while (now := time.monotonic()) < start + SECONDS:
                if now > huge_at and not CONTROL:
                    huge_at += 5
                    require(not ask(cluster, screens, request("shop", {"qty": {"multiplier": 1_500}})), "overspent")
                for bid in ask(cluster, pages, request("shop") | {"imp": IMPS}):
                    last_bid = now
                    notices.submit(deliver, cluster, pages, bid, CPM)
                time.sleep(0.2)
        spend = cluster.spend("shop")
        figure = (
            f"${spend['charged']} of ${BUDGET} is spent and ${spend['held']} is held, with no bid open,"
            f" and none made for {time.monotonic() - last_bid:.0f} s"
        )
        require(spend["charged"] >= BUDGET - 1, figure)
        return figure


run(check)
