"""When the leader's region is cut off, no other region runs out of money or bids less for its wins.

Four regions are 70 to 150 ms apart (RTT). Three of them get 9,000 requests a second for 10,000 campaigns, and every bid
wins. The fourth, which has the leader, is cut off for 30 s. It takes about 2 minutes.
"""

import os
import time

import lib.load
from lib.check import Json, eventually, require, run
from lib.cluster import Node, local_cluster

CAMPAIGNS, RATE, WARM_UP_S, WATCH_S = 10_000, int(os.environ.get("RATE", 9_000)), 30, 30
REASONS = "wins_behind", "no_funded_match", "no_permit"


def no_bids(bidders: list[Node]) -> Json:
    found = [pair for bidder in bidders for pair in lib.load.metrics(bidder).items()]
    return {reason: sum(count for name, count in found if f'reason="{reason}"' in name) for reason in REASONS}


def check() -> str:
    with local_cluster(rtt=os.environ.get("RTT", "70-150")) as cluster:
        lib.load.create(cluster, 0, CAMPAIGNS)
        home = cluster.regions[0]
        survivors = [bidder for bidder in cluster.bidders if bidder.region != home]
        places = [cluster.bidders.index(bidder) for bidder in survivors]
        with lib.load.load(cluster, 2_000_000, "1g") as load:
            load.stream("a", rate=RATE, campaigns=CAMPAIGNS, at=places, notify=places, retry=places, delay=1_000)
            time.sleep(WARM_UP_S)
            require(eventually(lambda: getattr(lib.load.leader(cluster), "region", "") == home, 60), "no leader")
            cluster.partition(home)
            worst, before, since = dict.fromkeys(REASONS, 0.0), no_bids(survivors), time.monotonic()
            for _ in range(WATCH_S):
                time.sleep(1)
                now, took, since = no_bids(survivors), time.monotonic() - since, time.monotonic()
                shares = {reason: (now[reason] - before[reason]) / took / RATE for reason in REASONS}
                print(" ".join(f"{reason} {share:.1%}" for reason, share in shares.items()), flush=True)
                worst, before = {reason: max(worst[reason], shares[reason]) for reason in REASONS}, now
            bids = load.counts()["a_bids"]
        require(bids > RATE * WATCH_S, f"could not be judged: only {bids} bids were made")
        figures = "in the worst second, " + ", ".join(f"{share:.1%} got {reason}" for reason, share in worst.items())
        require(max(worst.values()) <= 0.01, figures)
        return figures


run(check)
