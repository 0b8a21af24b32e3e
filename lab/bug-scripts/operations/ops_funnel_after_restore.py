"""The funnel must name what stops a campaign during the wait after a restore (A25).

An `asap` campaign has its whole budget free. The fleet is restored, and `bidding start` is run. With --control the
fleet is only stopped and started.
"""

import time

from lib.check import require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1)
        fleet.create(campaign("shoes"))
        backup = fleet.backup()
        if CONTROL:
            fleet.stop_all()
            fleet.start(*fleet.nodes)
        else:
            fleet.restore(backup)
        fleet.operate("bidding", "start")
        bids = 0
        for _ in range(100):
            bids += len(fleet.ask("shoes"))
            time.sleep(0.06)
        funnel = fleet.api("GET", "/v1/campaigns/shoes/funnel").json()
        figures = f"{bids} of 100 requests got a bid; problems are {funnel['problems']}; it says: {funnel['summary']}"
        require(bids > 0 or funnel["problems"], figures)
        return figures


run(check)
