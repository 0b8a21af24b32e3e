"""An idle bidder must bid for fresh requests, even where the kernel does not grow its receive window (X7, X11).

It all runs in a network namespace of its own, with `net.ipv4.tcp_moderate_rcvbuf` off, so this needs root.
A connection pipelines 100 requests of 1.5 KB, reads their answers, waits 5 ms, and does so again. There is no fault.
With --control the kernel grows the window.
"""

import os
import sys
import time
from pathlib import Path

from lib.check import command, require, run
from lib.cluster import Node, local_cluster
from lib.fixtures import campaign
from lib.wire import CONTROL, Wire, bid_request, get_bids, port_of

BATCH = 100
CONNECTIONS = 10
SECONDS = 2
FRESH_S = 0.03


def fresh_statuses(bidder: Node) -> list[int]:
    wire, statuses = Wire(port_of(bidder.bid_url)), []
    batch = bid_request(bidder, "c", tmax=80, ext={"more": "x" * 1200}) * BATCH
    until = time.time() + SECONDS
    while (sent := time.time()) < until:
        wire.send(batch)
        answers = [wire.answer() for _ in range(BATCH)]
        statuses += [answer.status for answer in answers if answer.arrived - sent < FRESH_S]
        time.sleep(0.005)
    wire.close()
    return statuses


def check() -> str:
    command("ip", "link", "set", "lo", "up")
    Path("/proc/sys/net/ipv4/tcp_moderate_rcvbuf").write_text("1" if CONTROL else "0")
    with local_cluster(regions=1, rtt="0", options=["--bidder-threads", "1"]) as cluster:
        cluster.create([campaign("c")])
        (bidder,) = cluster.bidders
        get_bids(bidder, "c", 10_000)
        statuses = [status for _ in range(CONNECTIONS) for status in fresh_statuses(bidder)]
    figure = f"{len(statuses) - statuses.count(200)} of {len(statuses)} fresh requests got no bid"
    require(statuses.count(200) > 0.98 * len(statuses), figure)
    return figure


if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--in-namespace"])
run(check)
