"""An `even` campaign stays near its plan when its slow notices don't all take equally long (M40, M41).

It has $100 for an hour. Every bid wins at $0.02, and its notice takes between 20 s and three minutes, so none is
prompt and all are inside the window. With `--control` each takes 100 s, which is their mean.
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

from lib.check import require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign, request
from lib.money import CONTROL, ask, deliver, one_bid

BUDGET, CPM, FLIGHT_S, SECONDS = 100, "20", 3_600, 150
DELAYS_S = (100, 100) if CONTROL else (20, 180)
IMPS = [{"id": str(number), "banner": {"w": 300, "h": 250}} for number in range(5)]


def check() -> str:
    with local_cluster(regions=1, rtt="0", options=["--ledgers", "1"]) as cluster:
        (bidder,) = cluster.bidders
        cluster.create([campaign("warm")])
        one_bid(cluster, bidder, "warm")
        end = (datetime.now(UTC) + timedelta(seconds=FLIGHT_S)).strftime("%Y-%m-%dT%H:%M:%SZ")
        cluster.create([campaign("video", str(BUDGET), CPM, pacing="even", end_time=end)])
        waiting, start, chance = [], time.monotonic(), random.Random(1)
        with ThreadPoolExecutor(16) as notices:
            while (now := time.monotonic()) < start + SECONDS:
                for bid in ask(cluster, bidder, request("video") | {"imp": IMPS}):
                    waiting.append((now + chance.uniform(*DELAYS_S), bid))
                waiting.sort(key=lambda each: -each[0])
                while waiting and waiting[-1][0] <= now:
                    notices.submit(deliver, cluster, bidder, waiting.pop()[1], CPM)
                time.sleep(0.1)
            for _, bid in waiting:
                notices.submit(deliver, cluster, bidder, bid, CPM)
        charged, planned = cluster.spend("video")["charged"], BUDGET * SECONDS / FLIGHT_S
        figure = f"{SECONDS} s of an hour cost ${charged} of ${BUDGET}, where the plan has ${planned:.2f}"
        require(charged <= planned + 10, figure)  # what the README allows a new campaign or a short flight
        return figure


run(check)
