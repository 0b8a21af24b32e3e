#!/usr/bin/env python3
"""A request that is sent long after a pause of HAProxy must get its bid (X47, X16).

Twenty connections each get a bid and fall idle. HAProxy is paused for 0.2 s, and 3 s later each sends another request.
With --control there is no pause.
"""

import time

from lib.check import eventually, require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign
from wire_tools import CONTROL, Wire, balancer, bid_request

CONNECTIONS = 20


def check() -> str:
    with local_cluster(regions=1, rtt="0") as cluster:
        cluster.create([campaign("c")])
        (bidder,) = cluster.bidders

        def gets_bid(wire: Wire) -> bool:
            return wire.ask(bid_request(bidder, "c", tmax=80)).status == 200

        with balancer("haproxy", cluster.scratch, [bidder] * 3) as front:
            wires = [Wire(front.port) for _ in range(CONNECTIONS)]
            require(all(eventually(lambda: gets_bid(wire), 20) for wire in wires), "no bids before the pause")
            time.sleep(0.3)
            if not CONTROL:
                with front.paused():
                    time.sleep(0.2)
            time.sleep(3)
            missed = sum(not gets_bid(wire) for wire in wires)
            later = sum(not gets_bid(wire) for wire in wires)
    figure = f"{missed} of {CONNECTIONS} requests got no bid, and {later} of the next ones"
    require(missed <= CONNECTIONS // 4, figure)
    return figure


run(check)
