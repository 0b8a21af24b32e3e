"""W9, W21, R31: after a restore, a timely win that the backup's budget covers is charged.

A campaign has $20 a day throughout. After the backup it bids $10 in a window of ten minutes. The fleet is restored and
started, and the campaign buys what it can for 40 s. Then the ten long bids win, well within their window. With
--control it has also bid once in that window before the backup.
"""

import time

from lib.check import require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder

LONG = {"exp": 600}


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1, shards=1, win_window="5s")
        fleet.create(campaign("sale", budget="20", cpm="1000.00"))
        fleet.bids("sale", 1, imp=LONG if CONTROL else None)
        backup = fleet.backup()
        long_bids, made = fleet.bids("sale", 10, imp=LONG), time.monotonic()

        fleet.restore(backup)
        fleet.api("PUT", "/v1/bidding", {"enabled": True})
        bought, until = 0, time.monotonic() + 40
        while bought < 20 and time.monotonic() < until:
            bought += fleet.bill(fleet.ask("sale"))[204]
            time.sleep(0.05)
        require(fleet.bill(long_bids) == {204: 10}, "the long wins were not acknowledged")

        spend = fleet.spend("sale")
        figure = (
            f"an unchanged budget of $20 was billed ${bought + 10}: ${spend['written_off']} was written off, "
            f"for wins that came {time.monotonic() - made:.0f} s into a window of 600 s"
        )
        require(not spend["written_off"] and spend["charged"] <= 20, figure)
        return figure


run(check)
