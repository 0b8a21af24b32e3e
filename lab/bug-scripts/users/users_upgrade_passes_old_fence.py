"""R28, U36: no write with a fence replaces a list that was set after its sender last read.

In a fleet of 996f03a2, a job reads a blocked audience, and a colleague then adds a user to it. The fleet is stopped and
started on this release, and the job uploads its list with its fence. With --control it runs this release all along.
"""

from lib.check import require, run
from lib.fleet import THIS_RELEASE, old_release
from lib.users import CONTROL, blocking, new_id, shop


def check() -> str:
    with shop() as users:
        fleet, first, added = users.fleet, new_id(), new_id()
        users.found(release=THIS_RELEASE if CONTROL else old_release(fleet.dir, "996f03a2"))
        fleet.create(blocking("sale", "buyers"))
        users.upload("buyers", [first])
        position = fleet.api("GET", "/v1/campaigns/sale").headers["tamberlane-position"]
        users.upload("buyers", [first, added])
        fleet.stop(users.profiles)
        fleet.stop_all()
        for node in fleet.nodes:
            node.release = THIS_RELEASE
        fleet.start(*fleet.nodes)
        status = users.try_upload("buyers", [first], {"Tamberlane-Fence": position}).status
        users.until_ready("buyers")
        users.bid("sale", new_id())
        bids = users.count("sale", added)
        figure = f"the upload with the older fence got {status}, and the blocked user {bids} bids in 40 requests"
        require(status == 412 and bids == 0, figure)
        return figure


run(check)
