"""After one slow write of history at each ledger node, a stop that reached one shard never reaches the other.

The stop is later left half made by a node whose disk hangs for a moment. The control leaves the earlier slow writes
out.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from lib.admin import CONTROL, await_bid, bids_of, in_shard, long_list
from lib.ledger_rig import rig
from lib.check import eventually, require, run
from lib.cluster import Node
from lib.fixtures import campaign

NAMES = [in_shard("sale", 0), in_shard("sale", 1)]
LARGE = in_shard("large", 1)


def check() -> str:
    with rig("-Xmx1g", disk_faults=True, options=("--shards", "2"), regions=1, rtt="0") as faults:
        cluster = faults.cluster
        cluster.create([*map(campaign, NAMES), campaign(LARGE, status="paused", **long_list(1))])
        for name in NAMES:
            await_bid(cluster, name)

        def waits_for_disk(node: Node) -> bool:
            """The call is invalid, and changes nothing. A node can't even say so once a write has taken 0.35 s."""
            return faults.call(node, "PUT", "/v1/bidding", {"enabled": True, "region": "nowhere"}).status == 503

        for node in [] if CONTROL else cluster.ledgers:
            faults.break_disk(node, "w history-1 slow:1000")
        cluster.api("PATCH", f"/v1/campaigns/{LARGE}", long_list(2))
        for node in cluster.ledgers:
            require(eventually(lambda: faults.call(node, "GET", "/v1/bidding").status == 200, 30), "set-up: no read")
            faults.mend_disk(node)

        asked = cluster.ledgers[0]
        faults.break_disk(asked, "w history-1 hang")
        edit = ThreadPoolExecutor().submit(cluster.admin, "PATCH", f"/v1/campaigns/{LARGE}", long_list(3))
        eventually(lambda: waits_for_disk(asked), 20)
        stop = faults.call(asked, "PUT", "/v1/bidding", {"enabled": False})
        faults.mend_disk(asked)
        print(edit.result(), stop, sep="\n")
        time.sleep(20)  # No read of the switch, which would finish the turn.
        require(all(map(faults.is_ready, cluster.ledgers)), "set-up: a ledger node is not ready")
        bids = [len(bids_of(cluster, name)) for name in NAMES]
        line = (
            f"the stop got {stop.status}; 20 s later, with all nodes ready, the "
            f"two shards made {bids} bids in 20 requests each"
        )
        require(not any(bids) or (all(bids) and stop.status != 200), line)
        return line


run(check)
