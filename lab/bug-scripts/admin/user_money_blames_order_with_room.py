"""`/money`, and so the console, must not say that an order withholds money which the order has free.

The order has $200 a day, and each of its four campaigns $100. Nothing is bid. With --control there is one shard, not
four.
"""

import time
from decimal import Decimal

from lib.admin import CONTROL, in_shard, one_region
from lib.check import require, run
from lib.fixtures import TIME_ZONE, campaign


def check() -> str:
    with one_region("--shards", "1" if CONTROL else "4", heap="512m") as cluster:
        cluster.api("PUT", "/v1/orders/spring", {"advertiser": "acme", "daily_budget": "200", "time_zone": TIME_ZONE})
        names = [in_shard("shoes", shard, 4) for shard in range(4)]
        cluster.create([campaign(name, "100", order="spring", pacing="even") for name in names])
        time.sleep(15)  # shares move in about a second
        money = cluster.api("GET", f"/v1/campaigns/{names[0]}/money").json()
        order = cluster.api("GET", "/v1/orders/spring/spend").json()
        room = Decimal(order["budget"]) - Decimal(order["charged"]) - Decimal(order["held"])
        free, own = Decimal(money["free"]), Decimal(money["own_free"])
        require(room > own + 10, f"set-up: the order has ${room} free, and the campaign ${own}")
        require(
            own - free < 1,
            (
                f"the order has ${room:.2f} free, but `free` is ${free:.2f} of an `own_free` of ${own:.2f}, "
                f"so the console shows ${own - free:.2f} as beyond what its order's budget leaves it"
            ),
        )
        return f"`free` is ${free:.2f}, and the order has ${room:.2f}"


run(check)
