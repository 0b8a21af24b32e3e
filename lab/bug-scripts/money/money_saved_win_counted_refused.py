"""`/v1/refused-notices` counts only notices that first arrived past the horizon (M38).

Twenty wins arrive in time, once each, just after their bidder's broker froze. They are committed through the other
broker and get 204. The frozen broker wakes after the horizon. `--control` wakes it before.
"""

import json
import time

from lib.check import in_parallel, require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign
from lib.money import CONTROL, node, notify, one_bid

WINS = 20


def check() -> str:
    with local_cluster(regions=2, rtt="0", window_s=10, options=["--ledgers", "1", "--horizon", "30s"]) as cluster:
        (bidder,) = cluster.bidders_in("us-west")
        cluster.create([campaign("shoes")])
        one_bid(cluster, bidder, "shoes")
        time.sleep(5)
        bids = [one_bid(cluster, bidder, "shoes") for _ in range(WINS)]
        with node(cluster, "us-west-broker-1").frozen():
            statuses = in_parallel(lambda bid: notify(cluster, bidder, bid, "1.50"), bids)
            require(set(statuses) == {204}, f"setup: the wins got {statuses}")
            time.sleep(10 if CONTROL else 40)
        time.sleep(8)
        require(len(cluster.wins("shoes")) == WINS, "the win log does not have each win once")
        lines = cluster.api("GET", "/v1/refused-notices").body.splitlines()
        refused = sum(json.loads(line)["notices"] for line in lines)
        figure = f"{WINS} wins were sent once, got 204 and are charged; {refused} count as refused past the horizon"
        require(refused == 0, figure)
        return figure


run(check)
