# Expected to fail: its last prompt bid came after
"""Long windows hold only what prompt inventory will not need, or 3% of the money (M6).

An order has $20, and 200 members that end in 75 s. Their prompt matches all win, and are worth over twice the order's
budget. They also match at an exchange that bills within 6 hours and reports no losses, where every bid loses.
With --control the same requests go to a single member.
"""

import time

from lib.check import require, run
from lib.fixtures import campaign
from lib.pacing_common import CONTROL, Stream, Traffic, fleet, in_seconds

BUDGET, FLIGHT_S = 20, 75
MEMBERS = [f"member{number}" for number in range(1 if CONTROL else 200)]


def check() -> str:
    with fleet("--ledgers", "1", exchanges=[{"name": "slow", "billing_window": "6h"}]) as cluster:
        cluster.api("PUT", "/v1/orders/spring", {"advertiser": "acme", "total_budget": str(BUDGET)})
        end, began = in_seconds(FLIGHT_S), time.monotonic()
        cluster.create([campaign(name, str(BUDGET), "8.00", order="spring", end_time=end) for name in MEMBERS])
        traffic = Traffic(cluster)
        traffic.start(Stream(MEMBERS, 75, tag="prompt"))
        time.sleep(10)
        require(all(traffic.bids(name) for name in MEMBERS), "set-up: a member made no prompt bid")
        traffic.start(Stream(MEMBERS, 500, wins=0, exchange="slow", tag="slow"))
        time.sleep(began + FLIGHT_S + 3 - time.monotonic())
        spend = cluster.api("GET", "/v1/orders/spring/spend").json()
        charged, held_long = float(spend["total_charged"]), float(spend["held_long"])
        last = max(bid.at for name in MEMBERS for bid in traffic.bids(name, tag="prompt")) - began
        figure = (
            f"an order of ${BUDGET} with {len(MEMBERS)} members ended with ${charged:.2f} charged and ${held_long:.2f} "
            f"held in long windows; its last prompt bid came after {last:.0f} s of {FLIGHT_S}"
        )
        require(charged >= 0.8 * BUDGET, figure)
        return figure


run(check)
