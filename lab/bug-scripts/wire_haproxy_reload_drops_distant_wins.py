#!/usr/bin/env python3
"""A reload of HAProxy must keep the pipelined wins of a connection that began with a notice (R20, X49).

A sender pipelines a win every 10 ms, never retries, and moves to a new connection when it hears that its own has ended.
It hears so after 70 ms, as over a long link. HAProxy runs in master-worker mode and gets SIGUSR2.
With --control there is no reload. With --near the sender hears at once.
"""

import math
import os
import select
import signal
import sys
import time
from contextlib import suppress

from lib.check import child, eventually, require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign
from wire_tools import CONTROL, Wire, balancer, get_bids, is_listening, notice_request, on_record

WINS, GAP_S, TRIP_S = 160, 0.01, 0 if "--near" in sys.argv else 0.07


def has_ended(wire: Wire) -> bool:
    if not select.select([wire.socket], [], [], 0)[0]:
        return False
    with suppress(ConnectionError):
        answers = wire.socket.recv(65536)
        return not answers or b"connection: close" in answers.lower()
    return True


def check() -> str:
    with local_cluster(regions=1, rtt="0") as cluster:
        cluster.create([campaign("c")])
        (bidder,) = cluster.bidders
        wins = get_bids(bidder, "c", WINS)
        # That HAProxy has no master process. Only its file is used.
        with balancer("haproxy", cluster.scratch, [bidder] * 3) as front:
            file = front.log.with_suffix(".conf")
        with front.log.open("w") as log, child("/usr/sbin/haproxy", "-W", "-db", "-f", file, stderr=log) as master:
            require(eventually(lambda: is_listening(front.port), 20), "HAProxy did not start")
            time.sleep(1.5)
            wire, hears_at, sent = Wire(front.port), math.inf, []
            for number, win in enumerate(wins):
                if number == 10 and not CONTROL:
                    os.kill(master.pid, signal.SIGUSR2)
                if has_ended(wire):
                    hears_at = min(hears_at, time.monotonic() + TRIP_S)
                if time.monotonic() >= hears_at:
                    wire.close()
                    wire, hears_at = Wire(front.port), math.inf
                # Only a win that was sent with no error counts, though a long link would show none so soon.
                with suppress(ConnectionError):
                    wire.send(notice_request(win))
                    sent.append(win)
                time.sleep(GAP_S)
            lost = len(sent) - on_record(cluster, "c", sent, 45)
    figure = f"{lost} of {len(sent)} wins lost, and {WINS - len(sent)} more met a reset"
    require(not lost, figure)
    return figure


run(check)
