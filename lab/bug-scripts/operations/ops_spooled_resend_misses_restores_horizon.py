"""A lost win that is sent again within a horizon of the restore must be charged, even from a spool (L41, R19).

The bids are 28 s old at the backup, under a horizon of 45 s. Their notices are sent again 22 s after the restore, while
the broker is down, and get 503. The broker returns once that horizon has passed. In the control the bids are made just
before the backup.
"""

import time

from lib.check import eventually, in_parallel, require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder

HORIZON_S = 45
SPOOL = "tamberlane_bidder_spool_bytes"


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1, win_window="30s", horizon=f"{HORIZON_S}s")
        _, broker, bidder = fleet.nodes
        fleet.create(campaign("shoes"))
        bids = fleet.bids("shoes", 20)
        time.sleep(0 if CONTROL else 28)
        backup = fleet.backup()
        require(fleet.bill(bids) == {204: 20}, "set-up: the wins were not taken")

        fleet.restore(backup)
        began = time.monotonic()
        time.sleep(22)
        fleet.kill(broker)
        answers = in_parallel(lambda bid: fleet.notify(bid.notice()), bids)
        require(set(answers) == {503} and fleet.metric(bidder, SPOOL) > 0, "set-up: the wins were not spooled")
        seconds = time.monotonic() - began
        require(seconds < HORIZON_S - 15, "set-up: the notices were too slow")

        time.sleep(began + HORIZON_S + 15 - time.monotonic())
        fleet.start(broker)
        require(eventually(lambda: fleet.metric(bidder, SPOOL) == 0, 30), "set-up: the spool did not drain")
        wins, refused = len(fleet.wins()), len(list(fleet.data(bidder).glob("notices-0/*.refused")))
        seen = f"{wins} of 20 wins spooled {seconds:.0f} s after the restore are on record; refused files: {refused}"
        require(wins == 20, seen)
        return seen


run(check)
