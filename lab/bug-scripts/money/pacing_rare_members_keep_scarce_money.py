# Expected to fail: s of demand the order had spent
"""Scarce money that lies idle is called back within 20 s, and goes to where the demand is (M17, M15).

An order has $20 and 1,000 members that rarely match. After half a minute each has one match, which wins for next to
nothing, and then none again. One more member then has matches that are worth $3 a second, all of which win.
With --control the rare members have no match.
"""

import time

from lib.check import eventually, in_parallel, require, run
from lib.fixtures import campaign
from lib.pacing_common import CONTROL, Stream, Traffic, fleet

BUDGET, QUIET_S, WATCH_S = 20, 30, 45
RARE = [f"rare{number}" for number in range(1000)]


def check() -> str:
    with fleet("--ledgers", "1") as cluster:
        cluster.api("PUT", "/v1/orders/spring", {"advertiser": "acme", "total_budget": str(BUDGET)})
        cluster.create([campaign(name, "1000", "8.00", order="spring") for name in [*RARE, "busy"]])
        traffic = Traffic(cluster)
        time.sleep(QUIET_S)
        if not CONTROL:
            traffic.start(Stream(RARE, 250, price_share=0.01, most=len(RARE)))
            require(eventually(lambda: len(traffic.asked) == len(RARE), 30), "set-up: the requests were not answered")
        time.sleep(2)
        began = time.monotonic()
        traffic.start(Stream(["busy"], 375))
        time.sleep(WATCH_S)

        def leased(name: str) -> float:
            return sum(map(float, cluster.api("GET", f"/v1/campaigns/{name}/money").json()["leased"].values()))

        charged = float(cluster.api("GET", "/v1/orders/spring/spend").json()["total_charged"])
        silent_s = time.monotonic() - max([began, *(bid.at for bid in traffic.bids("busy"))])
        idle = sum(in_parallel(leased, RARE, 4))
        figure = (
            f"after {WATCH_S} s of demand the order had spent ${charged:.2f} of ${BUDGET}, its busy member had not bid "
            f"for {silent_s:.0f} s, and ${idle:.2f} lay idle with the others"
        )
        require(charged >= 0.9 * BUDGET, figure)
        return figure


run(check)
