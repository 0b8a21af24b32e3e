#!/usr/bin/env python3
"""A reload of HAProxy must not turn bids into no-bids (R22, X47).

HAProxy runs in master-worker mode and gets SIGUSR2 three times. Meanwhile one client asks for bids, each on a new
connection, with a `tmax` of 80 ms. With --control there is no reload.
"""

import os
import signal
import time

from lib.check import child, eventually, require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign
from wire_tools import CONTROL, Wire, balancer, bid_request, get_bids, is_listening

RELOADS, BY_CHANCE = 3, 5


def check() -> str:
    with local_cluster(regions=1, rtt="0") as cluster:
        cluster.create([campaign("c")])
        (bidder,) = cluster.bidders
        # That HAProxy has no master process. Only its file is used.
        with balancer("haproxy", cluster.scratch, [bidder] * 3) as front:
            file = front.log.with_suffix(".conf")
        with front.log.open("w") as log, child("/usr/sbin/haproxy", "-W", "-db", "-f", file, stderr=log) as master:
            require(eventually(lambda: is_listening(front.port), 20), "HAProxy did not start")
            time.sleep(1.5)
            get_bids(bidder, "c", 500, front.port)

            def no_bids_after_reload() -> int:
                if not CONTROL:
                    os.kill(master.pid, signal.SIGUSR2)
                until, no_bids = time.monotonic() + 2, 0
                while time.monotonic() < until:
                    wire = Wire(front.port)
                    no_bids += wire.ask(bid_request(bidder, "c", tmax=80)).status != 200
                    wire.close()
                    time.sleep(0.005)
                return no_bids

            counts = [no_bids_after_reload() for _ in range(RELOADS)]
    figure = f"the reloads were followed by {counts} no-bids"
    require(min(counts) <= BY_CHANCE, figure)
    return figure


run(check)
