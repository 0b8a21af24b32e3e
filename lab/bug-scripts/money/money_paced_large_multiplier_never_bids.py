"""A paced campaign buys impressions with a multiplier above 1,000 as its plan allows (M14, M40, M41, M44).

An `even` campaign has $30 for five minutes, so its plan pays for one $2 screen every 20 s. The screens count as 1,001
impressions. With `--control` they count as 1,000.
"""

import time
from datetime import UTC, datetime, timedelta

from lib.check import require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign, request
from lib.money import CONTROL, ask, deliver

FLIGHT_S, SECONDS = 300, 90
MULTIPLIER = 1_000 if CONTROL else 1_001


def check() -> str:
    with local_cluster(regions=1, rtt="0", options=["--ledgers", "1"]) as cluster:
        (bidder,) = cluster.bidders
        end = (datetime.now(UTC) + timedelta(seconds=FLIGHT_S)).strftime("%Y-%m-%dT%H:%M:%SZ")
        cluster.create([campaign("screens", "30", pacing="even", end_time=end)])
        start, won = time.monotonic(), 0
        while time.monotonic() < start + SECONDS:
            for bid in ask(cluster, bidder, request("screens", {"qty": {"multiplier": MULTIPLIER}})):
                deliver(cluster, bidder, bid, "2", str(MULTIPLIER))
                won += 1
            time.sleep(0.05)
        figure = f"{won} bids in {SECONDS} s, in which the plan pays for 4"
        require(won >= 3, figure)
        return figure


run(check)
