"""Clicks and conversions that arrive whole during a short outage must be counted after it, as wins are (R19, K37).

The region's only broker is down for half a minute. Each of 20 bids gets one win, one click and one conversion
meanwhile, and none is sent again, as with a pixel. With --control the broker stays up.
"""

import time
from collections import Counter

from lib.known_common import addresses, tagged
from lib.check import eventually, in_parallel, require, run
from lib.fleet import CONTROL, fleet_folder

BIDS = 20


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1)
        fleet.create(tagged("shop"))
        bids = fleet.bids("shop", BIDS)
        calls = [path for bid in bids for path in (bid.notice(), addresses(bid)[0], addresses(bid)[1] + "?value=20")]
        if not CONTROL:
            fleet.kill(*fleet.brokers)
        answers = Counter(in_parallel(fleet.notify, calls))
        if not CONTROL:
            time.sleep(25)
            fleet.start(*fleet.brokers)

        def counts() -> tuple[int, int, int]:
            spend = fleet.spend("shop")
            return spend["wins"], spend["clicks"], spend["conversions"]

        eventually(lambda: counts() == (BIDS,) * 3, 25, 0.5)
        figure = (
            f"the calls got {dict(answers)}; of {BIDS} each, the wins, clicks and conversions counted are {counts()}"
        )
        require(counts() == (BIDS,) * 3, figure)
        return figure


run(check)
