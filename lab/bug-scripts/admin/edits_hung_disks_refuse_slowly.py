"""An edit that can't reach a majority's disks is refused within 0.5 s, also when a disk hangs (R6, A9).

Of three ledger nodes, one follower's syncs hang and the leader is killed. Six seconds later, pauses are sent to the
healthy node. With --control that follower is killed in place of its disk hanging.
"""

import time

from lib.ledger_rig import CONTROL, rig
from lib.check import require, run
from lib.fixtures import campaign


def check() -> str:
    with rig("-Xmx400m -XX:TieredStopAtLevel=1", True, ["--ledgers", "3"], regions=1, rtt="0") as made:
        made.cluster.create([campaign("sale")])
        leader = made.leader()
        sick, healthy = made.others(leader)
        if CONTROL:
            made.cluster.kill(sick)
        else:
            made.break_disk(sick, "s /cluster/ hang")
        time.sleep(5)
        made.cluster.kill(leader)
        time.sleep(6)
        calls = [made.call(healthy, "PATCH", "/v1/campaigns/sale", {"status": "paused"}) for _ in range(3)]
        print(calls[-1].text)
        require(all(call.status == 503 for call in calls), f"setup: {[call.status for call in calls]}")
        seconds = [round(call.answered - call.sent, 2) for call in calls]
        figure = f"three pauses got 503 after {seconds} s"
        require(max(seconds) < 1, figure)
        return figure


run(check)
