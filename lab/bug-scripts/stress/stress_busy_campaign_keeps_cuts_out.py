"""A cut holds within 2 s, however many writes of another campaign wait at the same node (R5, R23).

A tool writes one campaign's budget over 1,700 connections to one follower, with one edit at a time on each. Meanwhile
that node gets a cut to zero of another campaign each second. With --control the tool has 450 connections, which keep
the node as busy.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from lib.check import require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign
from lib.refusals import admin_at, leaders
from lib.stress_common import CONTROL, detail, editing, storm

CONNECTIONS, CUTS, EDITED = 450 if CONTROL else 1700, 10, 5000
os.environ["TAMBERLANE_JAVA_OPTS"] = "-Xmx1g"


def check() -> str:
    with local_cluster(regions=3, options=["--bidder-threads", "1"]) as cluster, storm(cluster, heap="500m") as load:
        cluster.create([campaign(f"c{n}") for n in range(EDITED + CUTS)])
        (leader,) = leaders(cluster)
        node = next(each for each in cluster.ledgers if each != leader)
        load.stream("victims", rate=50 * CUTS, first=EDITED, campaigns=CUTS, wins=0)
        paths = [f"/v1/campaigns/c{n}" for n in range(EDITED)]
        with editing(cluster, node, paths, 100):  # warms the node up
            time.sleep(8)
        cut = lambda n: admin_at(cluster, node, "PATCH", f"/v1/campaigns/c{EDITED + n}", {"daily_budget": 0})
        with editing(cluster, node, paths[:1], CONNECTIONS) as answers:
            time.sleep(3)
            with ThreadPoolExecutor(CUTS) as pool:
                sent = []
                for n in range(CUTS):
                    sent.append(pool.submit(cut, n))
                    time.sleep(1)
            calls = [each.result() for each in sent]
        time.sleep(3)
        bid_for_s = [load.bids(EDITED + n)["at"] - call.sent for n, call in enumerate(calls)]
    print(f"the tool's answers: {dict(answers)}")
    print(*(f"{call.status} after {call.answered - call.sent:.1f} s;" for call in calls))
    refused = [call for call in calls if call.status != 200]
    late = sum(seconds > 2 for seconds in bid_for_s)
    figure = f"{len(refused)} of {CUTS} cuts were refused"
    if refused:
        figure += f" ({detail(refused[-1])})"
    figure += f", and {late} of their campaigns still bid after 2 s"
    slowest = max(call.answered - call.sent for call in calls)
    figure += f"; the slowest answer took {slowest:.1f} s"
    require(not late and not refused and slowest <= 2, figure)
    return figure


run(check)
