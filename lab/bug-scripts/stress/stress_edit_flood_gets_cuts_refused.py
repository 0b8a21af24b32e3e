"""A whole, healthy ledger takes every cut within 2 s, however many other edits wait at the same node (R5, R23, K92).

A tool changes the budgets of other campaigns over 2,400 connections to one follower, with one edit at a time on each.
That node has one processor to itself, and gets a cut to zero each second meanwhile.
With --control the tool has 200 connections, which keep the node about as busy.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from lib.check import require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign
from lib.refusals import admin_at, leaders
from lib.stress_common import CONTROL, detail, editing, links_thread, pin, storm

CONNECTIONS, CUTS, EDITED = 200 if CONTROL else 2400, 15, 5000
os.environ["TAMBERLANE_JAVA_OPTS"] = "-Xmx1g"


def check() -> str:
    own, *rest = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, rest)
    with local_cluster(regions=3, options=["--bidder-threads", "1"]) as cluster, storm(cluster, heap="500m") as load:
        cluster.create([campaign(f"c{n}") for n in range(EDITED + CUTS)])
        (leader,) = leaders(cluster)
        node = next(each for each in cluster.ledgers if each != leader)
        load.stream("victims", rate=50 * CUTS, first=EDITED, campaigns=CUTS, wins=0)
        paths = [f"/v1/campaigns/c{n}" for n in range(EDITED)]
        with editing(cluster, node, paths, 100):  # warms the node up
            time.sleep(8)
        pin(node, [own])
        cut = lambda n: admin_at(cluster, node, "PATCH", f"/v1/campaigns/c{EDITED + n}", {"daily_budget": 0})
        with editing(cluster, node, paths, CONNECTIONS) as answers, ThreadPoolExecutor(CUTS) as pool:
            time.sleep(3)
            before, cpu_s, sent = links_thread(node), node.process.cpu_seconds(), []
            for n in range(CUTS):
                sent.append(pool.submit(cut, n))
                time.sleep(1)
            busy, waiting = ((after - earlier) / CUTS for after, earlier in zip(links_thread(node), before))
            used = (node.process.cpu_seconds() - cpu_s) / CUTS
            calls = [each.result() for each in sent]
        time.sleep(3)
        bid_for_s = [load.bids(EDITED + n)["at"] - call.sent for n, call in enumerate(calls)]
    print(f"the tool's answers: {dict(answers)}")
    print(
        f"the node used {used:.0%} of its processor; its links' thread ran {busy:.0%} and waited for it {waiting:.0%}"
    )
    refused = [call for call in calls if call.status != 200]
    late = sum(seconds > 2 for seconds in bid_for_s)
    figure = f"beside {CONNECTIONS} connections of edits, {len(refused)} of {CUTS} cuts were refused"
    if refused:
        seconds = sorted(call.answered - call.sent for call in refused if call.status) or [0]
        figure += f" after {seconds[0]:.1f} to {seconds[-1]:.1f} s ({detail(refused[0])})"
    figure += f", and {late} of their campaigns still bid after 2 s"
    slowest = max(call.answered - call.sent for call in calls)
    figure += f"; the last bid came after {max(bid_for_s):.1f} s, and the last answer after {slowest:.1f} s"
    require(not late, figure)
    return figure


run(check)
