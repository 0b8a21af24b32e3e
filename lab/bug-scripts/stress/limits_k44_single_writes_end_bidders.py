"""K44: no valid write may end a bidder. Campaigns of 240 KB are written one by one, to a bidder with the manual's heap.

The control sends the same campaigns as imports, which are checked against the bidders' heaps and get 507.
"""

import json

from lib.check import in_parallel, require, run
from lib.fixtures import campaign
from lib.stress import CONTROL, at, one_region, store
from lib.limits_common import BIDDER_HEAP, give_heap, require_bidder_lives, with_ads

MOST, STEP, ADS = 3000, 100, 4


def check() -> str:
    with one_region("--ledgers", "1", java="-Xmx3g") as cluster:
        give_heap(cluster, cluster.bidders, BIDDER_HEAP)
        (bidder,), (ledger,), stored = cluster.bidders, cluster.ledgers, 0
        cluster.create([campaign("probe")])

        def put(row: dict) -> int:
            return at(cluster, ledger, "PUT", f"/v1/campaigns/{row['id']}", json.dumps(row).encode()).status

        for start in range(0, MOST, STEP):
            rows = [with_ads(number, ADS) for number in range(start, start + STEP)]
            statuses = [store(cluster, ledger, rows).status] * STEP if CONTROL else in_parallel(put, rows, 4)
            require(set(statuses) <= {200, 201, 503, 507}, f"set-up: the writes got {set(statuses)}")
            stored += statuses.count(200) + statuses.count(201)
            if 507 in statuses or not bidder.process.is_running():
                break
        require_bidder_lives(cluster, stored, f"{stored} campaigns of 240 KB were all accepted")
        return f"{stored} campaigns were stored, and the bidder goes on bidding"


run(check)
