"""A flood of notices does not delay bids on other connections (X12), whatever those carried long before.

Idle connections that have each carried one answered win send a bid request while other connections flood the bidder
with repeats of a win. With --control their earlier request was a bid request.
"""

import select
import statistics
import threading
import time
from contextlib import suppress

from lib.check import require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign
from lib.connections import CONTROL, ask, bid_request, connect, many_bids, win_request

FLOODERS = 200
PROBES = 10
TMAX_MS = 80
MOST_FLOOD_S = 90


def flood(connections: list, wins: bytes, stop: threading.Event) -> None:
    unsent = dict.fromkeys(connections, b"")
    until = time.monotonic() + MOST_FLOOD_S
    while not stop.wait(0.05) and time.monotonic() < until:
        readable, writable, _ = select.select(connections, connections, [], 0)
        for each in readable:
            each.recv(1 << 20)
        for each in writable:
            with suppress(BlockingIOError):
                unsent[each] = (unsent[each] or wins)[each.send(unsent[each] or wins) :]


def check() -> str:
    with local_cluster(regions=1, rtt="0") as cluster:
        cluster.create([campaign("c")])
        (bidder,) = cluster.bidders
        bids = many_bids(cluster, bidder, "c", PROBES + 1)
        probes = [connect(bidder, 5) for _ in range(PROBES)]
        for probe, bid in zip(probes, bids):
            first = bid_request(bidder, "c", 5000) if CONTROL else win_request(bid)
            require(ask(probe, first) in (200, 204), "a first request got no answer")
        flooders, stop = [connect(bidder) for _ in range(FLOODERS)], threading.Event()
        for each in flooders:
            each.setblocking(False)
        thread = threading.Thread(target=flood, args=(flooders, win_request(bids[-1]) * 100, stop))
        thread.start()
        time.sleep(5)
        answers = []
        for probe in probes:
            began = time.monotonic()
            status = ask(probe, bid_request(bidder, "c", TMAX_MS))
            answers.append((round(1000 * (time.monotonic() - began)), status))
            time.sleep(0.1)
        stop.set()
        thread.join()
    figure = f"(ms, status) of {PROBES} bid requests: {answers}"
    require(statistics.median(millis for millis, _ in answers) < TMAX_MS, f"most answers came after tmax; {figure}")
    return figure


run(check)
