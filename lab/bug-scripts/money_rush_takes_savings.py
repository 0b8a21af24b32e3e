#!/usr/bin/env python3
"""After a quiet spell a paced campaign spreads what is left, even if it once missed a large impression (M42).

An `even` campaign has $100 for ten minutes. It gets one request that would cost $15, and then none for 110 s. Then
come ordinary ones, which all win and are told at once. `--control` leaves out the large request.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

from lib.check import require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign, request
from money_common import CONTROL, ask, deliver, one_bid

BUDGET, CPM, FLIGHT_S, QUIET_S, RUSH_S = 100, "50", 600, 110, 10
IMPS = [{"id": str(number), "banner": {"w": 300, "h": 250}} for number in range(10)]


def check() -> str:
    with local_cluster(regions=1, rtt="0", options=["--ledgers", "1"]) as cluster:
        (bidder,) = cluster.bidders
        cluster.create([campaign("warm")])
        deliver(cluster, bidder, one_bid(cluster, bidder, "warm"), "2")
        end = (datetime.now(UTC) + timedelta(seconds=FLIGHT_S)).strftime("%Y-%m-%dT%H:%M:%SZ")
        cluster.create([campaign("shop", str(BUDGET), CPM, pacing="even", end_time=end)])
        time.sleep(3)
        if not CONTROL:
            require(not ask(cluster, bidder, request("shop", {"qty": {"multiplier": 300}})), "setup: $15 stood ready")
        time.sleep(QUIET_S)
        start = time.monotonic()
        with ThreadPoolExecutor(16) as notices:
            while time.monotonic() < start + RUSH_S:
                for bid in ask(cluster, bidder, request("shop") | {"imp": IMPS}):
                    notices.submit(deliver, cluster, bidder, bid, CPM)
                time.sleep(0.1)
        charged, planned = cluster.spend("shop")["charged"], BUDGET * RUSH_S / (FLIGHT_S - QUIET_S)
        figure = f"a rush of {RUSH_S} s cost ${charged} of ${BUDGET}, where the plan has ${planned:.2f}"
        require(charged <= planned + 4, figure)  # the lead of 0.5% and 6 s, and 1.5% for a rush
        return figure


run(check)
