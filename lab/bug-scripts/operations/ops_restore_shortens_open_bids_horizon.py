"""A lost win that is sent again within a horizon of the restore must be charged (L41, O15).

The bids are 25 s old at the backup, and win just after it, inside their window. Their notices are sent again 66 s after
`ledger restore`, under a horizon of 75 s. In the control the bids are made just before the backup.
"""

import time

from lib.check import require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder

HORIZON_S = 75


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1, win_window="30s", horizon=f"{HORIZON_S}s")
        fleet.create(campaign("shoes"))
        bids = fleet.bids("shoes", 20)
        time.sleep(0 if CONTROL else 25)
        backup = fleet.backup()
        require(fleet.bill(bids) == {204: 20}, "set-up: the wins were not taken")

        fleet.stop_all()
        began = time.monotonic()
        fleet.restore(backup)
        time.sleep(max(0, began + 66 - time.monotonic()))
        answers = fleet.bill(bids)
        seconds = time.monotonic() - began
        require(seconds < HORIZON_S, "set-up: the restore was too slow")
        wins = fleet.spend("shoes")["wins"]
        seen = f"{seconds:.0f} s after the restore the lost wins got {dict(answers)}, and {wins} of 20 are charged"
        require(wins == 20, seen)
        return seen


run(check)
