"""A restore under a clock that is behind its backup must not give a spent campaign a second budget.

A new campaign spends its $5 for the day, and a backup is taken. That is restored on a ledger node whose clock is a day
slow. If it waits, it must go on by itself once the clock is corrected. In the control its clock is right.
Needs libfaketime.
"""

import os
import time
from unittest.mock import patch

from lib.check import eventually, require, run
from lib.fixtures import campaign
from lib.clocks import shifted_clock
from lib.false_date import DAY, starts_in_doubt
from lib.fleet import CONTROL, fleet_folder


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1, win_window="5s")
        fleet.create(campaign("shoes", "5", "1000.00"), campaign("probe"))
        require(fleet.bill(fleet.bids("shoes", 5)) == {204: 5}, "set-up: the wins were not taken")
        backup = fleet.backup()
        fleet.ledgers[0].env = {} if CONTROL else shifted_clock(-DAY)
        fleet.stop_all()
        fleet.wipe(fleet.ledgers[0])
        with patch.dict(os.environ, fleet.ledgers[0].env):
            restored = fleet.prepare(fleet.ledgers[0], "restore", backup)
        print(restored.stdout, restored.stderr)
        waits = starts_in_doubt(fleet)
        for node in fleet.nodes:
            if not node.is_running():
                fleet.launch(node)
        fleet.operate("bidding", "start")
        if waits:
            require(not CONTROL, "the ledger doubts a right clock")
            require(not eventually(lambda: fleet.ask("shoes"), 40), "a second budget opened under the slow clock")
            fleet.stop(fleet.ledgers[0])
            fleet.ledgers[0].env = {}
            fleet.start(fleet.ledgers[0])
        fleet.bids("probe", 1, seconds=60)
        billed, end = 5, time.monotonic() + 10
        while time.monotonic() < end:
            billed += fleet.bill(fleet.ask("shoes"))[204]
            time.sleep(0.1)
        seen = f"${billed} was billed within minutes, on a daily budget of $5"
        require(billed <= 5, f"a second budget opened: {seen}")
        return seen


run(check)
