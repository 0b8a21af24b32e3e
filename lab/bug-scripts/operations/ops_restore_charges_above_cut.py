"""Bids that were sent after a cut took hold must not carry spend above the budget, also after a restore (B2, R12, R14).

A budget is cut from $200 to $20 after the backup. The campaign bids $20, which lapses, and then $20 more. The fleet is
restored, the cut is made again by docs/ledger.md, and then all the bids win, the first ones late. With --control, the
fleet is only stopped and started.
"""

import time

from lib.check import require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder

CUT = {"daily_budget": "20"}


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1, shards=1, win_window="20s")
        fleet.create(campaign("shoes", budget="200", cpm="1000.00"))
        backup = fleet.backup()
        fleet.api("PATCH", "/v1/campaigns/shoes", CUT)
        time.sleep(5)
        bids = fleet.bids("shoes", 40, seconds=120)

        if CONTROL:
            fleet.stop_all()
            fleet.start(*fleet.nodes)
        else:
            fleet.restore(backup)
        fleet.api("PATCH", "/v1/campaigns/shoes", CUT)
        require(fleet.bill(bids) == {204: len(bids)}, "the wins were not acknowledged")

        spend = fleet.spend("shoes")
        figures = (
            f"bids sent under a ${spend['budget']} budget were charged ${spend['charged']}, "
            f"with ${spend['written_off']} written off and {spend['late_wins']} late wins"
        )
        require(spend["charged"] <= 20, figures)
        return figures


run(check)
