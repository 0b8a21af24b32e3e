#!/usr/bin/env python3
"""Before format 6, one unaffordable request must not stop a campaign's large bids (M40, M46).

A fleet is founded on b6e10370 and switched to this build, without `ledger upgrade`. A $100 `asap` campaign at a $20 CPM
gets a request for 900 impressions ($18) every 3 s at one bidder. Before them comes one for 100,000 ($2,000).
`--control` leaves that one out, and `--old` leaves the fleet on b6e10370.
"""

import sys
import time

from lib.check import require, run
from lib.fixtures import campaign
from ops_fleet import CONTROL, THIS_RELEASE, fleet_folder, old_release

REQUESTS, AFFORDABLE = 8, 4


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1, bidders=2, release=old_release(fleet.dir, "b6e10370"))
        for node in [] if "--old" in sys.argv else fleet.nodes:
            fleet.stop(node)
            node.release = THIS_RELEASE
            fleet.start(node)
        fleet.create(campaign("screens", "100", "20.00"))
        fleet.bids("screens", 1)
        time.sleep(3)
        if not CONTROL:
            require(not fleet.ask("screens", imp={"qty": {"multiplier": 100_000}}), "overspent")
        bids = 0
        for _ in range(REQUESTS):
            time.sleep(3)
            bids += len(fleet.ask("screens", imp={"qty": {"multiplier": 900}}))
        figure = f"{bids} bids on {REQUESTS} requests of $18, with ${fleet.spend('screens')['held']} of $100 held"
        require(bids >= AFFORDABLE, figure)
        return figure


run(check)
