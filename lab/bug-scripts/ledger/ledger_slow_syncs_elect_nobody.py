"""A ledger whose disks all take 0.3 s to sync elects a leader when it loses one.

With --control the disks are fast.
"""

import time

from lib.ledger_rig import CONTROL, rig
from lib.check import eventually, require, run

SYNC_MS = 300
LIMIT_S = 30


def check() -> str:
    with rig(disk_faults=True) as ledger:
        old = ledger.leader()
        rest = ledger.others(old)
        before = ledger.view(rest[0])["term"]
        for node in [] if CONTROL else rest:
            ledger.break_disk(node, f"s /log/ slow:{SYNC_MS}")
        ledger.cluster.kill(old)
        began = time.monotonic()
        led = eventually(lambda: ledger.view(rest[0]).get("leader") not in (None, old.name), LIMIT_S, 0.2)
        took = time.monotonic() - began
        elected = ledger.view(rest[0])["term"]
        require(led, f"no leader in {elected - before} terms and {took:.0f} s")
        time.sleep(5)
        require(ledger.view(rest[0])["term"] <= elected + 1, "the new leader did not last")
        return f"a leader after {elected - before} terms and {took:.1f} s"


run(check)
