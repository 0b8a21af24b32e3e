"""R20, R33, M48: a connection that brings only new wins is taken for a flood, and a kill loses what waits on it.

One exchange repeats 1,000 wins on 60 connections, at a bidder 150 ms from the ledger. Another sends it 1,000 new wins a
second on one connection, and never repeats one. The bidder is killed and started again, twice. Only wins that had
arrived over 50 ms before a kill are counted. The control has no repeats.
"""

import threading
import time

from lib.check import run
from lib.cluster import Node
from lib.fixtures import campaign
from lib.stress import CONTROL, many_bids, pipeline
from lib.stream import stream

CONNECTIONS, KILLS = 0 if CONTROL else 60, 2


def repeat(bidder: Node, notices: list[str]) -> None:
    deadline = time.monotonic() + 30
    while bidder.process.is_running() and time.monotonic() < deadline:
        pipeline(bidder, notices)


def check() -> str:
    with stream() as new:
        new.cluster.create([campaign("old")])
        repeated = [bid.notice() for bid in many_bids(new.cluster, "old", 1000)[:1000]]
        for _ in range(KILLS):
            bids = new.bids()
            pipeline(new.bidder, repeated)
            flood = [threading.Thread(target=repeat, args=[new.bidder, repeated]) for _ in range(CONNECTIONS)]
            for thread in flood:
                thread.start()
            time.sleep(6)
            new.send_and_kill(bids)
            for thread in flood:
                thread.join()
            new.cluster.start(new.bidder)
        return new.require_none_lost()


run(check)
