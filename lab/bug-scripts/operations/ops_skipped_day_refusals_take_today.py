"""Refused wins of a recent day that left enough must not count against today's budget (M49).

A restore skips a date, and the exchange sends that date's wins again only after the horizon. In the control the backup
is from the start of that date. Needs libfaketime.
"""

import os
from decimal import Decimal
from unittest.mock import patch

from lib.check import eventually, require, run
from lib.fixtures import campaign
from lib.clocks import shifted_clock
from lib.false_date import DAY, confirm_clocks
from lib.fleet import CONTROL, fleet_folder


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1, win_window="5s", horizon="10s")
        fleet.create(campaign("shoes", budget="10", cpm="1000.00"))
        backup = fleet.backup()
        confirm_clocks(fleet, DAY)
        if CONTROL:
            backup = fleet.backup()
        day, bids = fleet.spend("shoes")["day"], fleet.bids("shoes", 10, seconds=90)
        require(fleet.bill(bids) == {204: 10}, "set-up: the wins were not taken")

        fleet.ledgers[0].env = {}
        with patch.dict(os.environ, shifted_clock(2 * DAY)):
            fleet.restore(backup)
        fleet.operate("bidding", "start")
        path = f"/v1/campaigns/shoes/spend?day={day}"
        # A skipped date is not shown as final, so then this only waits out the horizon.
        require(eventually(lambda: fleet.api("GET", path).json()["final"], 40, 1) or not CONTROL, "set-up: not final")
        print(fleet.api("GET", path).text)
        require(fleet.bill(bids) == {410: 10}, "set-up: the late notices were not refused")

        today = fleet.spend("shoes")
        seen = (
            f"of yesterday's unspent $10, today shows ${today['refused']} as refused and ${today['refused_earlier']}"
            " as refused_earlier"
        )
        require(today["day"] != day and Decimal(today["refused"]) == 0, seen)
        return seen


run(check)
