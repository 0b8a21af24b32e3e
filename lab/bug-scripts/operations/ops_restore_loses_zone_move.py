"""One real day bills one budget, though a restore loses a move east and the move is made again (B2, M31).

The backup is taken in UTC. The campaign moves to Etc/GMT-14, and at noon two days later its whole budget is in open
bids, under the next date. The backup is restored, the move is made again, and the wins come. With --control the backup
has the move. Needs libfaketime.
"""

import time

from lib.check import eventually, require, run
from lib.fixtures import campaign
from lib.money import environment, faketime, shift_to_midnight_in
from lib.fleet import CONTROL, fleet_folder

BIDS, MOVE = 20, {"time_zone": "Etc/GMT-14"}


def check() -> str:
    noon = shift_to_midnight_in(12 * 3600)
    with fleet_folder() as fleet:
        with environment(faketime(f"+{noon}")):
            fleet.found(ledgers=1, win_window="20s")
            fleet.create(campaign("sale", budget="0.04", time_zone="UTC"))
            if CONTROL:
                fleet.api("PATCH", "/v1/campaigns/sale", MOVE)
            backup = fleet.backup()
            fleet.api("PATCH", "/v1/campaigns/sale", MOVE)
            first_day = fleet.spend("sale")["day"]
            fleet.stop_all()
        with environment(faketime(f"+{noon + 2 * 86_400}")):
            fleet.start(*fleet.nodes)
            fleet.operate("ledger", "confirm-time")
            require(eventually(lambda: fleet.spend("sale")["day"] != first_day, 30), "setup: the date stood still")
            open_bids = fleet.bids("sale", BIDS)
            fleet.restore(backup)
            fleet.api("PATCH", "/v1/campaigns/sale", MOVE)
            fleet.operate("bidding", "start")
            require(fleet.bill(open_bids) == {204: BIDS}, "setup: a win was refused")
            fleet.create(campaign("witness"))
            time.sleep(50)
            fleet.bids("witness", 1)
            more = 0
            while more < BIDS and eventually(lambda: fleet.ask("sale"), 10):
                more += 1
        shown = f"one real day made {BIDS} bids before the restore and {more} after it, and a budget pays for {BIDS}"
        require(more == 0, shown)
        return shown


run(check)
