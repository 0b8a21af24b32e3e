#!/usr/bin/env python3
"""G8, R27: what was written before `ledger upgrade` keeps no order from being paused after going back.

A ledger of 996f03a2 runs this build for a while, and an order gets a Hindi name of 300 code points, 100 of them
letters. The ledger then goes back. With --control the name has 240. OLD_RELEASE may name a built 996f03a2.
"""

from lib.check import require, run
from ops_fleet import CONTROL, THIS_RELEASE, fleet_folder, old_release


def check() -> str:
    with fleet_folder() as fleet:
        old = old_release(fleet.dir, "996f03a2")
        fleet.lay_out(ledgers=1, release=old)
        (ledger,) = fleet.ledgers
        fleet.prepare(ledger, "init")
        fleet.start(ledger)
        fleet.api("PUT", "/v1/orders/o", {"advertiser": "acme"})
        answers = []
        for release, patch in (THIS_RELEASE, {"name": "किं" * (80 if CONTROL else 100)}), (old, {"status": "paused"}):
            fleet.stop(ledger)
            ledger.release = release
            fleet.start(ledger)
            fleet.api("GET", "/v1/orders/o")
            answers.append(fleet.admin("PATCH", "/v1/orders/o", patch))
        naming, pause = answers
        require(naming.status in (200, 400, 409), f"setup: {naming}")
        figure = f"the name got {naming.status}, and after going back the pause got {pause.status}"
        require(pause.status == 200, f"{figure}: {pause.json().get('detail')}")
        return figure


run(check)
