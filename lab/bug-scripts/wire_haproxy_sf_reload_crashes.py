#!/usr/bin/env python3
"""A reload by `haproxy -sf PID` must let the old process finish its requests (B1, R20, X48, X49).

Twenty bid requests and five wins are under way, behind a bidder that is paused for half a second.
With --control the old process gets the soft stop's signal directly, and no new one starts.
"""

import os
import signal
import time
from contextlib import ExitStack
from subprocess import DEVNULL

from lib.check import child, require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign
from wire_tools import CONTROL, Wire, balancer, bid_request, get_bids, notice_request

BIDS, WINS = 20, 5


def check() -> str:
    with local_cluster(regions=1, rtt="0") as cluster:
        cluster.create([campaign("c")])
        (bidder,) = cluster.bidders
        wins = get_bids(bidder, "c", WINS)
        with balancer("haproxy", cluster.scratch, [bidder] * 3) as front, ExitStack() as successor:
            requests = [bid_request(bidder, "c", tmax=1500) for _ in range(BIDS)] + list(map(notice_request, wins))
            wires = [Wire(front.port) for _ in requests]
            with bidder.frozen():
                for wire, request in zip(wires, requests):
                    wire.send(request)
                if CONTROL:
                    os.kill(front.pid, signal.SIGUSR1)
                else:
                    haproxy, file = os.environ.get("HAPROXY", "/usr/sbin/haproxy"), front.log.with_suffix(".conf")
                    successor.enter_context(child(haproxy, "-db", "-f", file, "-sf", str(front.pid), stderr=DEVNULL))
                time.sleep(0.5)
            unanswered = sum(wire.answer().status == 0 for wire in wires)
            fatal = [line for line in front.log.read_text().splitlines() if "FATAL" in line]
    figure = f"{unanswered} of {len(wires)} requests got no answer, and the old process logged {fatal or 'no crash'}"
    require(not unanswered and not fatal, figure)
    return figure


run(check)
