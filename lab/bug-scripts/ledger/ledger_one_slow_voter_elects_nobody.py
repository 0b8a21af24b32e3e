# Expected to fail: no leader in \d+ terms|the new leader did not last
"""Two nodes elect one leader when they lose the third, though one's disk takes 1 s to sync and the other's is quick.

With --control both are quick.
"""

import time

from lib.ledger_rig import CONTROL, rig
from lib.check import eventually, require, run

SYNC_MS, LIMIT_S = 1000, 30


def check() -> str:
    with rig(disk_faults=True, regions=1) as ledger:
        old = ledger.leader()
        # The first by name stands first, and its votes keep the other from standing.
        quick, slow = ledger.others(old)
        before = ledger.view(quick)["term"]
        if not CONTROL:
            ledger.break_disk(slow, f"s /log/ slow:{SYNC_MS}")
        ledger.cluster.kill(old)
        began = time.monotonic()
        led = eventually(lambda: ledger.view(quick).get("leader") not in (None, old.name), LIMIT_S)
        took, elected = time.monotonic() - began, ledger.view(quick)["term"]
        require(led, f"no leader in {elected - before} terms and {took:.0f} s")
        time.sleep(8)
        require(ledger.view(quick)["term"] == elected, "the new leader did not last")
        return f"a leader after {elected - before} terms and {took:.1f} s"


run(check)
