"""A1, R22, R23: with every node up and every link whole, a patch is applied, though the machine is slow.

Prices are patched 300 times a second at one node of a four-region ledger. That node stalls for 0.3 s five times, as in
a collection or on a saturated machine. With --saturate the ledger nodes share one processor instead, and with
--control neither happens.
"""

import os
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from lib.admin_tools import CONTROL, leader_of
from lib.check import require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign

SATURATE = "--saturate" in sys.argv
RATE = 300
CAMPAIGNS = 2_000
WARM_UP_S = 20
MEASURED_S = 20
STALL_S = 0.3


def check() -> str:
    with local_cluster() as cluster, ThreadPoolExecutor(500) as pool:
        cluster.create([campaign(f"c{number}") for number in range(CAMPAIGNS)])
        leader = leader_of(cluster)
        node = next(each for each in cluster.ledgers if each.region != leader.region)
        token = {"Authorization": f"Bearer {cluster.settings['admin_token']}"}

        def patch(number: int) -> str:
            body = b'{"bid_cpm": "2.%06d"}' % (number + 1)
            answer = cluster.client.call("PATCH", f"{node.admin_url}/v1/campaigns/c{number % CAMPAIGNS}", body, token)
            return "200" if answer.status == 200 else f"{answer.status} {answer.body and answer.json()['detail']}"

        def disturb() -> None:
            time.sleep(WARM_UP_S)
            if SATURATE:
                processor = {max(os.sched_getaffinity(0))}
                for ledger in cluster.ledgers:
                    for thread in os.listdir(f"/proc/{ledger.process.pid}/task"):
                        with suppress(OSError):
                            os.sched_setaffinity(int(thread), processor)
            for _ in range(0 if CONTROL or SATURATE else 5):
                time.sleep(MEASURED_S / 6)
                with node.frozen():
                    time.sleep(STALL_S)

        disturbed, began, calls = pool.submit(disturb), time.monotonic(), []
        for number in range(RATE * (WARM_UP_S + MEASURED_S)):
            time.sleep(max(0, began + number / RATE - time.monotonic()))
            calls.append(pool.submit(patch, number))
        disturbed.result()
        outcomes = Counter(each.result() for each in calls[RATE * WARM_UP_S :])
        failed = outcomes.total() - outcomes.pop("200", 0)
        figures = f"{failed} of {RATE * MEASURED_S} patches failed: {dict(outcomes)}"
        require(failed <= RATE * MEASURED_S // 200, figures)
        return figures


run(check)
