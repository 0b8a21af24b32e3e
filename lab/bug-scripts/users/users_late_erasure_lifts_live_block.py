"""R28, A14: a late erasure that carries a fence must not lift a block that was set after its sender last read.

An erasure with a fence is held up on its way, as in a proxy or at a frozen node. The user is added to a live block list
meanwhile. A refusal of the erasure passes. With --control the block list is an uploaded one.
"""

import time

from lib.check import require, run
from lib.users import CONTROL, blocking, new_id, shop
from lib.users_common import add, found, live, until_no_bid


def check() -> str:
    with shop() as s:
        found(s)
        fleet, user = s.fleet, new_id()
        s.upload("opted-out", [new_id()]) if CONTROL else live(s, "opted-out")
        fleet.create(blocking("prospects", "opted-out"))
        s.bid("prospects", user)
        fence = fleet.api("GET", "/v1/audiences/opted-out").headers["tamberlane-position"]
        s.upload("opted-out", [user]) if CONTROL else add(s, "opted-out", [user])
        time.sleep(5)
        until_no_bid(s, "prospects", user)
        late = fleet.admin(
            "DELETE", f"/v1/users/{user}", headers={"Tamberlane-Fence": fence, "Idempotency-Key": new_id()}
        )
        time.sleep(3)
        s.bid("prospects", new_id())
        bids, members = s.count("prospects", user, 20), s.audience("opted-out")["members"]
        figure = (
            f"the late erasure got {late.status}, the block list has {members} members, and the blocked user gets"
            f" {bids} of 20 bids"
        )
        require(not bids, figure)
        return figure


run(check)
