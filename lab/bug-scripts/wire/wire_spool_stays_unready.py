"""A bidder whose disk has been mended must take wins in the next outage.

The bidders' disks are full during one short outage of the broker, and are freed after it. In a second outage,
20 wins are sent once each. With --control the disks are never full.
"""

import resource
import time
from collections import Counter

from lib.check import eventually, in_parallel, require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign
from lib.wire import CONTROL, Wire, get_bids, notice_request, on_record, port_of

WINS = 20


def limit_files(bidders, most_bytes: int) -> None:
    for node in bidders:
        resource.prlimit(node.process.pid, resource.RLIMIT_FSIZE, (most_bytes, resource.RLIM_INFINITY))


def check() -> str:
    with local_cluster(regions=1, bidders=3, rtt="0", options=["--bidder-threads", "1"]) as cluster:
        cluster.create([campaign("c")])
        bidders = cluster.bidders
        (broker,) = (node for node in cluster.nodes if node.role == "broker")
        earlier, later = get_bids(bidders[0], "c", len(bidders)), get_bids(bidders[0], "c", WINS)

        def statuses(check: str) -> set[int]:
            return {cluster.client.call("GET", f"{node.url}/readyz/{check}").status for node in bidders}

        def send(port: int, bid: dict) -> int:
            return Wire(port).ask(notice_request(bid)).status

        if not CONTROL:
            limit_files(bidders, 0)
        with broker.frozen():
            in_parallel(lambda pair: send(port_of(pair[0].bid_url), pair[1]), list(zip(bidders, earlier)))
        require(on_record(cluster, "c", earlier, 30) == len(earlier), "the first outage's wins are not on record")
        time.sleep(3)
        limit_files(bidders, resource.RLIM_INFINITY)
        require(eventually(lambda: statuses("ledger") == {200}, 30), "the bidders did not recover")

        time.sleep(10)
        with broker.frozen():
            require(eventually(lambda: statuses("ledger") == {503}, 20), "the bidders did not notice the outage")
            time.sleep(2)
            ready = statuses("notices")
            answers = Counter(in_parallel(lambda bid: send(port_of(bidders[0].bid_url), bid), later))
        kept = on_record(cluster, "c", later, 20)
    figure = f"/readyz/notices gave {ready}, the wins got {dict(answers)}, and {kept} of {WINS} are on record"
    require(ready == {200} and kept == WINS, figure)
    return figure


run(check)
