#!/usr/bin/env python3
"""Wins that reach HAProxy's port must reach a bidder though a reload by -sf fails (R20, X49).

The file gains a frontend on a port that is taken, which `haproxy -c` passes, and a second HAProxy starts with -sf.
For 4 s, senders each connect, send one win and close. A win counts only if its connection was accepted.
With --control the port is free, so the reload succeeds.
"""

import socket
import time
from contextlib import suppress
from subprocess import DEVNULL

from lib.check import child, command, require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign
from wire_tools import CONTROL, Wire, balancer, free_port, get_bids, notice_request, on_record

WINS, SECONDS = 200, 4


def check() -> str:
    with local_cluster(regions=1, rtt="0") as cluster, socket.create_server(("127.0.0.1", 0)) as taken:
        cluster.create([campaign("c")])
        (bidder,) = cluster.bidders
        wins, sent = get_bids(bidder, "c", WINS), []
        with balancer("haproxy", cluster.scratch, [bidder] * 3) as front:
            file = front.log.with_suffix(".conf")
            port = free_port() if CONTROL else taken.getsockname()[1]
            file.write_text(f"{file.read_text()}\nfrontend stats\n    bind 127.0.0.1:{port}\n")
            command("/usr/sbin/haproxy", "-c", "-f", file)
            with child("/usr/sbin/haproxy", "-db", "-f", file, "-sf", str(front.pid), stderr=DEVNULL):
                for win in wins:
                    with suppress(ConnectionError):
                        wire = Wire(front.port)
                        wire.send(notice_request(win))
                        wire.close()
                        sent.append(win)
                    time.sleep(SECONDS / WINS)
                lost = len(sent) - on_record(cluster, "c", sent, 15)
    figure = f"{lost} of {len(sent)} wins lost, and {WINS - len(sent)} connections refused"
    require(not lost, figure)
    return figure


run(check)
