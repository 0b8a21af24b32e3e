"""A bidder must send no late bid for the requests that its own closed TCP window held back (B1, X9).

It all runs in a network namespace of its own, with a round trip of 4 ms to the bidder, so this needs root.
A connection pipelines 100 requests of 1.5 KB while the bidder does not read it: first because the bidder is
stopped for 300 ms, and then, with no fault, because a win notice is ahead of them.
With --control it sends 20, which the window has room for.
"""

import socket
import time

from lib.check import require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign
from lib.wire_network import MIRRORED, lay_mirror, leave_the_machines_network
from lib.wire import CONTROL, Wire, bid_request, get_bids, notice_request, port_of

REQUESTS = 20 if CONTROL else 100
ROUNDS = 10
PAUSE_S = 0.3
TMAX_MS = 80
ONE_WAY_S = 0.002


def late_bids(bidder, stopped: bool) -> list[int]:
    """The milliseconds that each late bid took, from after its request's send."""
    wire = Wire(port_of(bidder.bid_url), host=MIRRORED)
    wire.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20)
    wire.ask(bid_request(bidder, "c"))
    pipeline = b"".join(bid_request(bidder, "c", tmax=TMAX_MS, ext={"more": "x" * 1200}) for _ in range(REQUESTS))
    if stopped:
        with bidder.frozen():
            sent = wire.send(pipeline)
            time.sleep(PAUSE_S)
    else:
        sent = wire.send(notice_request(get_bids(bidder, "c", 1)[0]) + pipeline)
        require(wire.answer().status == 204, "a win was not acknowledged")
    answers = [wire.answer() for _ in range(REQUESTS)]
    require(all(answer.status in (200, 204) for answer in answers), "a request got no answer")
    took = [round((answer.arrived - sent) * 1000) for answer in answers if answer.status == 200]
    return [ms for ms in took if ms > TMAX_MS]


def check() -> str:
    lay_mirror(2 * ONE_WAY_S)
    with local_cluster(regions=3, options=["--bidder-threads", "1"]) as cluster:
        cluster.create([campaign("c")])
        fleet = cluster.dir / "fleet.yaml"
        fleet.write_text(fleet.read_text().replace("\nbidders:\n", "\nbidders:\n  listen: 0.0.0.0\n"))
        cluster.kill(cluster.bidders[0])
        cluster.start(cluster.bidders[0])
        bidder = cluster.bidders[0]
        get_bids(bidder, "c", 3000)
        found = {"stopped": [], "behind a win": []}
        for _ in range(ROUNDS):
            for case, late in found.items():
                late += late_bids(bidder, stopped=case == "stopped")
                time.sleep(0.5)
    figure = "; ".join(
        f"{case}: {len(late)} of {ROUNDS * REQUESTS} late" + (f" ({min(late)}-{max(late)} ms)" if late else "")
        for case, late in found.items()
    )
    require(not any(found.values()), f"bids came after a tmax of {TMAX_MS} ms. {figure}")
    return figure


leave_the_machines_network()
run(check)
