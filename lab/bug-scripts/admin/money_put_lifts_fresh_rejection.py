"""A write that has not read a rejection can't end it, so a rejected ad never bids at that exchange (T22, T24, A3).

Two regions are 100 ms apart, and nothing fails. At a node that does not lead, one client records an exchange's
rejection and gets 200. Straight after that, a job that knows nothing of verdicts puts the campaign with a new budget.
With --control the job waits two seconds.
"""

import time

from lib.check import require, run
from lib.fixtures import banner, campaign, request
from lib.money import ask, one_bid
from lib.money_common import CONTROL, at, fleet, leader_and_followers

NAMES = [f"c{number}" for number in range(8)]
REJECTED = banner(exchanges={"default": {"status": "rejected"}})


def check() -> str:
    with fleet("--ledgers", "3", regions=2, rtt="100") as cluster:
        leader, *followers = leader_and_followers(cluster)
        far = next((node for node in followers if node.region != leader.region), followers[0])
        bidder = cluster.bidders[0]
        cluster.create([campaign(name, "100") for name in [*NAMES, "warm"]])
        for number in range(10):
            at(cluster, far, "PUT", "/v1/campaigns/warm", campaign("warm", str(100 + number)))
        rejected = []
        for name in NAMES:
            path = f"/v1/campaigns/{name}"
            if at(cluster, far, "PATCH", path, {"version": 1, "creatives": [REJECTED]}).status == 200:
                rejected.append(name)
                time.sleep(2 if CONTROL else 0)
                at(cluster, far, "PUT", path, campaign(name, "90"))
        require(rejected, "set-up: no rejection was confirmed")

        def verdict(name: str) -> str | None:
            (creative,) = cluster.api("GET", f"/v1/campaigns/{name}").json()["creatives"]
            return creative.get("exchanges", {}).get("default", {}).get("status")

        lifted = [name for name in rejected if verdict(name) != "rejected"]
        one_bid(cluster, bidder, "warm")
        bidding = set()
        for _ in range(15):
            bidding |= {name for name in rejected if ask(cluster, bidder, request(name))}
            time.sleep(0.2)
        figure = (
            f"{len(lifted)} of {len(rejected)} confirmed rejections were gone after the PUT, and {len(bidding)} of"
            " those ads bid there again"
        )
        require(not lifted and not bidding, figure)
        return figure


run(check)
