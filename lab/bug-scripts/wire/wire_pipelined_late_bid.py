"""A bid request that is pipelined must not get a bid after its tmax (R21, B1).

It is sent in one write behind a win notice, whose trip to the ledger takes longer than the 80 ms.
With --control they go on two connections.
"""

from lib.check import require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign
from lib.wire import CONTROL, Wire, bid_request, get_bids, notice_request, port_of

TRIES = 20
TMAX_MS = 80


def late_bids(bidder, port: int, pipelined: bool) -> list[int]:
    """The milliseconds that each late bid took."""
    won = get_bids(bidder, "c", TRIES, port)
    first = Wire(port)
    second = first if pipelined else Wire(port)
    late = []
    for bid in won:
        win, ask = notice_request(bid), bid_request(bidder, "c", tmax=TMAX_MS)
        if not pipelined:
            first.send(win)
        sent = second.send(win + ask if pipelined else ask)
        require(first.answer().status == 204, "a win was not acknowledged")
        answer = second.answer()
        require(answer.status in (200, 204), f"a bid request got {answer.status}")
        took_ms = round((answer.arrived - sent) * 1000)
        late += [took_ms] if answer.status == 200 and took_ms > TMAX_MS else []
    return late


def check() -> str:
    with local_cluster(regions=3, options=["--bidder-threads", "1"]) as cluster:
        cluster.create([campaign("c")])
        bidders = cluster.bidders
        for each in bidders:
            get_bids(each, "c", 200)
        late = late_bids(bidders[0], port_of(bidders[0].bid_url), pipelined=not CONTROL)
    figure = f"{len(late)} of {TRIES} bids came after a tmax of {TMAX_MS} ms: {late}"
    require(not late, figure)
    return figure


run(check)
