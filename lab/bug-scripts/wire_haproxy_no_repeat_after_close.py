#!/usr/bin/env python3
"""HAProxy must repeat a win whose bidder dies with it, though its sender has closed (X49, R20).

200 senders each write one win and close. Then one of two bidders is killed, with wins that it has read, and stays dead.
With --control the senders stay for their answers.
"""

import os
import time

from lib.check import require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign
from wire_tools import CONTROL, Wire, balancer, get_bids, notice_request, on_record

WINS = 200


def check() -> str:
    with local_cluster(regions=1, bidders=2, rtt="0", options=["--ledgers", "1"]) as cluster:
        cluster.create([campaign("c")])
        dying, sound = cluster.bidders
        wins, wires = get_bids(sound, "c", WINS), []
        with balancer(os.environ.get("BALANCER", "haproxy"), cluster.scratch, [dying, sound, sound]) as front:
            for win in wins:
                wires.append(wire := Wire(front.port))
                wire.send(notice_request(win))
                if not CONTROL:
                    wire.close()
                time.sleep(0.001)
            time.sleep(0.015)
            cluster.kill(dying)
            lost = WINS - on_record(cluster, "c", wins, 12)
    figure = f"{lost} of {WINS} wins lost"
    require(not lost, figure)
    return figure


run(check)
