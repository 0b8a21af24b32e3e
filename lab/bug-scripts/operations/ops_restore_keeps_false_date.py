"""A restored ledger must count on from the time that `ledger restore` prints, or ask for its confirmation.

The backup was taken on a false date, ten days ahead, which `ledger confirm-time --back` then undid. Every clock is
right at the restore. In the control the backup follows the going back. Needs libfaketime.
"""

import time
from datetime import UTC, datetime, timedelta

from lib.check import eventually, require, run
from lib.fixtures import campaign
from lib.false_date import DAY, confirm_clocks, starts_in_doubt
from lib.fleet import CONTROL, fleet_folder


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1, win_window="5s")
        next_week = (datetime.now(UTC) + timedelta(7)).strftime("%Y-%m-%dT%H:%M:%SZ")
        confirm_clocks(fleet, 10 * DAY)
        backup = fleet.backup()
        confirm_clocks(fleet, 0)
        backup = fleet.backup() if CONTROL else backup

        fleet.stop_all()
        fleet.wipe(fleet.ledgers[0])
        print(fleet.prepare(fleet.ledgers[0], "restore", backup).stdout)
        if starts_in_doubt(fleet):
            require(not CONTROL, "the ledger doubts right clocks after a sound backup")
            fleet.operate("ledger", "confirm-time", "--back")
        fleet.start(*(node for node in fleet.nodes if not node.is_running()))
        fleet.operate("bidding", "start")
        fleet.create(campaign("now"), campaign("sale", end_time=next_week))
        fleet.bids("now", 5)
        bids = len(eventually(lambda: fleet.ask("sale"), 3))
        ahead = (datetime.fromisoformat(fleet.members()["shards"][0]["time"]).timestamp() - time.time()) / DAY
        seen = (
            f"the restored ledger is {ahead:.0f} days ahead, and this week's campaign {'bids' if bids else 'is over'}"
        )
        require(abs(ahead) < 0.01 and bids, seen)
        return seen


run(check)
