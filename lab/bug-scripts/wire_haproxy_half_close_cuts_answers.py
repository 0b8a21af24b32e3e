#!/usr/bin/env python3
"""Each request that has reached HAProxy whole must be served, though its client has half-closed (X4, B1, R20).

On a new connection, a client pipelines three requests, half-closes and reads. They are wins, or bid requests, or wins
on an HAProxy that is 40% full, where the half-close comes 5 ms later. With --control it does not half-close.
"""

import socket
import time

from lib.check import require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign
from wire_tools import CONTROL, Wire, balancer, bid_request, get_bids, notice_request, on_record

COUNT, DEPTH, MAXCONN = 30, 3, 200


def unanswered(port: int, requests: list[bytes], wait_s: float = 0) -> int:
    missing = 0
    for first in range(0, len(requests), DEPTH):
        wire = Wire(port)
        wire.send(b"".join(requests[first:][:DEPTH]))
        time.sleep(wait_s)
        if not CONTROL:
            wire.socket.shutdown(socket.SHUT_WR)
        missing += sum(wire.answer().status not in (200, 204) for _ in range(DEPTH))
        wire.close()
    return missing


def with_maxconn(text: str) -> str:
    return text.replace("\nglobal\n", f"\nglobal\n    maxconn {MAXCONN}\n")


def check() -> str:
    with local_cluster(regions=1, rtt="0") as cluster:
        cluster.create([campaign("c")])
        (bidder,) = cluster.bidders
        wins, crowded_wins = get_bids(bidder, "c", COUNT), get_bids(bidder, "c", COUNT)
        with balancer("haproxy", cluster.scratch, [bidder] * 3, edit=with_maxconn) as front:
            notices = unanswered(front.port, [notice_request(win) for win in wins])
            asks = unanswered(front.port, [bid_request(bidder, "c", tmax=1000) for _ in wins])
            crowd = [Wire(front.port) for _ in range(MAXCONN * 2 // 5)]
            time.sleep(0.2)
            crowded = unanswered(front.port, [notice_request(win) for win in crowded_wins], 0.005)
            lost = [COUNT - on_record(cluster, "c", each) for each in (wins, crowded_wins)]
            for wire in crowd:
                wire.close()
    figure = (
        f"of {COUNT} each, {asks} bid requests and {notices} wins got no answer, and {lost[0]} wins were lost;"
        f" 40% full, {crowded} wins got no answer and {lost[1]} were lost"
    )
    require(not (asks or notices or crowded or any(lost)), figure)
    return figure


run(check)
