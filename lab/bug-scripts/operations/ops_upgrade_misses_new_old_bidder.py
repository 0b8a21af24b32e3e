"""`ledger upgrade` must refuse while an older bidder is live, even one that has only just begun to bid (O20).

Everything runs this release, at format 8, and then a bidder of the last release starts. The upgrade is asked for at
that bidder's first bid. With --control, it is asked for 5 s later. OLD_RELEASE may name a built checkout of 76440c80.
"""

import time

from lib.check import eventually, require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, THIS_RELEASE, fleet_folder, old_release

ATTEMPTS = 3
FORGOTTEN_S = 12


def check() -> str:
    with fleet_folder() as fleet:
        fleet.lay_out(ledgers=1, release=old_release(fleet.dir, "76440c80"))
        ledger, broker, bidder = fleet.nodes
        fleet.prepare(ledger, "init")
        fleet.start(ledger)
        fleet.create(campaign("shoes"))
        fleet.stop(ledger)
        ledger.release = broker.release = THIS_RELEASE
        fleet.start(ledger, broker)

        for attempt in range(1, ATTEMPTS + 1):
            fleet.launch(bidder)
            require(eventually(lambda: fleet.ask("shoes"), 60, 0.01), "the old bidder made no bid")
            time.sleep(5 if CONTROL else 0)
            status = fleet.admin("POST", "/v1/ledger/upgrade").status
            if status != 409:
                eventually(lambda: not bidder.is_running(), 30)
                fate = f"it then exited {bidder.process.poll()}"
                require(False, f"start {attempt}: the upgrade got {status} though an old bidder was bidding; {fate}")
            fleet.stop(bidder)
            time.sleep(FORGOTTEN_S)
        return f"the upgrade was refused after each of {ATTEMPTS} starts of an old bidder"


run(check)
