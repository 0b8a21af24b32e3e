"""A win that can be corrected keeps its bid's money for its own window, whatever the window becomes (R16, M12, M28).

A $1 budget is won in full at a price of zero, under a window of 300 s. The brokers are stopped, `win_window` is set to
10 s, and they start again. New bids are won, and then the first bids' prices come in time. `--control` leaves the
brokers running.
"""

import time

from lib.check import in_parallel, require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign, request
from lib.money import CONTROL, ask, deliver, one_bid, set_fleet, summed

BIDS = 10


def check() -> str:
    with local_cluster(regions=1, rtt="0", window_s=300, options=["--ledgers", "1"]) as cluster:
        (bidder,), (broker,) = cluster.bidders, [each for each in cluster.nodes if each.role == "broker"]
        cluster.create([campaign("shoes", "1", "100")])
        start = time.monotonic()
        bids = [one_bid(cluster, bidder, "shoes", at=2) for _ in range(BIDS)]
        in_parallel(lambda bid: deliver(cluster, bidder, bid, "0"), bids)
        if not CONTROL:
            cluster.cli("cluster", "stop", broker.name)
        set_fleet(cluster, win_window="10s")
        time.sleep(8)
        if not CONTROL:
            cluster.start(broker)
        while time.monotonic() < start + 55:
            for bid in ask(cluster, bidder, request("shoes")):
                deliver(cluster, bidder, bid, "100")
            time.sleep(0.2)
        in_parallel(lambda bid: deliver(cluster, bidder, bid, "100"), bids)
        require(time.monotonic() < start + bids[0]["exp"], "setup: too slow")
        lines = cluster.wins("shoes")
        figure = f"${summed(lines, 'cost')} billed on a $1 budget, ${summed(lines, 'written_off')} of it written off"
        require(not summed(lines, "written_off"), figure + ", though every notice came in time")
        return figure


run(check)
