"""A ledger whose disks all take 1 s to sync elects one leader when it loses one, and keeps it.

SYNC_MS sets another time. With --control the disks are fast.
"""

import os
import time

from lib.ledger_rig import CONTROL, rig
from lib.check import require, run

SYNC_MS, WATCH_S = int(os.environ.get("SYNC_MS", 1000)), 20


def check() -> str:
    with rig(disk_faults=True, regions=1) as ledger:
        old = ledger.leader()
        rest = ledger.others(old)
        for node in [] if CONTROL else rest:
            ledger.break_disk(node, f"s /log/ slow:{SYNC_MS}")
        ledger.cluster.kill(old)
        winners, began = set(), time.monotonic()
        while time.monotonic() - began < WATCH_S:
            views = [(node.name, ledger.view(node)) for node in rest]
            winners |= {(view["term"], name) for name, view in views if view.get("leader") == name}
            time.sleep(0.05)
        figure = f"{len(winners)} elections were won in {WATCH_S} s: {sorted(winners)}"
        require(len(winners) == 1, figure)
        return figure


run(check)
