#!/usr/bin/env python3
"""A bidder must bid for fresh requests as soon as a pause and its queue are over (X7, X11).

It all runs in a network namespace of its own, with a round trip of 4 ms to the bidder, so this needs root.
One keep-alive connection sends requests of 9 KB, each after the answer to the last, and the bidder is stopped for 1 s.
With --control it is not stopped.
"""

import fcntl
import multiprocessing
import os
import select
import struct
import sys
import time
from collections import deque
from contextlib import nullcontext

from lib.check import command, require, run
from lib.cluster import Node, local_cluster
from lib.fixtures import campaign
from wire_tools import CONTROL, Wire, bid_request, get_bids, port_of

ROUNDS = 3
PAUSE_S = 1
SETTLE_S = 0.3
WATCH_S = 5
FRESH_S = 0.03
ONE_WAY_S = 0.002
NEAR, FAR = "10.9.0.1", "10.9.0.2"
TUNSETIFF, TUN_WITHOUT_HEADERS = 0x400454CA, 0x1001


def mirror(tunnel: int, parent: int) -> None:
    """Returns each packet a little later with its addresses swapped, so that FAR is this machine at a distance."""
    on_the_way = deque()
    while os.getppid() == parent:
        wait_s = max(0, on_the_way[0][0] - time.monotonic()) if on_the_way else 0.2
        if select.select([tunnel], [], [], wait_s)[0] and (packet := os.read(tunnel, 2048))[0] >> 4 == 4:
            on_the_way.append((time.monotonic() + ONE_WAY_S, packet[:12] + packet[16:20] + packet[12:16] + packet[20:]))
        while on_the_way and on_the_way[0][0] <= time.monotonic():
            os.write(tunnel, on_the_way.popleft()[1])


def lay_network() -> None:
    tunnel = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tunnel, TUNSETIFF, struct.pack("16sH", b"far", TUN_WITHOUT_HEADERS))
    for words in ("link set lo up", f"address add {NEAR}/24 dev far", "link set far up txqueuelen 10000"):
        command("ip", *words.split())
    multiprocessing.get_context("fork").Process(target=mirror, args=(tunnel, os.getpid()), daemon=True).start()


def fresh_answers(bidder: Node) -> list[tuple[float, int]]:
    """The seconds since the pause, and the status, of each answer that came too soon for its request to be old."""
    wire = Wire(port_of(bidder.bid_url), host=FAR)
    request = bid_request(bidder, "c", tmax=80, ext={"more": "x" * 9000})
    for _ in range(20):
        wire.ask(request)
    with nullcontext() if CONTROL else bidder.frozen():
        wire.send(request)
        time.sleep(PAUSE_S)
    wire.answer()
    woke, answers = time.time(), []
    while (sent := time.time()) < woke + WATCH_S:
        answer = wire.ask(request)
        require(answer.status in (200, 204), f"a bid request got {answer.status}")
        if answer.arrived - sent < FRESH_S and sent - woke > SETTLE_S:
            answers.append((sent - woke, answer.status))
    wire.close()
    return answers


def check() -> str:
    lay_network()
    with local_cluster(regions=1, rtt="0", options=["--bidder-threads", "1"]) as cluster:
        cluster.create([campaign("c")])
        fleet = cluster.dir / "fleet.yaml"
        fleet.write_text(fleet.read_text().replace("\nbidders:\n", "\nbidders:\n  listen: 0.0.0.0\n"))
        cluster.kill(*cluster.bidders)
        cluster.start(*cluster.bidders)
        (bidder,) = cluster.bidders
        get_bids(bidder, "c", 3000)
        answers = [answer for _ in range(ROUNDS) for answer in fresh_answers(bidder)]
    refused = [seconds for seconds, status in answers if status == 204]
    figure = f"{len(refused)} of {len(answers)} fresh requests got no bid"
    figure += f", up to {max(refused):.1f} s after a pause of {PAUSE_S} s" if refused else ""
    require(len(refused) < 0.05 * len(answers), figure)
    return figure


if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--in-namespace"])
run(check)
