#!/usr/bin/env python3
"""R20, R33, M48: a connection that brings only new wins is taken for a flood, and a kill loses what waits on it.

One exchange repeats 1,000 wins on 60 connections, at a bidder 150 ms from the ledger. Another sends it 1,000 new wins a
second on one connection, and never repeats one. The bidder is killed and started again, twice. Only wins that were
sent over 50 ms before a kill are counted. The control has no repeats.
"""

import socket
import threading
import time
from contextlib import suppress
from urllib.parse import urlsplit

from lib.check import require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign
from record_common import await_empty_spool, named
from stress_common import CONTROL, many_bids, pipeline

CONNECTIONS, KILLS, RATE, SECONDS, MARGIN_S = 0 if CONTROL else 60, 2, 1000, 4, 0.05


def drain(link: socket.socket) -> None:
    with suppress(OSError):
        while link.recv(1 << 16):
            pass


def check() -> str:
    with local_cluster(regions=2, rtt="150", options=["--ledgers", "1", "--bidder-threads", "1"]) as cluster:
        cluster.create([campaign("old"), campaign("new")])
        repeated = [bid.notice() for bid in many_bids(cluster, "old", 1000)[:1000]]
        new = iter(many_bids(cluster, "new", KILLS * RATE * SECONDS))
        (far,) = (bidder.name for bidder in cluster.bidders if bidder.region != cluster.ledgers[0].region)
        age_by_id = {}
        for _ in range(KILLS):
            bidder = named(cluster, far)
            pipeline(bidder, repeated)
            deadline = time.monotonic() + 30

            def repeat() -> None:
                while bidder.process.is_running() and time.monotonic() < deadline:
                    pipeline(bidder, repeated)

            flood = [threading.Thread(target=repeat, daemon=True) for _ in range(CONNECTIONS)]
            for thread in flood:
                thread.start()
            time.sleep(6)
            address, sent = urlsplit(bidder.bid_url), {}
            with socket.create_connection((address.hostname, address.port)) as link:
                link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=drain, args=[link], daemon=True).start()
                began = time.monotonic()
                for place, bid in zip(range(RATE * SECONDS), new):
                    time.sleep(max(0, began + place / RATE - time.monotonic()))
                    link.sendall(f"GET {bid.notice()} HTTP/1.1\r\nHost: x\r\n\r\n".encode())
                    sent[bid.id] = time.monotonic()
                killed = time.monotonic()
                cluster.kill(bidder)
            age_by_id |= {id: killed - at for id, at in sent.items() if killed - at > MARGIN_S}
            for thread in flood:
                thread.join()
            cluster.start(bidder)
        time.sleep(5)
        await_empty_spool(cluster, named(cluster, far))
        logged = {win["bid_id"] for win in cluster.wins("new")}
        lost = [age for id, age in age_by_id.items() if id not in logged]
        figure = f"{len(lost)} of {len(age_by_id)} wins on a connection with no repeat were lost in {KILLS} kills"
        require(not lost, f"{figure}; they were sent up to {max(lost, default=0):.2f} s before")
        return figure


run(check)
