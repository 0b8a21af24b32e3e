"""U19, R36: a cap that an order gets later counts the capped wins that its members had while they were in it.

A capped campaign that has won before joins an order with no cap. After that, a user fills the campaign's cap of one a
day, and the cap is then moved to the order. With --control the campaign is created in the order.
"""

import time

from lib.check import require, run
from lib.users import CONTROL, capped, new_id, shop

ORDER = {"order": "spring"}


def check() -> str:
    with shop() as users:
        fleet, user = users.fleet, new_id()
        users.found()
        fleet.api("PUT", "/v1/orders/spring", {"advertiser": "acme", "total_budget": "50000"})
        fleet.create(capped("sale", **(ORDER if CONTROL else {})))
        users.win("sale", new_id())
        time.sleep(1)
        fleet.api("PATCH", "/v1/campaigns/sale", ORDER)
        time.sleep(3)
        users.win("sale", user)
        time.sleep(3)
        require(users.count("sale", user) == 0, "set-up: the campaign's own cap did not hold")
        fleet.api("PATCH", "/v1/orders/spring", {"frequency_caps": [{"impressions": 1, "per": "24h"}]})
        fleet.api("PATCH", "/v1/campaigns/sale", {"frequency_caps": None})
        time.sleep(3)
        users.bid("sale", new_id())
        bids = users.count("sale", user)
        figure = f"a user who was won in the order got {bids} bids in 40 requests under its cap of one"
        require(bids == 0, figure)
        return figure


run(check)
