"""A node that takes a shard over with a slow disk gives it up within seconds.

The first successor's syncs of its log take 0.55 s, and the leader is stopped. With --control they become slow only
once it has led for 2 s.
"""

import signal
import time

from lib.ledger_rig import CONTROL, rig
from lib.check import eventually, require, run

SLOW = "s /log_inprogress slow:550"
LIMIT_S = 8


def check() -> str:
    with rig(disk_faults=True, regions=1, rtt="0", options=["--ledgers", "5"]) as ledger:
        old = ledger.leader()
        heir, witness, *_ = ledger.others(old)
        if not CONTROL:
            ledger.break_disk(heir, SLOW)
        old.signal(signal.SIGTERM)
        took_over = eventually(lambda: ledger.view(witness).get("leader") == heir.name, 10, 0.05)
        require(took_over, f"set-up: {heir.name} did not take over")
        if CONTROL:
            time.sleep(2)
            ledger.break_disk(heir, SLOW)
        began = time.monotonic()
        eventually(lambda: ledger.view(witness).get("leader") not in (None, heir.name), 30, 0.1)
        took = time.monotonic() - began
        require(took < LIMIT_S, f"the slow disk led for {took:.1f} s")
        return f"the slow disk led for {took:.1f} s"


run(check)
