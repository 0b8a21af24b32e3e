"""A node that is cut off refuses a cut within 0.5 s, though it stands still for 0.2 s of them (R6).

With --control it does not stand still.
"""

import statistics
import time
from concurrent.futures import ThreadPoolExecutor

from lib.check import require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign
from lib.refusals import CONTROL, admin_at


def check() -> str:
    with local_cluster(regions=3) as cluster, ThreadPoolExecutor(1) as pool:
        cluster.create([campaign("sale")])
        node, times = cluster.ledgers[-1], []
        cluster.partition(node.region)
        for _ in range(7):
            cut = pool.submit(admin_at, cluster, node, "PATCH", "/v1/campaigns/sale", {"status": "paused"})
            time.sleep(0.03)
            if not CONTROL:
                with node.frozen():
                    time.sleep(0.2)
            call = cut.result()
            require(call.status == 503, f"the pause got {call.status}")
            times.append(round(call.answered - call.sent, 2))
        require(statistics.median(times) <= 0.5, f"the refusals took {times} s")
        return f"the refusals took {times} s"


run(check)
