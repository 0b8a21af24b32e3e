"""One bidder's wrong wall clock must lift no cap (R36, U16, U17; docs/guarantees.md lets wall clocks be wrong).

The cap is 1 in 5 minutes. One of three bidders is ten minutes ahead, and one ten minutes behind. With --control all are
right. A bidder that makes no capped bids while its clock is wrong passes.
"""

import time

from lib.check import eventually, in_parallel, require, run, run_parts
from lib.fixtures import campaign
from lib.clocks import shifted_clock
from lib.users import CONTROL, capped, new_id, shop


def check() -> str:
    with shop() as s:
        s.lay_out(bidders=3)
        fleet = s.fleet
        right, behind, ahead = fleet.bidders
        if not CONTROL:
            behind.env, ahead.env = shifted_clock(-600), shifted_clock(600)
        in_parallel(lambda node: fleet.prepare(node, "init"), fleet.ledgers)
        fleet.start(*fleet.nodes)
        fleet.create(capped("once", per="5m"), campaign("plain"))
        s.bid("once", new_id(), right)

        def stays_capped(winner, asked) -> None:
            for bidder in winner, asked:
                s.bid("plain", new_id(), bidder)
                eventually(lambda: s.ask("once", new_id(), bidder), 10)
            user = new_id()
            if won := eventually(lambda: s.ask("once", user, winner), 5):
                require(fleet.bill(won, winner) == {204: 1}, "set-up: the win was not acknowledged")
                time.sleep(3)
                bids = s.count("once", user, bidder=asked)
                require(bids == 0, f"3 s after a win, {bids} of 40 requests get a bid under a cap of 1 in 5m")

        return run_parts(
            {
                "asked at the bidder that is ahead": lambda: stays_capped(right, ahead),
                "won at the bidder that is behind": lambda: stays_capped(behind, right),
            }
        )


run(check)
