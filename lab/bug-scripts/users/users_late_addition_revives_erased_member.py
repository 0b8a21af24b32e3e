"""U19, R28: an addition that names a version and a fence from before a member's erasure must not bring that member
back.

A member's renewal, with `If-Match` and `Tamberlane-Fence`, is held up on its way, as in a proxy or a queue, and the
member is erased meanwhile. It passes if the renewal is refused or adds nobody.
With --control the list is an uploaded one, and the held call is its upload with the same two headers.
"""

import time

from lib.check import require, run
from lib.users import CONTROL, new_id, shop, targeting
from lib.users_common import add, found, live, try_add, until_no_bid


def check() -> str:
    with shop() as s:
        found(s)
        fleet, erased, other = s.fleet, new_id(), new_id()
        if CONTROL:
            s.upload("visitors", [erased, other])
        else:
            live(s, "visitors")
            add(s, "visitors", [erased, other])
        fleet.create(targeting("again", "visitors"))
        s.bid("again", erased)
        read = fleet.api("GET", "/v1/audiences/visitors")
        conditions = {"If-Match": read.headers["etag"], "Tamberlane-Fence": read.headers["tamberlane-position"]}

        s.erase(erased)
        until_no_bid(s, "again", erased)
        version = s.audience("visitors")["version"]
        if CONTROL:
            late = s.try_upload("visitors", [erased, other], conditions)
        else:
            late = try_add(s, "visitors", [erased, other], conditions)
        time.sleep(5)
        s.bid("again", other)
        bids = s.count("again", erased, 20)
        figure = (
            f"the erasure took the version from {read.json()['version']} to {version}, the late call got {late.status},"
            f" and the erased user is targeted in {bids} of 20 requests"
        )
        require(not bids, figure)
        return figure


run(check)
