#!/usr/bin/env python3
"""`ledger backup` must not replace a file with wins that the running ledger lacks (docs/ledger.md, O36).

A sole member's disk is put back from an old copy, and the nightly job runs. In the control it keeps its disk.
"""

import shutil

from lib.check import require, run
from lib.fixtures import campaign
from ops_fleet import CONTROL, fleet_folder


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1)
        (ledger,) = fleet.ledgers
        fleet.create(campaign("shoes"))
        fleet.stop(ledger)
        old_copy = shutil.copytree(fleet.data(ledger), fleet.dir / "old-copy")
        fleet.start(ledger)
        require(fleet.bill(fleet.bids("shoes", 20)) == {204: 20}, "set-up: the wins were not taken")
        nightly = fleet.backup("nightly.zip")

        fleet.stop_all()
        if not CONTROL:
            fleet.wipe(ledger)
            old_copy.rename(fleet.data(ledger))
        fleet.start(ledger)
        job = fleet.operate("ledger", "backup", nightly, must_succeed=False)
        print(job.stdout, job.stderr)

        fleet.restore(nightly)
        wins = len(fleet.wins())
        seen = f"the nightly job exited {job.returncode}, and its file has {wins} of the 20 wins that it had"
        require(wins == 20, seen)
        return seen


run(check)
