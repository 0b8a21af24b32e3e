#!/usr/bin/env python3
"""An `even` campaign with too few matches bids on all of them, though its first bids lose (M41).

There is no fault, and each notice comes after 1 s. Two campaigns of $50 a day at a $10 CPM get two matches a second
and win one bid in fifty, which spends less than their plan. The first win of one is its 50th bid. The other wins its
10th bid, and next its 110th. With --control every tenth bid wins, at a fifth of the price, so they spend as much.
"""

import os
import time

from lib.check import require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign, request
from money_common import CONTROL, ask, notify, one_bid

END_S, STEP_S = int(os.environ.get("END_S", 180)), 10
IMPS = [{"id": str(number), "banner": {"w": 300, "h": 250}} for number in range(2)]
WINNING = {"none-yet": {*range(50, 5000, 50)}, "one-win": {10, *range(110, 5000, 50)}}
PRICE = "2.00" if CONTROL else "10.00"
if CONTROL:
    WINNING = dict.fromkeys(WINNING, {*range(10, 5000, 10)})


def check() -> str:
    with local_cluster(regions=1, rtt="0", options=["--ledgers", "1", "--bidder-threads", "1"]) as cluster:
        (bidder,) = cluster.bidders
        cluster.create([campaign("warm")])
        one_bid(cluster, bidder, "warm")
        cluster.create([campaign(name, "50", "10.00", pacing="even") for name in WINNING])
        time.sleep(2)
        counts = {name: [0] * (END_S // STEP_S) for name in WINNING}
        last, gaps, won, start = dict.fromkeys(WINNING, 0), dict.fromkeys(WINNING, 0), [], time.monotonic()
        for second in range(END_S):
            time.sleep(max(0, start + second - time.monotonic()))
            while won:
                require(notify(cluster, bidder, won.pop(), PRICE) == 204, "setup: a win was not acknowledged")
            for name, winning in WINNING.items():
                for bid in ask(cluster, bidder, request(name) | {"imp": IMPS}):
                    counts[name][second // STEP_S] += 1
                    last[name] = second
                    won += [bid] * (sum(counts[name]) in winning)
                gaps[name] = max(gaps[name], second - last[name])
        for name in WINNING:
            money = cluster.api("GET", f"/v1/campaigns/{name}/money").json()
            print(f"{name}, with ${money['free']} free, bids in each {STEP_S} s:", *counts[name])
        shown = "; ".join(
            f"{name} bid on {sum(counts[name])} of {2 * END_S} matches, and on none for {gaps[name]} s"
            for name in WINNING
        )
        require(max(gaps.values()) < 30, shown)
        return shown


run(check)
