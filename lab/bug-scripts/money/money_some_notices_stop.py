# Expected to fail: budget is billed
# Processors: 0
"""An exchange that loses most of its notices must not run up a bill without limit.

The exchange wins every bid, and tells of one a minute. With `--control` it tells of none, and is soon held to 1% of its
bids. That rule waits ten minutes, so this takes about twelve.
"""

import time

from lib.check import require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign, request
from lib.money import CONTROL, ask, deliver

BUDGET = 5
MINUTES = 12


def check() -> str:
    with local_cluster(regions=1, rtt="0", window_s=10, options=["--ledgers", "1"]) as cluster:
        (bidder,) = cluster.bidders
        cluster.create([campaign("shop", daily_budget=str(BUDGET))])
        page = request("shop") | {"imp": [{"id": str(number), "banner": {"w": 300, "h": 250}} for number in range(5)]}
        bills = []
        for _ in range(MINUTES):
            end, bids = time.monotonic() + 60, []
            while time.monotonic() < end:
                bids += ask(cluster, bidder, page)
                time.sleep(0.1)
            if bids and not CONTROL:
                deliver(cluster, bidder, bids[-1], "1.50")
            bills.append(len(bids) * 1.5 / 1000)
        require(sum(bills) > BUDGET, f"setup: only ${sum(bills):.2f} was bid")
        shown = f"a ${BUDGET} budget is billed ${sum(bills):.2f}, and ${bills[-1]:.2f} in the last minute"
        require(bills[-1] < max(bills) / 10, shown)
        return shown


run(check)
