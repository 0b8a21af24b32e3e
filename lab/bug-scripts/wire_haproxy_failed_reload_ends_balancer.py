#!/usr/bin/env python3
"""An HAProxy reload that fails must leave the running balancer serving (X48, X49, R19).

HAProxy runs in master-worker mode. Its file gains a frontend on a port that is taken, which `haproxy -c` passes, and it
gets SIGUSR2, as the manual says. Five seconds later a bid request and a win are sent. With --control the port is free.
"""

import os
import signal
import socket
import time

from lib.check import child, command, eventually, require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign
from wire_tools import CONTROL, Wire, balancer, free_port, get_bids, is_listening, notice_request


def check() -> str:
    with local_cluster(regions=1, rtt="0") as cluster, socket.create_server(("127.0.0.1", 0)) as taken:
        cluster.create([campaign("c")])
        (bidder,) = cluster.bidders
        # That HAProxy has no master process. Only its file is used.
        with balancer("haproxy", cluster.scratch, [bidder] * 3) as front:
            file = front.log.with_suffix(".conf")
        with front.log.open("w") as log, child("/usr/sbin/haproxy", "-W", "-db", "-f", file, stderr=log) as master:
            require(eventually(lambda: is_listening(front.port), 20), "HAProxy did not start")
            get_bids(bidder, "c", 1, front.port)
            port = free_port() if CONTROL else taken.getsockname()[1]
            file.write_text(f"{file.read_text()}\nfrontend stats\n    bind 127.0.0.1:{port}\n")
            command("/usr/sbin/haproxy", "-c", "-f", file)
            os.kill(master.pid, signal.SIGUSR2)
            time.sleep(5)
            require(is_listening(front.port), f"the port is closed, and HAProxy's exit status is {master.poll()}")
            (bid,) = get_bids(bidder, "c", 1, front.port)
            status = Wire(front.port).ask(notice_request(bid)).status
            require(status == 204, f"a win got {status}")
    return "it still takes bid requests and wins"


run(check)
