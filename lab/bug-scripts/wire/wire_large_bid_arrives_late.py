"""The last byte of a large bid must arrive within its tmax, or the answer must be a no-bid.

It all runs in a network namespace of its own, with a round trip of 30 ms and packets of 1,500 bytes.
A bid of 50 KB takes three round trips on a connection that has rested, and more behind a small receive window.
With --control the bid has 1 KB.
"""

import random
import time

from lib.check import require, run, run_parts
from lib.cluster import local_cluster
from lib.fixtures import banner, campaign
from lib.wire_network import MIRRORED, lay_mirror, leave_the_machines_network
from lib.wire import CONTROL, Wire, bid_request, get_bids, port_of

MARKUP = "<p>" + random.Random(1).randbytes(500 if CONTROL else 25_000).hex() + "</p>"  # gzip saves little
GZIP = "Accept-Encoding: gzip\r\n"
ROUND_TRIP_S = 0.03
ROUNDS = 8
REST_S = 1.0


def answers(bidder, name: str, tmax: int, receive_bytes: int, headers: str) -> list[tuple[int, int]]:
    """Each one's status, and the milliseconds until its last byte."""
    wire = Wire(port_of(bidder.bid_url), host=MIRRORED, receive_bytes=receive_bytes)
    seen = []
    for _ in range(ROUNDS):
        time.sleep(REST_S)
        sent = wire.send(bid_request(bidder, name, headers, tmax=tmax))
        answer = wire.answer()
        seen.append((answer.status, round((answer.arrived - sent) * 1000)))
    require(all(status in (200, 204) for status, _ in seen), "a request got no answer")
    return seen


def in_time(bidder, name: str, tmax: int, least_bids: int, receive_bytes: int = 0, headers: str = "") -> None:
    took = [ms for status, ms in answers(bidder, name, tmax, receive_bytes, headers) if status == 200]
    require(all(ms <= tmax for ms in took), f"bids took {took} ms, under a tmax of {tmax}")
    require(len(took) >= least_bids, f"only {len(took)} of {ROUNDS} requests got a bid")


def check() -> str:
    lay_mirror(ROUND_TRIP_S)
    with local_cluster(regions=1, rtt="0", options=["--bidder-threads", "1"]) as cluster:
        large = [banner(markup=MARKUP)]
        cluster.create([campaign("large", creatives=large), campaign("both", creatives=large, cpm="9")])
        cluster.create([campaign("both") | {"id": "small"}])
        fleet = cluster.dir / "fleet.yaml"
        fleet.write_text(fleet.read_text().replace("\nbidders:\n", "\nbidders:\n  listen: 0.0.0.0\n"))
        cluster.kill(cluster.bidders[0])
        cluster.start(cluster.bidders[0])
        bidder = cluster.bidders[0]
        for name in ("large", "both"):
            get_bids(bidder, name, 200)
        return run_parts(
            {
                "rested connection": lambda: in_time(bidder, "large", 80, 0),
                "small window": lambda: in_time(bidder, "large", 200, 0, 4096),
                "time enough": lambda: in_time(bidder, "large", 400, ROUNDS // 2),
                "a smaller ad instead": lambda: in_time(bidder, "both", 80, ROUNDS // 2),
                "also under gzip": lambda: in_time(bidder, "both", 80, ROUNDS // 2, headers=GZIP),
            }
        )


leave_the_machines_network()
run(check)
