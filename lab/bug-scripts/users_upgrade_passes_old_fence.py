#!/usr/bin/env python3
"""R28, U36: no write with a fence replaces a list that was set after its sender last read.

In a fleet that 996f03a2 founded, a job reads a blocked audience, and a colleague then adds a user to it. The operator
runs `ledger upgrade`, and the job uploads its list with its fence. With --control the upgrade comes before all that.
"""

from lib.check import require, run
from ops_fleet import old_release
from users_common import CONTROL, blocking, new_id, shop


def check() -> str:
    with shop() as users:
        users.lay_out()
        fleet, first, added = users.fleet, new_id(), new_id()
        (ledger,) = fleet.ledgers
        ledger.release = old_release(fleet.dir, "996f03a2")
        fleet.prepare(ledger, "init")
        fleet.start(ledger)
        fleet.create(blocking("sale", "buyers"))
        fleet.stop(ledger)
        ledger.release = fleet.release
        fleet.start(*fleet.nodes)
        if CONTROL:
            fleet.operate("ledger", "upgrade")
        users.upload("buyers", [first])
        position = fleet.api("GET", "/v1/audiences/buyers").headers["tamberlane-position"]
        users.upload("buyers", [first, added])
        if not CONTROL:
            fleet.operate("ledger", "upgrade")
        status = users.try_upload("buyers", [first], {"Tamberlane-Fence": position}).status
        users.until_ready("buyers")
        users.bid("sale", new_id())
        bids = users.count("sale", added)
        figure = f"the upload with the older fence got {status}, and the blocked user {bids} bids in 40 requests"
        require(status == 412 and bids == 0, figure)
        return figure


run(check)
