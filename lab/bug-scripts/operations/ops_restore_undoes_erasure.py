"""An erasure that was confirmed while the profiles node was down must outlast the restore of an older backup.

The profiles node keeps its data folder, as the manual asks. In the control it is stopped just after the erasure.
"""

import time

from lib.check import require, run
from lib.fixtures import campaign
from lib.operations import bids_of, found_with_profiles, restore, upload, user
from lib.fleet import CONTROL, fleet_folder


def check() -> str:
    with fleet_folder() as fleet:
        profiles = found_with_profiles(fleet, ledgers=1, win_window="5s")
        members = lambda: fleet.api("GET", "/v1/audiences/visitors").json()["members"]
        upload(fleet, "visitors", "alice", "bob")
        backup = fleet.backup()
        if not CONTROL:
            fleet.stop(profiles)
        erasure = fleet.admin("DELETE", "/v1/users/alice")
        if erasure.status != 200:
            require(not CONTROL, str(erasure))
            return f"the erasure is not confirmed while no profiles node can keep it: {erasure}"
        time.sleep(3)
        require(members() == 1, "the erasure did not take the user out of the list")
        fleet.stop(profiles)

        restore(fleet, backup)
        fleet.create(campaign("shoes", targeting={"properties": ["shoes.example"], "audiences": ["visitors"]}))
        fleet.bids("shoes", 5, **user("bob"))
        time.sleep(5)
        bids = bids_of(fleet, "shoes", **user("alice"))
        seen = f"after the restore the list has {members()} of its 2 members, and the erased one gets {bids} bids of 40"
        require(members() == 1 and bids == 0, seen)
        return seen


run(check)
