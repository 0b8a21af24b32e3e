"""A paced campaign goes on bidding when a region comes back and forwards the wins that it spooled (L6, M41, M42).

An `even` campaign with a plan of six hours wins one bid in ten, in two regions, and each notice takes 2.5 s. One
region is cut off for 60 s. With --control it is not. With --late there is no cut, and for 30 s the exchange holds its
notices back.
"""

import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

from lib.check import require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign, request
from lib.money import CONTROL, ask, notify, one_bid

CUT_S, HEAL_S, END_S, STEP_S = 60, 120, 300, 10
LATE = "--late" in sys.argv
IMPS = [{"id": str(number), "banner": {"w": 300, "h": 250}} for number in range(40)]


def check() -> str:
    with local_cluster(regions=3, options=["--ledgers", "3", "--bidder-threads", "1"]) as cluster:
        bidders = [cluster.bidders[0], cluster.bidders[-1]]
        cluster.create([campaign("warm")])
        for bidder in bidders:
            one_bid(cluster, bidder, "warm")
        end = (datetime.now(UTC) + timedelta(hours=6)).strftime("%Y-%m-%dT%H:%M:%SZ")
        cluster.create([campaign("sale", "350", pacing="even", end_time=end)])
        faults = [(CUT_S, lambda: cluster.partition(bidders[1].region)), (HEAL_S, cluster.heal)]
        faults = [] if CONTROL or LATE else faults
        waiting, start, chance = [], time.monotonic(), random.Random(1)
        counts, last, gap = [0] * (END_S // STEP_S), HEAL_S, (0.0, 0.0)
        with ThreadPoolExecutor(64) as pool:
            while (now := time.monotonic() - start) < END_S:
                if faults and faults[0][0] <= now:
                    pool.submit(faults.pop(0)[1])
                for bidder in bidders:
                    for bid in ask(cluster, bidder, request("sale") | {"imp": IMPS}):
                        counts[int(now // STEP_S)] += 1
                        gap, last = max(gap, (now - last, last)), max(now, HEAL_S)
                        if chance.random() < 0.1:
                            waiting.append((HEAL_S if LATE and HEAL_S - 30 < now < HEAL_S else now + 2.5, bidder, bid))
                for _, bidder, bid in [each for each in waiting if each[0] <= now]:
                    pool.submit(notify, cluster, bidder, bid, "2.00")
                waiting = [each for each in waiting if each[0] > now]
                time.sleep(0.1)
        gap = max(gap, (END_S - last, last))
        print(f"bids in each {STEP_S} s:", *counts)
        free = cluster.api("GET", "/v1/campaigns/sale/money").json()["free"]
        require(float(free) > 100, f"setup: only ${free} is free")
        shown = f"with ${free} free, no region bid for {gap[0]:.0f} s, from {gap[1]:.0f} s of {END_S}"
        require(gap[0] < 60, shown)
        return shown


run(check)
