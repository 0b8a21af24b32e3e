"""A win whose notice is sent again after a restore, as step 7 asks, must count once against a frequency cap.

The cap is 4, and the user has two wins. The control takes the backup after those wins, so the restore loses none.
"""

import time

from lib.check import require, run
from lib.fixtures import campaign
from lib.operations import bids_of, found_with_profiles, restore, user
from lib.fleet import CONTROL, fleet_folder


def check() -> str:
    with fleet_folder() as fleet:
        found_with_profiles(fleet, ledgers=1, win_window="5s")
        fleet.create(campaign("shoes", frequency_caps=[{"impressions": 4, "per": "24h"}]))
        backup = fleet.backup()
        won = fleet.bids("shoes", 2, **user("alice"))
        require(fleet.bill(won) == {204: 2}, "the wins were not acknowledged")
        time.sleep(3)
        fleet.bids("shoes", 1, **user("alice"))
        if CONTROL:
            backup = fleet.backup()

        restore(fleet, backup)
        require(fleet.bill(won) == {204: 2}, "the wins that were sent again were not acknowledged")
        fleet.bids("shoes", 5, seconds=70, **user("bob"))
        time.sleep(3)
        wins = fleet.spend("shoes")["wins"]
        hers, his = (bids_of(fleet, "shoes", **user(name)) for name in ("alice", "bob"))
        seen = f"with {wins} wins on record under a cap of 4, that user gets {hers} bids of 40, and another user {his}"
        require(hers > 0, seen)
        return seen


run(check)
