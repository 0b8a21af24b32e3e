"""A campaign that has moved west goes on bidding when the ledger's clock is put back by two minutes (M31, R26).

At 03:00 UTC a campaign is created with the default zone, and is given America/Los_Angeles. The ledger's clock runs two
minutes ahead for a while, on the same date, and is put right. With --control it stays right. Needs libfaketime.
"""

import time

from lib.check import eventually, require, run
from lib.fixtures import campaign
from lib.money import environment, faketime, shift_to_midnight_in
from lib.fleet import CONTROL, fleet_folder


def check() -> str:
    shift = shift_to_midnight_in(21 * 3600)
    with fleet_folder() as fleet, environment(faketime(f"+{shift}")):
        fleet.found(ledgers=1)
        (ledger,) = fleet.ledgers
        fleet.create(*(campaign(name, budget="1000", time_zone="UTC") for name in ("moved", "witness")))
        fleet.api("PATCH", "/v1/campaigns/moved", {"time_zone": "America/Los_Angeles"})
        fleet.bill(fleet.bids("moved", 5))
        first_day = fleet.spend("moved")["day"]
        for error in (0 if CONTROL else 120, 0):
            fleet.stop(ledger)
            ledger.env = faketime(f"+{shift + error}")
            fleet.start(ledger)
            time.sleep(5)
        fleet.bids("witness", 1)
        bids = eventually(lambda: fleet.ask("moved"), 45)
        print(fleet.api("GET", "/v1/campaigns/moved/funnel").text, flush=True)
        day = fleet.spend("moved")["day"]
        shown = f"with $0.01 of $1000 spent it made {len(bids or [])} bids, and its day went from {first_day} to {day}"
        require(bids, shown)
        return shown


run(check)
