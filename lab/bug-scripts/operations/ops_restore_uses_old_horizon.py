"""After a restore, a win in its bid's window is charged, though the window was raised since the backup (O15, M28).

The backup has a 5 s window and a 10 s horizon. The fleet file then gets 300 s and an hour, and bids are made. The fleet
is restored with that file, and their wins come 40 s after them. With --control the backup is taken after the change.
"""

import time

from lib.check import eventually, require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder

WINS = 30


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=3, win_window="5s", horizon="10s")
        fleet.create(campaign("shoes"))
        backup = fleet.backup()
        fleet.settings |= {"win_window": "300s", "horizon": "1h"}
        fleet.save()
        require(eventually(lambda: int(fleet.bids("shoes", 1)[0].fields["exp"]) > 200, 30), "the window was not raised")
        if CONTROL:
            backup = fleet.backup()
        bids = fleet.bids("shoes", WINS)
        time.sleep(40)
        fleet.restore(backup)
        time.sleep(3)
        answers = fleet.bill(bids)
        require(answers == {204: WINS}, f"wins inside their `exp` of {bids[0].fields['exp']} s got {dict(answers)}")
        return f"all {WINS} wins got 204, and ${fleet.spend('shoes')['charged']} is charged"


run(check)
