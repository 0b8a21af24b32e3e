#!/usr/bin/env python3
"""HAProxy must serve a connection's only request though its sender has closed, with no reset (X49, R20, X4).

Over HTTPS, senders write one win each and close, while HAProxy is reloaded and while 40% of its maxconn is in use.
Then clients write one bid request each and half-close. With --control every sender closes 0.1 s later.
"""

import os
import signal
import socket
import time
from threading import Timer

from lib.check import require, run, run_parts
from lib.cluster import local_cluster
from lib.fixtures import campaign
from wire_tools import CONTROL, Wire, balancer, bid_request, get_bids, notice_request, on_record

WINS, BIDS = 100, 40


def as_a_service(text: str) -> str:
    return text.replace("\nglobal\n", "\nglobal\n    master-worker\n    maxconn 1000\n").replace(
        "nbthread 1", "nbthread 2"
    )


def check() -> str:
    with local_cluster(regions=1, rtt="0") as cluster:
        cluster.create([campaign("c")])
        (bidder,) = cluster.bidders
        with balancer("haproxy", cluster.scratch, [bidder] * 3, tls=True, edit=as_a_service) as front:

            def send_wins(before) -> None:
                wins = get_bids(bidder, "c", WINS)
                before()
                for win in wins:
                    wire = Wire(front.port, tls=True)
                    wire.send(notice_request(win))
                    Timer(0.1, wire.close).start() if CONTROL else wire.close()
                    time.sleep(0.005)
                lost = WINS - on_record(cluster, "c", wins)
                require(not lost, f"{lost} of {WINS} wins lost")

            def half_closed() -> None:
                unanswered = 0
                for _ in range(BIDS):
                    wire = Wire(front.port, tls=True)
                    wire.send(bid_request(bidder, "c"))
                    time.sleep(0.1 if CONTROL else 0)
                    socket.socket.shutdown(wire.socket, socket.SHUT_WR)
                    unanswered += wire.answer().status == 0
                    wire.close()
                require(not unanswered, f"{unanswered} of {BIDS} unanswered")

            idle: list[Wire] = []
            return run_parts(
                {
                    "at rest": lambda: send_wins(lambda: None),
                    "in a reload": lambda: send_wins(lambda: os.kill(front.pid, signal.SIGUSR2)),
                    "half-closed bid requests": half_closed,
                    "40% full": lambda: send_wins(lambda: idle.extend(Wire(front.port, tls=True) for _ in range(400))),
                }
            )


run(check)
