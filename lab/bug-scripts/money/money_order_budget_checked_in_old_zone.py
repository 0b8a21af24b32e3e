"""A daily budget is refused while a member has another time zone than its order (G8).

Two regions are 100 ms apart, there are two shards, and nothing fails. An order whose member is in UTC moves to Tokyo,
and gets 200. Straight after that it is given a daily budget, at a node that does not lead, which must be refused.
With --control that comes two seconds later.
"""

import time

from lib.check import require, run
from lib.fixtures import campaign, request
from lib.money import ask, one_bid
from lib.orders import name_in
from lib.money_common import CONTROL, at, fleet, leader_and_followers

MEMBERS = {f"order{number}": name_in(1, 2, f"member{number}-") for number in range(12)}


def check() -> str:
    with fleet("--ledgers", "3", "--shards", "2", regions=2, rtt="100") as cluster:
        leader, *followers = leader_and_followers(cluster)
        far = next((node for node in followers if node.region != leader.region), followers[0])
        bidder = cluster.bidders[0]
        for order in MEMBERS:
            cluster.api("PUT", f"/v1/orders/{order}", {"advertiser": "acme"})
        cluster.create([campaign(member, time_zone="UTC", order=order) for order, member in MEMBERS.items()])
        taken = []
        for order, member in MEMBERS.items():
            one_bid(cluster, bidder, member)
            path = f"/v1/orders/{order}"
            at(cluster, far, "GET", path)
            if at(cluster, leader, "PATCH", path, {"time_zone": "Asia/Tokyo"}).status == 200:
                time.sleep(2 if CONTROL else 0)
                taken += [member] if at(cluster, far, "PATCH", path, {"daily_budget": "10"}).status == 200 else []
        time.sleep(4)
        silent = set(MEMBERS.values())
        for _ in range(20):
            silent -= {member for member in silent if ask(cluster, bidder, request(member))}
            time.sleep(0.2)
        figure = (
            f"{len(taken)} of {len(MEMBERS)} orders in Tokyo took a daily budget over a member in UTC, and"
            f" {len(silent)} members stopped bidding"
        )
        require(not taken and not silent, figure)
        return figure


run(check)
