"""After a restore, a profiles node that is its own store goes on with the additions that the books lost (K32).

The manual's steps of a restore stop no profiles node. With --control that node is restarted too.
"""

from lib.check import eventually, require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder
from lib.operations import TEXT, bids_of, found_with_profiles, restore, user
from lib.ops_common import device


def check() -> str:
    with fleet_folder() as fleet:
        profiles = found_with_profiles(fleet, ledgers=1)
        fleet.api("PUT", "/v1/audiences/visitors", {"advertiser": "acme", "member_ttl": "30d"})
        fleet.api("POST", "/v1/audiences/visitors/members", device(1).encode(), TEXT)
        backup = fleet.backup()
        fleet.api("POST", "/v1/audiences/visitors/members", device(2).encode(), TEXT)
        eventually(lambda: False, 3)

        fleet.kill(*fleet.bidders, *([profiles] if CONTROL else []))
        restore(fleet, backup)
        fleet.create(campaign("again", targeting={"properties": ["again.example"], "audiences": ["visitors"]}))
        fleet.bids("again", 3, seconds=60, **user(device(1)))
        eventually(lambda: False, 5)
        members = fleet.api("GET", "/v1/audiences/visitors").json()["members"]
        bids = bids_of(fleet, "again", **user(device(2)))
        seen = f"the audience has {members} member, and a user who is not that one got {bids} bids in 40 requests"
        require(members == 2 or not bids, seen)
        return seen


run(check)
