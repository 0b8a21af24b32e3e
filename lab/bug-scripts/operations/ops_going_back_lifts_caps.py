"""`ledger confirm-time --back` undoes a false date, so a cap that was full before it must be full after it.

The ledger spends a few seconds two days ahead. The control takes the same steps with right clocks. Needs libfaketime.
"""

import time

from lib.check import require, run
from lib.fixtures import campaign
from lib.operations import bids_of, found_with_profiles, user
from lib.false_date import DAY, confirm_clocks
from lib.fleet import CONTROL, fleet_folder


def check() -> str:
    with fleet_folder() as fleet:
        found_with_profiles(fleet, ledgers=1)
        fleet.create(campaign("shoes", frequency_caps=[{"impressions": 2, "per": "24h"}]))
        require(fleet.bill(fleet.bids("shoes", 2, **user("alice"))) == {204: 2}, "set-up: her wins were not taken")
        time.sleep(3)
        require(bids_of(fleet, "shoes", **user("alice")) == 0, "set-up: the cap did not hold at first")

        confirm_clocks(fleet, 0 if CONTROL else 2 * DAY)
        time.sleep(5)
        confirm_clocks(fleet, 0)
        fleet.bids("shoes", 5, **user("bob"))
        time.sleep(5)
        hers = bids_of(fleet, "shoes", **user("alice"))
        seen = f"back on the real date, a user who filled a cap of 24 hours a minute ago gets {hers} bids of 40"
        require(hers == 0, seen)
        return seen


run(check)
