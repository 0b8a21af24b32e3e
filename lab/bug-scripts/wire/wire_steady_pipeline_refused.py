"""A nearly idle bidder must not refuse fresh requests as too old or as overload (X7, X11, R22).

One connection, beside 30 idle ones, pipelines requests of 1.5 KB at an even 3,400 to 4,000 a second,
which is 48 to 64 KiB in each of the bidder's turns. With --control the rates are below and above that.
"""

import select
import time

from lib.check import require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign
from lib.wire import CONTROL, Wire, bid_request, get_bids, port_of

RATES = (2500, 2800, 5500) if CONTROL else (3400, 3700, 4000)
SECONDS = 5
FRESH_S = 0.03


def fresh_answers(wire: Wire, request: bytes, rate: int) -> list[int]:
    """The statuses of the answers that came too soon for their requests to have been old."""
    began, sent, statuses, answered = time.time(), [], [], 0
    while (now := time.time()) < began + SECONDS:
        due = int((now - began) * rate) - len(sent)
        sent += [now] * due
        wire.send(request * due)
        while wire.unread or select.select([wire.socket], [], [], 0.0005)[0]:
            answer = wire.answer()
            require(answer.status in (200, 204), f"a bid request got {answer.status}")
            statuses += [answer.status] if answer.arrived - sent[answered] < FRESH_S else []
            answered += 1
    return statuses


def check() -> str:
    found = {}
    with local_cluster(regions=1, rtt="0", options=["--bidder-threads", "1"]) as cluster:
        cluster.create([campaign("c")])
        (bidder,) = cluster.bidders
        get_bids(bidder, "c", 10_000)
        idle = [Wire(port_of(bidder.bid_url)) for _ in range(30)]
        request = bid_request(bidder, "c", tmax=80, ext={"more": "x" * 1250})
        fresh_answers(idle[0], request, 2500)  # lets the leases grow
        for rate, wire in zip(RATES, idle[1:]):
            found[rate] = fresh_answers(wire, request, rate)
    figure = "; ".join(f"at {rate}/s {each.count(204)} of {len(each)}" for rate, each in found.items())
    figure = f"no-bids among the answers that took under {FRESH_S * 1000:.0f} ms: {figure}"
    require(all(each.count(204) < 0.1 * len(each) for each in found.values()), figure)
    return figure


run(check)
