"""A ledger that is restored on new machines under the old names must feed the profiles nodes, which the steps leave up.

A new `link_port` stands for the new host. In the control the ledger is restored where it was.
"""

import time

from lib.check import eventually, require, run
from lib.fixtures import campaign
from lib.operations import bids_of, found_with_profiles, restore, user
from lib.fleet import CONTROL, fleet_folder


def check() -> str:
    with fleet_folder() as fleet:
        profiles = found_with_profiles(fleet, ledgers=1)
        backup = fleet.backup()
        fleet.stop_all()
        if not CONTROL:
            fleet.settings["ledgers"][0]["link_port"] = fleet.free_port()
            fleet.save()
        restore(fleet, backup)

        fleet.create(campaign("plain"), campaign("shoes", frequency_caps=[{"impressions": 2, "per": "24h"}]))
        fleet.bids("plain", 5)
        eventually(lambda: fleet.is_ready(profiles), 20)
        time.sleep(3)
        capped = bids_of(fleet, "shoes", **user("alice"))
        why = fleet.client.call("GET", profiles.url + "/readyz").text
        seen = f"a capped campaign makes {capped} bids of 40, and the profiles node says: {why}"
        require(capped > 0, seen)
        return seen


run(check)
