"""A confirmed erasure must take its user out of every list, also of one from before a change of the user key (U38).

The fleet has not pinned its user key, and that is overwritten. A user is erased before the operator puts
the old key back. In the control the key is back before the erasure.
"""

import re
import time

from lib.check import eventually, require, run
from lib.fixtures import campaign
from lib.operations import bids_of, found_with_profiles, upload, user
from lib.fleet import CONTROL, fleet_folder

ERASED, OTHER = "6d92078a-8246-4ba4-ae5b-76104861e7dc", "7d92078a-8246-4ba4-ae5b-76104861e7dc"


def check() -> str:
    with fleet_folder() as fleet:
        found_with_profiles(fleet, ledgers=1)
        upload(fleet, "visitors", ERASED, OTHER)
        fleet.create(campaign("shoes", targeting={"properties": ["shoes.example"], "audiences": ["visitors"]}))
        fleet.bids("shoes", 1, **user(ERASED))

        file = fleet.dir / "secrets/user-key"
        old_key = file.read_text()
        pins = fleet.dir / "signing.fingerprints"
        pins.write_text(re.sub("(?m)^user_key=.*", "", pins.read_text()))
        file.write_text("a new key, which the operator has chosen\n")
        changed = eventually(lambda: not fleet.api("GET", "/v1/audiences/visitors").json()["ready"], 20)
        require(changed, "set-up: the new key was not taken up")
        if CONTROL:
            file.write_text(old_key)
        time.sleep(4)
        erasure = fleet.admin("DELETE", f"/v1/users/{ERASED}")
        if erasure.status != 200:
            require(not CONTROL, f"set-up: {erasure}")
            return f"the erasure was not confirmed: {erasure}"

        file.write_text(old_key)
        fleet.bids("shoes", 1, **user(OTHER))
        bids = bids_of(fleet, "shoes", **user(ERASED))
        members = fleet.api("GET", "/v1/audiences/visitors").json()["members"]
        seen = f"the erased user was targeted in {bids} of 40 requests, and the list has {members} of 2 members"
        require(bids == 0, seen)
        return seen


run(check)
