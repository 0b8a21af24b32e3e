"""An `even` campaign whose impressions count as many stays near its plan when notices are slow (M40, M41).

It has $100 for an hour. Every impression counts as 10 and costs $0.02, every bid wins, and each notice takes a minute.
With `--control` an impression counts as one, and costs the same.
"""

import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

from lib.check import require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign, request
from lib.money import CONTROL, ask, deliver, one_bid

BUDGET, FLIGHT_S, DELAY_S, SECONDS = 100, 3_600, 60, 150
MULTIPLIER, CPM = (1, "20") if CONTROL else (10, "2")
IMPS = [{"id": str(n), "banner": {"w": 300, "h": 250}, "qty": {"multiplier": MULTIPLIER}} for n in range(5)]


def check() -> str:
    with local_cluster(regions=1, rtt="0", options=["--ledgers", "1"]) as cluster:
        (bidder,) = cluster.bidders
        cluster.create([campaign("warm")])
        one_bid(cluster, bidder, "warm")
        end = (datetime.now(UTC) + timedelta(seconds=FLIGHT_S)).strftime("%Y-%m-%dT%H:%M:%SZ")
        cluster.create([campaign("screens", str(BUDGET), CPM, pacing="even", end_time=end)])
        waiting, start = deque(), time.monotonic()
        with ThreadPoolExecutor(16) as notices:
            while (now := time.monotonic()) < start + SECONDS:
                waiting += [(now + DELAY_S, bid) for bid in ask(cluster, bidder, request("screens") | {"imp": IMPS})]
                while waiting and waiting[0][0] <= now:
                    notices.submit(deliver, cluster, bidder, waiting.popleft()[1], CPM, str(MULTIPLIER))
                time.sleep(0.1)
            for _, bid in waiting:
                notices.submit(deliver, cluster, bidder, bid, CPM, str(MULTIPLIER))
        charged, planned = cluster.spend("screens")["charged"], BUDGET * SECONDS / FLIGHT_S
        figure = f"{SECONDS} s of an hour cost ${charged} of ${BUDGET}, where the plan has ${planned:.2f}"
        require(charged <= planned + 5, figure)  # docs/pacing.md allows about 2%
        return figure


run(check)
