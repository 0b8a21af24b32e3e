#!/usr/bin/env python3
"""Wins that HAProxy has read must reach a bidder though it then makes a soft stop (R20, X49).

Five senders each pipeline 40 wins and close. Half a second later HAProxy gets SIGUSR1, and every bidder stays up.
With --control it does not stop.
"""

import os
import signal
import time

from lib.check import require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign
from wire_tools import CONTROL, Wire, balancer, get_bids, notice_request, on_record

SENDERS, WINS = 5, 200


def check() -> str:
    with local_cluster(regions=1, rtt="0") as cluster:
        cluster.create([campaign("c")])
        (bidder,) = cluster.bidders
        wins = get_bids(bidder, "c", WINS)
        with balancer("haproxy", cluster.scratch, [bidder] * 3) as front:
            for number in range(SENDERS):
                wire = Wire(front.port)
                wire.send(b"".join(map(notice_request, wins[number::SENDERS])))
                wire.close()
            time.sleep(0.5)
            if not CONTROL:
                os.kill(front.pid, signal.SIGUSR1)
            lost = WINS - on_record(cluster, "c", wins, 20)
    figure = f"{lost} of {WINS} wins lost"
    require(not lost, figure)
    return figure


run(check)
