"""A rolling restart must strand no money, also in a fleet that has one broker.

Every bid wins, so nothing is open. The broker is drained and started, and the campaign is paused. The control has
two brokers.
"""

import time

from lib.check import eventually, require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1, brokers=2 if CONTROL else 1)
        fleet.create(campaign("shoes", budget="100", cpm="1000.00"))
        require(fleet.bill(fleet.bids("shoes", 3)) == {204: 3}, "the wins were not acknowledged")
        time.sleep(2)
        for broker in fleet.brokers:
            require(fleet.stop(broker) == [0], "the broker did not drain")
            fleet.start(broker)
            require(eventually(lambda: fleet.is_ready(fleet.bidders[0]), 30), "the bidder is not ready again")
            time.sleep(2)
        fleet.api("PATCH", "/v1/campaigns/shoes", {"status": "paused"})
        eventually(lambda: fleet.spend("shoes")["held"] == 0, 40, 0.5)
        held = fleet.spend("shoes")["held"]
        require(held == 0, f"40 s after the restart and a pause, ${held} of $100 is still held, with no bid open")
        return "nothing is held after the restart and a pause"


run(check)
