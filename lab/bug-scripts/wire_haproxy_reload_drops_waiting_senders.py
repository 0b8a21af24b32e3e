#!/usr/bin/env python3
"""Wins that HAProxy has read must reach a bidder though it is reloaded while their senders wait (R20, X49).

HAProxy runs in master-worker mode and gets SIGUSR2, as the manual says. Five senders, whose connections began with a
win, each pipeline 20 more and read until the connection ends. They send just before the reload in one part, and 2 s
after it in the other. With --control there is no reload.
"""

import os
import signal
import time

from lib.check import child, eventually, require, run, run_parts
from lib.cluster import local_cluster
from lib.fixtures import campaign
from wire_tools import CONTROL, Wire, balancer, get_bids, is_listening, notice_request, on_record

SENDERS, WINS = 5, 100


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

            def reload() -> None:
                if not CONTROL:
                    os.kill(master.pid, signal.SIGUSR2)

            def send(after_reload: bool) -> None:
                wins, wires = get_bids(bidder, "c", WINS), [Wire(front.port) for _ in range(SENDERS)]
                for wire, first in zip(wires, get_bids(bidder, "c", SENDERS)):
                    require(wire.ask(notice_request(first)).status == 204, "a first win was not saved")
                if after_reload:
                    reload()
                    time.sleep(2)
                for number, wire in enumerate(wires):
                    wire.send(b"".join(map(notice_request, wins[number::SENDERS])))
                if not after_reload:
                    time.sleep(0.1)
                    reload()
                for wire in wires:
                    all(wire.answer().status for _ in range(WINS // SENDERS))
                lost = WINS - on_record(cluster, "c", wins, 15)
                require(not lost, f"{lost} of {WINS} wins lost")

            return run_parts({"sent before": lambda: send(False), "sent after": lambda: send(True)})


run(check)
