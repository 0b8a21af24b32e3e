"""M38: /v1/refused-notices counts each win that first arrived past the horizon once.

Twenty notices are sent once each while the ledger's leader is frozen for 0.9 s, and twenty more while its two
followers are frozen for 9 s. With --control nothing is frozen.
"""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from lib.check import eventually, require, run
from lib.cluster import Cluster, local_cluster
from lib.fixtures import campaign
from lib.money import CONTROL, notify, one_bid

BATCH = 20


def refused(cluster: Cluster) -> int:
    lines = cluster.api("GET", "/v1/refused-notices").body.splitlines()
    return sum(int(json.loads(line)["notices"]) for line in lines)


def check() -> str:
    with local_cluster(regions=1, rtt="0", window_s=5, options=["--horizon", "20s"]) as cluster:
        bidder = cluster.bidders[0]
        cluster.create([campaign("late")])
        bids = [one_bid(cluster, bidder, "late") for _ in range(2 * BATCH + 1)]
        time.sleep(30)
        require(notify(cluster, bidder, bids.pop(), "1") == 410, "setup: the horizon has not passed")
        faults = []
        for leading, seconds in ((True, 0.9), (False, 9)):
            before = refused(cluster)
            leader = cluster.api("GET", "/v1/ledger/members").json()["shards"][0]["leader"]
            with ThreadPoolExecutor(BATCH) as pool, ExitStack() as frozen:
                for node in cluster.ledgers:
                    if not CONTROL and (node.name == leader) == leading:
                        frozen.enter_context(node.frozen())
                answers = [pool.submit(notify, cluster, bidder, bids.pop(), "1") for _ in range(BATCH)]
                time.sleep(seconds)
            statuses = sorted({answer.result() for answer in answers})
            eventually(lambda: refused(cluster) - before >= BATCH, 30)
            time.sleep(5)
            if (counted := refused(cluster) - before) != BATCH:
                faults.append(f"{BATCH} notices (answered {statuses}) in a pause of {seconds} s count as {counted}")
        require(not faults, "; ".join(faults))
        return "each notice was counted once"


run(check)
