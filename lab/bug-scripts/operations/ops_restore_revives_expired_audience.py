"""A list whose `ttl` has run out must stay empty after the restore of a backup from before its end.

The control takes the backup after the list has expired.
"""

import time

from lib.check import eventually, require, run
from lib.fixtures import campaign
from lib.operations import bids_of, found_with_profiles, restore, upload, user
from lib.fleet import CONTROL, fleet_folder

TTL_S = 35


def targeting(name: str, audience: str) -> dict:
    return campaign(name, targeting={"properties": [f"{name}.example"], "audiences": [audience]})


def check() -> str:
    with fleet_folder() as fleet:
        found_with_profiles(fleet, ledgers=1, win_window="5s")
        visitors = lambda: fleet.api("GET", "/v1/audiences/visitors").json()
        upload(fleet, "lasting", "alice")
        upload(fleet, "visitors", "alice", ttl=f"{TTL_S}s")
        uploaded = time.monotonic()
        backup = fleet.backup()
        require(eventually(lambda: visitors()["members"] == 0, TTL_S + 20), "the list did not expire")
        if CONTROL:
            backup = fleet.backup()

        restore(fleet, backup)
        fleet.create(targeting("shoes", "visitors"), targeting("witness", "lasting"))
        fleet.bids("witness", 5, **user("alice"))
        shown, age = visitors(), time.monotonic() - uploaded
        bids = bids_of(fleet, "shoes", **user("alice"))
        seen = (
            f"{age:.0f} s after an upload with a ttl of {TTL_S} s the list has {shown['members']} members, "
            f"expires in {shown.get('expires_in_seconds')} s, and brings {bids} bids of 40"
        )
        require(shown["members"] == 0 and bids == 0, seen)
        return seen


run(check)
