# Expected to fail: campaigns are still skipped
"""Campaigns that a full bidder skipped must bid once the deletion of others has made room for them.

The control restarts the bidder after the deletions.
"""

import random

from lib.check import eventually, in_parallel, require, run
from lib.fixtures import campaign
from lib.stress import CONTROL, at, one_region, store
from lib.limits_common import domains, give_heap, metric, restart

HEAP = "-Xmx160m -XX:SoftMaxHeapSize=160m -XX:+UseG1GC"  # on few processors, the cluster sets a higher soft limit
CAMPAIGNS, SITES = 260, 5000
POOL, DRAW = domains(20_000), random.Random(2)


def check() -> str:
    with one_region("--ledgers", "1") as cluster:
        give_heap(cluster, cluster.bidders, HEAP)
        (ledger,) = cluster.ledgers

        def gauge(name: str) -> float:
            return metric(cluster, cluster.bidders[0], f"tamberlane_bidder_{name}")

        rows = [campaign(f"c{n}", "50", targeting={"properties": DRAW.sample(POOL, SITES)}) for n in range(CAMPAIGNS)]
        call = store(cluster, ledger, rows)
        require(call.status == 200, f"set-up: {call}")
        require(eventually(lambda: gauge("campaigns") + gauge("skipped") == CAMPAIGNS, 180), "set-up: not all came")
        require(gauge("skipped") > 0, "set-up: all the campaigns fitted")

        old = [row["id"] for row in rows[: CAMPAIGNS // 2]]
        call = store(cluster, ledger, [{"id": name, "status": "archived"} for name in old], "PATCH")
        require(call.status == 200, f"set-up: {call}")

        def delete(name: str) -> bool:
            return eventually(lambda: at(cluster, ledger, "DELETE", f"/v1/campaigns/{name}").status in (204, 404), 60)

        require(all(in_parallel(delete, old, 4)), "set-up: a deletion was refused")
        require(eventually(lambda: gauge("needed_heap_bytes") < 140 << 20, 60), "set-up: no room was made")
        require(not CONTROL or restart(cluster, cluster.bidders[0], HEAP), "set-up: the bidder did not start")
        require(
            eventually(lambda: gauge("skipped") == 0, 10),
            f"{gauge('skipped'):.0f} campaigns are still skipped, though all would now fit the heap",
        )
        return "no campaign is skipped"


run(check)
