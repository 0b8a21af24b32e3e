"""A campaign that first bid in a long billing window after the backup waits for that window after a restore.

It bids its whole $10 in a window of ten minutes. If it bids again after the restore, those wins are written off. A
campaign without long bids must not wait for them. With --control the long bids come before the backup.
"""

import time

from lib.check import require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder

EXCHANGES = [
    {"name": "default", "key_files": ["secrets/exchange"]},
    {"name": "slow", "key_files": ["secrets/exchange"], "billing_window": "10m"},
]


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1, win_window="5s", exchanges=EXCHANGES)
        fleet.create(*(campaign(name, budget="10", cpm="1000.00") for name in ("video", "banner")))
        bids = fleet.bids("video", 10, exchange="slow") if CONTROL else []
        backup = fleet.backup()
        bids = bids or fleet.bids("video", 10, exchange="slow")
        fleet.kill(*fleet.bidders)

        fleet.restore(backup)
        fleet.operate("bidding", "start")
        fleet.bids("banner", 1, seconds=45)
        deadline = time.monotonic() + 3
        while time.monotonic() < deadline:
            require(not fleet.ask("video"), "money that is in open long bids was bid again")
        require(fleet.bill(bids) == {204: 10}, "the wins were not acknowledged")
        spend = fleet.spend("video")
        require((spend["charged"], spend["written_off"], spend["late_wins"]) == (10, 0, 0), f"timely wins: {spend}")
        return "the long bids' money waited, and $10 is charged"


run(check)
