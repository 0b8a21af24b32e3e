# Expected to fail: the term rose by 1?\d, and \d+ requests found no permit
# Processors: 4
"""L24, R22: a ledger that is starved of processor time keeps its leader, and the bidders keep their permits.

Five ledger nodes share one processor with six busy loops, and every one of 30,000 requests a second could win. The
leader may move once, to the home region. With --control the nodes keep their processors.
"""

import os
import sys
import time
from contextlib import ExitStack

from lib.check import child, command, require, run
from lib.cluster import local_cluster
from lib.load import create, load, metrics

CAMPAIGNS = 10_000
HOGS = 6
STARVED_S = 65


def check() -> str:
    with local_cluster() as cluster, load(cluster, heap="1500m") as exchange, ExitStack() as hogs:
        create(cluster, 0, CAMPAIGNS)
        exchange.stream("a", rate=3_000, links=4, campaigns=CAMPAIGNS, hot=0.3, delay=2_000)
        time.sleep(10)

        def figures() -> tuple[float, float]:
            term = max(metrics(node, 10).get("ledger_term", 0) for node in cluster.ledgers)
            counts = [item for node in cluster.bidders for item in metrics(node, 10).items()]
            return term, sum(count for name, count in counts if 'reason="no_permit"' in name)

        before = figures()
        if "--control" not in sys.argv:
            processor = str(max(os.sched_getaffinity(0)))
            for node in cluster.ledgers:
                command("taskset", "-apc", processor, str(node.process.pid), must_succeed=False)
            for _ in range(HOGS):
                hogs.enter_context(child("taskset", "-c", processor, "timeout", "120", "sha1sum", "/dev/zero"))
        exchange.stream("a", rate=30_000)
        time.sleep(STARVED_S)
        terms, unpermitted = (now - then for now, then in zip(figures(), before))
        outcome = f"in {STARVED_S} s the term rose by {terms:.0f}, and {unpermitted:.0f} requests found no permit"
        require(terms <= 1 and not unpermitted, outcome)
        return outcome


run(check)
