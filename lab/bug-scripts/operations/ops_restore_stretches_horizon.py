"""After a restore, a notice past the horizon must still get 410 (R14, M4).

docs/ledger.md says that the horizon of earlier bids counts from the restore. A bid is made 100 s after the backup,
and its win comes 70 s after the restore, under a 20 s horizon. With --control, the bid is made right after the
backup.
"""

import time

from lib.check import require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1, shards=1, win_window="10s", horizon="20s")
        fleet.create(campaign("shoes"))
        backup = fleet.backup()
        time.sleep(0 if CONTROL else 100)
        bids = fleet.bids("shoes", 5)
        fleet.restore(backup)
        time.sleep(70)
        answers = fleet.bill(bids)
        figures = f"wins 70 s after a restore, under a 20 s horizon, got {dict(answers)}"
        require(answers == {410: len(bids)}, f"{figures}, and were charged ${fleet.spend('shoes')['charged']}")
        return figures


run(check)
