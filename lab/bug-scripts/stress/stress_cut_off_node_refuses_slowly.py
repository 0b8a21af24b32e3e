# Expected to fail: s cut off, the refusals took
"""A node that has been cut off for seconds refuses a cut within 0.5 s, though it stands still for a moment (R6, K88).

The node's region is cut off for 5 s first, so it has had all the time that it needs to know. It then gets a cut,
runs for 0.3 s, and stands still for 0.22 s, as in a collection or on a busy host. With --control it never stands still.
"""

import statistics
import sys
import threading
import time

from lib.check import require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign
from lib.refusals import admin_at

CONTROL = "--control" in sys.argv
RUNS_S, STANDS_STILL_S, CUTS = 0.3, 0.22, 9


def check() -> str:
    with local_cluster(regions=3) as cluster:
        cluster.create([campaign("sale")])
        node = cluster.ledgers[-1]
        cut = lambda: admin_at(cluster, node, "PATCH", "/v1/campaigns/sale", {"daily_budget": 5})
        cluster.partition(node.region)
        time.sleep(5)
        require(cut().status == 503, "set-up: the node that is cut off did not refuse a cut")

        def stand_still() -> None:
            with node.frozen():
                time.sleep(STANDS_STILL_S)

        seconds = []
        for _ in range(CUTS):
            time.sleep(1)
            stall = threading.Timer(RUNS_S, (lambda: None) if CONTROL else stand_still)
            stall.start()
            call = cut()
            stall.join()
            require(call.status == 503, f"set-up: {call}")
            seconds.append(call.answered - call.sent)
    figure = f"after 5 s cut off, the refusals took {', '.join(f'{each:.3f}' for each in seconds)} s"
    require(statistics.median(seconds) <= 0.5, figure)
    return figure


run(check)
