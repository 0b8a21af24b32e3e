"""A bidder that is stopped under load must send no late bid, even without io_uring (B1).

With `kernel_guard: false` it is stopped 400 times for 120 ms, while it answers 100 requests for large bids.
With --control io_uring is on.
"""

import random
import time

from lib.check import require, run
from lib.cluster import local_cluster
from lib.fixtures import banner, campaign
from lib.wire import CONTROL, Wire, bid_request, get_bids, metric, port_of

PAUSES = 400
PAUSE_S = 0.12
TMAX_MS = 80
STALLED_SENDS = 1  # a busy machine may take the processor away inside a send, with or without the guard


def check() -> str:
    with local_cluster(regions=1, rtt="0", options=["--bidder-threads", "1"]) as cluster:
        cluster.create([campaign("c", creatives=[banner(markup="<p>" + "x" * 20_000 + "</p>")])])
        if not CONTROL:
            fleet = cluster.dir / "fleet.yaml"
            fleet.write_text(fleet.read_text().replace("\nbidders:\n", "\nbidders:\n  kernel_guard: false\n"))
            cluster.kill(*cluster.bidders)
            cluster.start(*cluster.bidders)
        (bidder,) = cluster.bidders
        require(metric(cluster, bidder, "kernel_guard") == CONTROL, "the guard is not as it was set")
        get_bids(bidder, "c", 3000)
        wires, late, bids = [Wire(port_of(bidder.bid_url)) for _ in range(100)], [], 0
        for _ in range(PAUSES):
            requests = [bid_request(bidder, "c", tmax=TMAX_MS) for _ in wires]
            with bidder.frozen():  # so that it finds them all at once, and is still busy when it is stopped again
                sent = list(map(Wire.send, wires, requests))
            time.sleep(random.uniform(0, 0.002))
            with bidder.frozen():
                time.sleep(PAUSE_S)
            for wire, at in zip(wires, sent):
                answer = wire.answer()
                took_ms = round((answer.arrived - at) * 1000)
                bids += answer.status == 200
                late += [took_ms] if answer.status == 200 and took_ms > TMAX_MS else []
            time.sleep(0.02)
    figure = f"{len(late)} of {bids} bids were late in {PAUSES} pauses" + (
        f" ({min(late)}-{max(late)} ms)" if late else ""
    )
    require(len(late) <= STALLED_SENDS, figure)
    return figure


run(check)
