"""A bid that loses without a notice holds its price for the window and about 20 s (M10, R3).

A campaign gets steady requests and wins none. Its budget is a little more than those bids hold, so it always bids.
The broker is killed and started again at once. No win waits anywhere. With --control the broker is left alone.
"""

import time

from lib.check import require, run
from lib.cluster import local_cluster
from lib.exchange import Exchange
from lib.fixtures import campaign
from lib.refusals import CONTROL, named

WINDOW_S, RATE = 60, 5
BUDGET = f"{RATE * (WINDOW_S + 45) * 0.002:.2f}"


def check() -> str:
    with local_cluster(regions=1, rtt="0", window_s=WINDOW_S, options=["--ledgers", "1"]) as cluster:
        cluster.create([campaign("sale", budget=BUDGET)])
        exchange = Exchange(cluster)
        exchange.get_bid("sale")
        times: list[float] = []
        with exchange.traffic(["sale"], RATE, lambda _: times.append(time.monotonic()), threads=2):
            time.sleep(WINDOW_S + 20)
            if not CONTROL:
                cluster.kill(broker := named(cluster, "us-east-broker-1"))
                cluster.start(broker)
            since = time.monotonic()
            time.sleep(WINDOW_S + 45)
        moments = [since, *(each for each in times if each > since), time.monotonic()]
        gap = max(later - earlier for earlier, later in zip(moments, moments[1:]))
        shown = f"{len(moments) - 2} bids in {WINDOW_S + 45} s, and the longest gap was {gap:.0f} s"
        require(gap < 20, shown)
        return shown


run(check)
