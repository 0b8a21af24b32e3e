"""U38: an erasure ends the counts of all earlier bids, also of those whose notices come later.

A device whose `ifa` is no UUID, and has capitals, gets a bid. It is erased under that spelling, and then the bid is
billed. With --control the id is in lower case.
"""

import time

from lib.check import require, run
from lib.users import CONTROL, capped, new_id, shop

DEVICE = "tv-x00400km7pq2" if CONTROL else "TV-X00400KM7PQ2"


def check() -> str:
    with shop() as s:
        s.found()
        s.fleet.create(capped("once"))
        bid = s.bid("once", DEVICE)
        time.sleep(1)
        s.erase(DEVICE)
        time.sleep(1)
        require(s.fleet.bill([bid]) == {204: 1}, "set-up: the win was not acknowledged")
        time.sleep(3)
        s.bid("once", new_id())
        bids = s.count("once", DEVICE)
        seen = f"after the win of a bid from before its erasure, the device got {bids} of 40 bids"
        require(bids > 0, seen)
        return seen


run(check)
