"""A new budget pauses an order's members for about a second (G10), and a funded campaign bids (M15, M17).

Three regions are 150 ms apart, there are two shards, and nothing fails. Each of 72 orders has a daily budget of
$100,000, a large member in one shard and a small one in the other. Each is then given a total budget of $5 million as
well, which limits nobody. With --control it is given a name instead.
"""

import time

from lib.check import eventually, in_parallel, require, run
from lib.fixtures import TIME_ZONE, campaign
from lib.orders import name_in
from lib.pacing_common import CONTROL, Stream, Traffic, fleet

ORDERS = [f"order{number}" for number in range(72)]
LARGE = {order: name_in(0, 2, f"{order}-large") for order in ORDERS}
SMALL = {order: name_in(1, 2, f"{order}-small") for order in ORDERS}
EDIT = {"name": "Spring"} if CONTROL else {"total_budget": "5000000"}
WATCH_S, LONGEST_PAUSE_S = 25, 15


def check() -> str:
    with fleet("--ledgers", "3", "--shards", "2", regions=3, rtt="150") as cluster:
        settings = {"advertiser": "acme", "daily_budget": "100000", "time_zone": TIME_ZONE}
        in_parallel(lambda order: cluster.api("PUT", f"/v1/orders/{order}", settings), ORDERS, 8)
        cluster.create([campaign(LARGE[order], "2000", "1000", order=order) for order in ORDERS])
        cluster.create([campaign(SMALL[order], "10", order=order) for order in ORDERS])
        members, traffic = [*LARGE.values(), *SMALL.values()], Traffic(cluster)
        for place, bidder in enumerate(cluster.bidders):  # each member's matches come to one region
            traffic.start(Stream(members[place::3], 200, bidders=[bidder.name]))
        require(eventually(lambda: all(len(traffic.bids(name)) >= 60 for name in members), 60, 1), "set-up: few bids")

        for first, at_once in ((0, 2), (24, 3), (48, 6)):  # which varies how long the shares take to come
            in_parallel(lambda order: cluster.api("PATCH", f"/v1/orders/{order}", EDIT), ORDERS[first:][:24], at_once)
        edited = time.monotonic()
        time.sleep(WATCH_S)
        now = time.monotonic() - 1
        pauses = {name: traffic.longest_gap(name, edited, now) for name in members}
        stopped = [name for name in members if not traffic.bids(name, edited + 5)]
        for name in stopped:
            money = cluster.api("GET", f"/v1/campaigns/{name}/money").json()
            print(name, {field: money[field] for field in ("budget", "charged", "free", "leased")})
        figure = (
            f"{len(stopped)} of {len(members)} members had not bid again {WATCH_S} s after their orders' edits, "
            f"and the longest pause was {max(pauses.values()):.1f} s"
        )
        require(max(pauses.values()) < LONGEST_PAUSE_S, figure)
        return figure


run(check)
