"""A bid in a long billing window that is open when `win_window` is shortened must keep its window.

The bids have a billing window of 60 s under a win window of 55 s, so their wins are timely for 115 s. They come after
100 s. Just after the bids `win_window` becomes 5 s, and in the control it stays.
"""

import time

from lib.check import eventually, require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1, win_window="55s")
        fleet.create(campaign("shoes", budget="10", cpm="1000.00"))
        bids = fleet.bids("shoes", 1, imp={"exp": 60})
        due = time.monotonic() + 100
        bids += fleet.bids("shoes", 4, imp={"exp": 60})
        if not CONTROL:
            fleet.settings["win_window"] = "5s"
            fleet.save()
            name = "tamberlane_ledger_win_window_seconds"
            require(eventually(lambda: fleet.metric(fleet.ledgers[0], name) == 5, 10), "set-up: no new window")

        while time.monotonic() < due:
            fleet.bill(fleet.ask("shoes"))
            time.sleep(0.1)
        require(fleet.bill(bids) == {204: 5}, "set-up: the wins were not taken")
        spend = fleet.spend("shoes")
        seen = (
            f"{spend['late_wins']} of 5 timely wins count as late, and a budget of $10 has ${spend['charged']} charged "
            f"and ${spend['written_off']} written off"
        )
        require(spend["late_wins"] == 0 and spend["written_off"] == 0, seen)
        return seen


run(check)
