#!/usr/bin/env python3
"""`ledger backup` must not replace a file that has wins which the running ledger never had (O36, L38).

An operator restores the weekly backup in place of the nightly one, and the nightly job runs before anyone notices.
In the control the nightly one is restored.
"""

from lib.check import require, run
from lib.fixtures import campaign
from ops_fleet import CONTROL, fleet_folder


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1)
        fleet.create(campaign("shoes"))
        weekly = fleet.backup("weekly.zip")
        require(fleet.bill(fleet.bids("shoes", 20)) == {204: 20}, "set-up: the wins were not taken")
        nightly = fleet.backup("nightly.zip")

        fleet.restore(nightly if CONTROL else weekly)
        job = fleet.operate("ledger", "backup", nightly, must_succeed=False)
        print(job.stdout, job.stderr)

        fleet.restore(nightly)
        wins = len(fleet.wins())
        seen = f"the nightly job exited {job.returncode}, and its file has {wins} of the 20 wins that it had"
        require(wins == 20, seen)
        return seen


run(check)
