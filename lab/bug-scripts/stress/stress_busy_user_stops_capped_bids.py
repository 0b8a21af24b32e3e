"""One busy user costs the other users few of their capped bids.

That user has thousands of wins under caps, and comes 3,000 times a second beside 7,000 requests of other users.
The bidder has heap to spare. With --control those 3,000 requests are for other users too.
"""

import time

from lib.check import require, run
from lib.stress_common import busy_user, fleet_with_busy_user, share_with_bids


def check() -> str:
    with fleet_with_busy_user("-Xmx3g") as (_, load):
        before = share_with_bids(load, "others", 5)
        require(before > 0.7, f"set-up: on this machine only {before:.0%} of the requests got a bid to begin with")
        busy_user(load, 3000)
        time.sleep(4)
        beside = share_with_bids(load, "others", 10)
        load.ask("stop", "busy")
        time.sleep(2)
        after = share_with_bids(load, "others", 3)
    figure = (
        f"other users' requests got {before:.0%} capped bids, {beside:.0%} beside 3,000 more a second, and then"
        f" {after:.0%}"
    )
    require(beside > before / 2, figure)
    return figure


run(check)
