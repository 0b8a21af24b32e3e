#!/usr/bin/env python3
"""Pipelined wins that nginx has received must reach a bidder though nginx is stopped gracefully (R20, X49).

Five senders each pipeline 20 wins and stay. A moment later nginx gets SIGQUIT, as from `systemctl stop` or `restart`,
and every bidder stays up. With --control it does not stop.
"""

import os
import signal
import time

from lib.check import child, eventually, require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign
from wire_tools import CONTROL, Wire, balancer, get_bids, is_listening, notice_request, on_record

SENDERS, WINS = 5, 100


def check() -> str:
    with local_cluster(regions=1, rtt="0") as cluster:
        cluster.create([campaign("c")])
        (bidder,) = cluster.bidders
        # That nginx has no master process. Only its file is used.
        with balancer("nginx", cluster.scratch, [bidder] * 3) as front:
            file = front.log.with_suffix(".conf")
        with front.log.open("w") as log:
            with child("/usr/sbin/nginx", "-c", file, "-g", f"daemon off; pid {file}.pid;", stderr=log) as nginx:
                require(eventually(lambda: is_listening(front.port), 20), "nginx did not start")
                wins, wires = get_bids(bidder, "c", WINS), [Wire(front.port) for _ in range(SENDERS)]
                for number, wire in enumerate(wires):
                    wire.send(b"".join(map(notice_request, wins[number::SENDERS])))
                time.sleep(0.3)
                if not CONTROL:
                    os.kill(nginx.pid, signal.SIGQUIT)
                lost = WINS - on_record(cluster, "c", wins, 15)
    figure = f"{lost} of {WINS} wins lost"
    require(not lost, figure)
    return figure


run(check)
