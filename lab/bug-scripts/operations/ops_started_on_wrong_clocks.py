"""A ledger counts on from the time that `ledger init` or `ledger restore` printed, whatever its clock says later.

Each command runs on a right clock, and the node then starts three days ahead. With --control the clock stays right.
Needs libfaketime.
"""

import time
from datetime import datetime

from lib.check import require, run
from lib.clocks import shifted_clock
from lib.fleet import CONTROL, fleet_folder


def check() -> str:
    with fleet_folder() as fleet:
        fleet.lay_out(ledgers=1)
        (ledger,) = fleet.ledgers
        ledger.env = shifted_clock(0 if CONTROL else 3 * 86_400)
        for command in ("init",), ("restore", fleet.dir / "backup.zip"):
            fleet.prepare(ledger, *command)
            fleet.start(ledger)
            time.sleep(2)
            ahead_s = datetime.fromisoformat(fleet.members()["shards"][0]["time"]).timestamp() - time.time()
            require(abs(ahead_s) < 10, f"after `ledger {command[0]}` the time is {ahead_s:.0f} s ahead")
            fleet.backup(f"{'backup' if command[0] == 'init' else 'second'}.zip")
            fleet.stop(ledger)
            fleet.wipe(ledger)
        return "the time is right after both"


run(check)
