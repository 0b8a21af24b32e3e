"""M5: a price is charged up to the bid, and the excess is written off and flagged.

A campaign bids a CPM of $10 for a screen that may count 100 impressions. The notice bills 10 of them, at a CPM of $50.
With --control the request too says 10, and the notice is the same.
"""

from decimal import Decimal

from lib.check import eventually, require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1)
        fleet.create(campaign("screen", cpm="10.00"))
        (bid,) = fleet.bids("screen", 1, imp={"qty": {"multiplier": 10 if CONTROL else 100}})
        notice = bid.notice("50").replace("${AUCTION_MULTIPLIER}", "10")
        require(eventually(lambda: fleet.notify(notice) == 204, 30), "set-up: the notice was not acknowledged")
        (win,) = fleet.wins()
        figure = f"10 impressions that were bid $0.10 in all were charged ${win['charged']}, flagged {win['flags']}"
        require(Decimal(win["charged"]) == Decimal("0.10") and "above_bid" in win["flags"], figure)
        return figure


run(check)
