"""G27, L4, L5: an order's free money moves to the shard that needs it, while every shard has a majority.

Two shards have different leaders, and only the link between those two nodes is cut. A member in the second shard is
offered its order's whole $100, while one in the first shard has no traffic. With --control no link is cut.
"""

import time

from lib.ledger_rig import CONTROL, rig
from lib.check import require, run
from lib.fixtures import campaign
from lib.orders import buy, name_in, part_leaders


def check() -> str:
    idle, busy = name_in(0, 2, "idle"), name_in(1, 2, "busy")
    with rig(regions=3, rtt="10", options=["--ledgers", "5", "--shards", "2"]) as made:
        cluster = made.cluster
        first, second, third = part_leaders(made)
        cluster.api("PUT", "/v1/orders/o", {"advertiser": "acme", "total_budget": "100"})
        cluster.create([campaign(idle, "1000", "0.10", order="o"), campaign(busy, "1000", "100.00", order="o")])
        time.sleep(5)
        if not CONTROL:
            made.cut([first], [second])
        time.sleep(3)
        bids = buy(cluster, busy, 900, 30)
        leaders = [made.view(third, shard).get("leader") for shard in (0, 1)]
        print(f"cut {first.name} from {second.name}; the leaders are now {leaders}")
        print(made.call(third, "GET", f"/v1/campaigns/{busy}/funnel").text)
        order = made.call(third, "GET", "/v1/orders/o/spend").json()
        figure = (
            f"the member made {bids} of 900 bids of $0.10, with up to 30 s for each; "
            f"its order of $100 has ${order['total_charged']} charged and ${order['total_held']} held"
        )
        require(bids == 900, figure)
        return figure


run(check)
