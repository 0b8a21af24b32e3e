# Expected to fail: a campaign with steady prompt matches holds
"""Long windows hold only what prompt inventory will not need, or 3% of the day's money (M6).

A campaign has $20, and no match in its first 12 s. Then two kinds start together: prompt ones that would spend the
budget many times today, and more at an exchange that bills within 6 hours, where every bid loses without a notice.
With --control the prompt ones have come from the start.
"""

import time

from lib.check import require, run
from lib.fixtures import campaign
from lib.pacing_common import CONTROL, Stream, Traffic, fleet

BUDGET, MOST_SHARE = 20, 0.1


def check() -> str:
    with fleet("--ledgers", "3", regions=2, rtt="100", exchanges=[{"name": "slow", "billing_window": "6h"}]) as cluster:
        cluster.create([campaign("sale", str(BUDGET), "20.00"), campaign("warm")])
        traffic, prompt = Traffic(cluster), Stream(["sale"], 5, wins=0.2, tag="prompt")
        warm = Stream(["warm"], 300, wins=0, exchange="slow")
        traffic.start(warm, *([prompt] if CONTROL else []))
        time.sleep(12)
        warm.on = False
        traffic.start(*([] if CONTROL else [prompt]), Stream(["sale"], 600, wins=0, exchange="slow", tag="slow"))
        time.sleep(20)
        require(traffic.bids("sale", tag="prompt"), "set-up: there was no prompt bid")
        held_long = float(cluster.api("GET", "/v1/campaigns/sale/spend").json()["held_long"])
        figure = f"a campaign with steady prompt matches holds ${held_long:.2f} of its ${BUDGET} in a six-hour window"
        require(held_long <= MOST_SHARE * BUDGET, figure)
        return figure


run(check)
