"""A bidder must bid for fresh requests as soon as a pause and its queue are over (X7, X11).

It all runs in a network namespace of its own, with a round trip of 4 ms to the bidder, so this needs root.
One keep-alive connection sends requests of 9 KB, each after the answer to the last, and the bidder is stopped for 1 s.
With --control it is not stopped.
"""

import time
from contextlib import nullcontext

from lib.check import require, run
from lib.cluster import Node, local_cluster
from lib.fixtures import campaign
from lib.wire_network import MIRRORED, lay_mirror, leave_the_machines_network
from lib.wire import CONTROL, Wire, bid_request, get_bids, port_of

ROUNDS = 3
PAUSE_S = 1
SETTLE_S = 0.3
WATCH_S = 5
FRESH_S = 0.03
ONE_WAY_S = 0.002


def fresh_answers(bidder: Node) -> list[tuple[float, int]]:
    """The seconds since the pause, and the status, of each answer that came too soon for its request to be old."""
    wire = Wire(port_of(bidder.bid_url), host=MIRRORED)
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
    lay_mirror(2 * ONE_WAY_S)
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


leave_the_machines_network()
run(check)
