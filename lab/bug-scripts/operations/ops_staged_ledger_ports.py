"""A change that docs/configuration.md leaves to "each node's next start" must not stop a running fleet.

The operator gives the ledger nodes other link ports in the fleet file, checks it and copies it out, to restart them
later. With --control, their HTTP ports change instead.
"""

import time

from lib.check import require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=3)
        fleet.create(campaign("shoes"))
        open_bid = fleet.bids("shoes", 20)[0]

        for entry in fleet.settings["ledgers"]:
            entry["http_port" if CONTROL else "link_port"] = fleet.free_port()
        fleet.save()
        fleet.cli("config", "check", fleet.file)
        time.sleep(8)

        bids = sum(len(time.sleep(0.1) or fleet.ask("shoes")) for _ in range(50))
        status = fleet.notify(open_bid.notice())
        figures = f"8 s after the edit, with no node restarted, {bids} of 50 requests got a bid, and a win got {status}"
        require(bids >= 25 and status == 204, figures)
        return figures


run(check)
