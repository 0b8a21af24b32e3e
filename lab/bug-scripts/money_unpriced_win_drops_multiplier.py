#!/usr/bin/env python3
"""A win is charged for the number that another of its notices stated (docs/exchanges.md: Multipliers).

A bid reserves for ten impressions at a CPM of $10, in a first-price auction. One notice has a doubted price and no
multiplier, and the next says only that five were shown. With --control the two come in the other order.
"""

from decimal import Decimal

from lib.check import eventually, require, run
from lib.fixtures import campaign
from ops_fleet import CONTROL, fleet_folder


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1)
        fleet.create(campaign("screen", cpm="10.00"))
        (bid,) = fleet.bids("screen", 1, imp={"qty": {"multiplier": 10}, "bidfloor": 1}, at=1)
        notices = [bid.notice("0.01"), bid.notice("").replace("${AUCTION_MULTIPLIER}", "5")]
        for notice in notices[:: -1 if CONTROL else 1]:
            require(eventually(lambda: fleet.notify(notice) == 204, 30), "set-up: a notice was not acknowledged")
        charged = fleet.spend("screen")["charged"]
        figure = f"five impressions that are billed $0.00005 were charged ${charged:f}"
        require(charged == Decimal("0.00005"), figure)
        return figure


run(check)
