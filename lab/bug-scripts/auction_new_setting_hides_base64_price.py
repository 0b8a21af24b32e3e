#!/usr/bin/env python3
"""R34: an advertiser is never charged more than the exchange bills.

An exchange sends prices in base64 without padding. While a bid is open, it is given a verification macro. Its price
macro stays. With --control the win comes first.
"""

from decimal import Decimal

from lib.check import eventually, require, run
from lib.client import path_and_query
from lib.fixtures import campaign
from ops_fleet import CONTROL, fleet_folder

MACRO = "${AUCTION_PRICE:B64}"


def check() -> str:
    with fleet_folder() as fleet:
        exchange = {"name": "default", "key_files": ["secrets/exchange"], "price_macro": MACRO}
        fleet.found(ledgers=1, exchanges=[exchange])
        fleet.create(campaign("shoes", cpm="10.00"))
        (bid,) = fleet.bids("shoes", 1)

        def win() -> None:
            notice = path_and_query(bid.fields["burl"].replace(MACRO, "Mi41MA"))
            require(eventually(lambda: fleet.notify(notice) == 204, 15), "set-up: the win was not taken")

        def reload() -> None:
            exchange["verification_macro"] = "${SCAN}"
            fleet.save()
            taken = eventually(lambda: any(";scan=" in each.fields["burl"] for each in fleet.ask("shoes")), 20)
            require(taken, "set-up: the setting was not taken")

        for step in (win, reload) if CONTROL else (reload, win):
            step()
        charged = fleet.spend("shoes")["charged"]
        figure = f"a win of $0.0025 was charged ${charged}"
        require(charged == Decimal("0.0025"), figure)
        return figure


run(check)
