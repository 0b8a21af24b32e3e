#!/usr/bin/env python3
"""Pipelined wins that nginx has received must reach a bidder though nginx is reloaded (R20, X49).

Five senders each pipeline 40 wins, and half a second later nginx gets SIGHUP. The senders stay for their answers in
one part, and close at once in the other. With --control there is no reload.
"""

import os
import signal
import time

from lib.check import child, eventually, require, run, run_parts
from lib.cluster import local_cluster
from lib.fixtures import campaign
from wire_tools import CONTROL, Wire, balancer, get_bids, is_listening, notice_request, on_record

SENDERS, WINS = 5, 200


def check() -> str:
    with local_cluster(regions=1, rtt="0") as cluster:
        cluster.create([campaign("c")])
        (bidder,) = cluster.bidders
        # That nginx has no master process, and so can't be reloaded. Only its file is used.
        with balancer("nginx", cluster.scratch, [bidder] * 3) as front:
            file = front.log.with_suffix(".conf")
        with front.log.open("w") as log:
            with child("/usr/sbin/nginx", "-c", file, "-g", f"daemon off; pid {file}.pid;", stderr=log) as nginx:
                require(eventually(lambda: is_listening(front.port), 20), "nginx did not start")

                def send(leave: bool) -> None:
                    wins = get_bids(bidder, "c", WINS)
                    wires = [Wire(front.port) for _ in range(SENDERS)]
                    for number, wire in enumerate(wires):
                        wire.send(b"".join(map(notice_request, wins[number::SENDERS])))
                        if leave:
                            wire.close()
                    time.sleep(0.5)
                    if not CONTROL:
                        os.kill(nginx.pid, signal.SIGHUP)
                    lost = WINS - on_record(cluster, "c", wins, 20)
                    require(not lost, f"{lost} of {WINS} wins lost")

                return run_parts({"senders that stay": lambda: send(False), "senders that leave": lambda: send(True)})


run(check)
