#!/usr/bin/env python3
"""HAProxy must count the time that a request waited for one of its threads, on any connection (R21, X47).

HAProxy has two threads. One shares its processor with bursts of more urgent work. Each of 60 connections, which began
with a notice, sends one request just after a burst has begun, so no bid is between its check and its send then.
With --control the connections begin with a bid request.
"""

import os
import sys
import time
from contextlib import ExitStack

from lib.check import child, in_parallel, require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign
from wire_tools import CONTROL, Wire, balancer, bid_request, get_bids, notice_request

CONNECTIONS, BURSTS, TMAX_MS = 60, 20, 80
SPIN = "import time\nend = time.time() + 0.3\nwhile time.time() < end: pass"


def check() -> str:
    *others, shared = sorted(os.sched_getaffinity(0))
    require(others, "this takes two processors")
    os.sched_setaffinity(0, others)
    with local_cluster(regions=1, rtt="0") as cluster:
        cluster.create([campaign("c")])
        (bidder,) = cluster.bidders
        wins, took = get_bids(bidder, "c", 300), []
        two_threads = lambda text: text.replace("nbthread 1", "nbthread 2")  # noqa: E731
        with balancer("haproxy", cluster.scratch, [bidder] * 3, edit=two_threads) as front:

            def connect(win: dict) -> Wire:
                wire = Wire(front.port)
                wire.ask(bid_request(bidder, "c") if CONTROL else notice_request(win))
                return wire

            wires = in_parallel(connect, wins[:CONNECTIONS])
            thread = max(map(int, os.listdir(f"/proc/{front.pid}/task")))
            os.sched_setaffinity(thread, {shared})
            os.sched_setscheduler(thread, os.SCHED_IDLE, os.sched_param(0))
            for _ in range(BURSTS):
                with ExitStack() as burst:
                    for _ in range(2):
                        burst.enter_context(child("taskset", "-c", str(shared), sys.executable, "-S", "-c", SPIN))
                    time.sleep(0.03)
                    sent = [wire.send(bid_request(bidder, "c", tmax=TMAX_MS)) for wire in wires]
                    answers = [wire.answer() for wire in wires]
                took += [1000 * (each.arrived - at) for each, at in zip(answers, sent) if each.status == 200]
                time.sleep(0.2)
    require(len(took) > 50, f"only {len(took)} bids")
    late = sum(ms > TMAX_MS for ms in took)
    figure = f"{late} of {len(took)} bids were late in {BURSTS} bursts, and the slowest took {max(took):.0f} ms"
    require(late <= 2, figure)
    return figure


run(check)
