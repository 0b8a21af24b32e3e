# Expected to fail: the exchange bills
"""A win whose notice says that no impression is billed must not be charged for all that were reserved (R34, K4).

A screen offers 40 impressions, and its notice has a multiplier of 0. With --control the notice has 10.
"""

from decimal import Decimal

from lib.check import require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1)
        fleet.create(campaign("screen", cpm="2.50"))
        faults = []
        for stated in ["10"] if CONTROL else ["0", "0.0", "0.000000"]:
            (bid,) = fleet.bids("screen", 1, imp={"qty": {"multiplier": 40}})
            require("${AUCTION_MULTIPLIER}" in bid.notice(), "set-up: the notice has no place for a multiplier")
            status = fleet.notify(bid.notice("2.50").replace("${AUCTION_MULTIPLIER}", stated))
            require(status in (204, 400), f"set-up: the notice got {status}")
            lines = [line for line in fleet.wins() if line["bid_id"] == bid.id]
            charged, billed = sum(Decimal(line["charged"]) for line in lines), Decimal(stated) * Decimal("0.0025")
            if charged != billed:
                faults.append(f"qty={stated} was charged ${charged} with the flags {lines[0].get('flags') or 'none'}")
        require(not faults, "the exchange bills $0, and " + "; ".join(faults))
        return "each win was charged what its notice bills"


run(check)
