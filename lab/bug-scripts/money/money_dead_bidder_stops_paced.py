"""When a bidder is lost, a paced campaign goes on bidding at the others (L2, M41).

An `even` campaign has $50 a day at a $40 CPM, and has had no match yet. One of three bidders is killed. From 25 s later
a live one gets a match every 10 s, which wins at $4 if it gets a bid. With --control none is killed.
"""

import os
import time

from lib.check import require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign, request
from lib.money import CONTROL, ask, deliver, one_bid

MATCHES, STEP_S = int(os.environ.get("MATCHES", 8)), 10


def check() -> str:
    with local_cluster(regions=1, bidders=3, rtt="0", options=["--ledgers", "1", "--bidder-threads", "1"]) as cluster:
        live, _, dead = cluster.bidders
        cluster.create([campaign("warm")])
        for bidder in cluster.bidders:
            one_bid(cluster, bidder, "warm")
        cluster.create([campaign("quiet", "50", "40.00", pacing="even")])
        time.sleep(15)
        if not CONTROL:
            cluster.kill(dead)
        time.sleep(25 - STEP_S)
        answers = ""
        for _ in range(MATCHES):
            time.sleep(STEP_S)
            bids = ask(cluster, live, request("quiet"))
            answers += "B" if bids else "."
            for bid in bids:
                deliver(cluster, live, bid, "4.00")
        free = cluster.api("GET", "/v1/campaigns/quiet/money").json()["free"]
        shown = f"with ${free} free, a live bidder bid on {answers.count('B')} of {MATCHES} matches: {answers}"
        require(answers.count(".") < 3, shown)
        return shown


run(check)
