#!/usr/bin/env python3
"""HAProxy must hold back a late bid on a connection that began with a notice as it does on any other (R21, X47).

Eight such connections ask for answers of 113 KB, while HAProxy, with four threads, is paused 40 times for 150 ms.
With --control the connections begin with a bid request.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from threading import Event

from lib.check import require, run
from lib.cluster import local_cluster
from lib.fixtures import banner, campaign
from wire_tools import CONTROL, Wire, balancer, bid_request, get_bids, notice_request

CONNECTIONS, PAUSES, TMAX_MS = 8, 40, 120
MOST_LATE = 12  # a pause inside a send is a known limit
IMPS = [{"id": str(number), "banner": {"w": 300, "h": 250}} for number in range(4)]


def four_threads(text: str) -> str:
    return text.replace("nbthread 1", "nbthread 4")


def check() -> str:
    with local_cluster(regions=1, rtt="0") as cluster:
        cluster.create([campaign("c", creatives=[banner(markup=f"<a>{os.urandom(14_000).hex()}</a>")])])
        (bidder,) = cluster.bidders
        wins, done = get_bids(bidder, "c", 300)[:CONNECTIONS], Event()
        with balancer("haproxy", cluster.scratch, [bidder] * 3, edit=four_threads) as front:

            def ask(win: dict) -> list[float]:
                wire, took = Wire(front.port), []
                if not CONTROL:
                    wire.ask(notice_request(win))
                while not done.wait(0.005):
                    sent = wire.send(bid_request(bidder, "c", imps=IMPS, tmax=TMAX_MS))
                    if (answer := wire.answer()).status == 200:
                        took.append(1000 * (answer.arrived - sent))
                return took

            with ThreadPoolExecutor(CONNECTIONS) as pool:
                results = pool.map(ask, wins)
                try:
                    for _ in range(PAUSES):
                        time.sleep(0.2)
                        with front.paused():
                            time.sleep(0.15)
                finally:
                    done.set()
                took = [ms for result in results for ms in result]
    require(len(took) > 100, f"only {len(took)} bids")
    late = sum(ms > TMAX_MS for ms in took)
    figure = f"{late} of {len(took)} bids were late in {PAUSES} pauses"
    require(late <= MOST_LATE, figure)
    return figure


run(check)
