"""M6, M11, R34: an unreadable price is charged at the bid and flagged, and a readable one then corrects it.

A notice has NA in its price's place, and a second one states the real CPM of $1. The exchange has the default price
macro. With --control the first says N/A.
"""

from decimal import Decimal

from lib.check import require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1)
        fleet.create(campaign("sale", cpm="10.00"))
        bids = fleet.bids("sale", 1)
        for price in "N%2FA" if CONTROL else "NA", "1.00":
            require(fleet.bill(bids, price=price) == {204: 1}, "set-up: a notice was not acknowledged")
        charged, flags = fleet.spend("sale")["charged"], [win["flags"] for win in fleet.wins()]
        figure = f"a win that is billed $0.001 was charged ${charged}, with the flags {flags}"
        require(charged == Decimal("0.001"), figure)
        return figure


run(check)
