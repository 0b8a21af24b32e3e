#!/usr/bin/env python3
"""A zero may stand in for a price, but replaces none (docs/finance.md: Corrections).

Ten impressions are won in a second-price auction with no floor. One notice has their CPM of $4 and no multiplier. The
next has the multiplier and a price of zero. With --control the two come in the other order.
"""

from decimal import Decimal

from lib.check import eventually, require, run
from lib.fixtures import campaign
from ops_fleet import CONTROL, fleet_folder


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1)
        fleet.create(campaign("screen", cpm="10.00"))
        (bid,) = fleet.bids("screen", 1, imp={"qty": {"multiplier": 10}}, at=2)
        notices = [bid.notice("4"), bid.notice("0").replace("${AUCTION_MULTIPLIER}", "10")]
        for notice in notices[:: -1 if CONTROL else 1]:
            require(eventually(lambda: fleet.notify(notice) == 204, 30), "set-up: a notice was not acknowledged")
        charged = fleet.spend("screen")["charged"]
        figure = f"a win that is billed $0.04 was charged ${charged}"
        require(charged == Decimal("0.04"), figure)
        return figure


run(check)
