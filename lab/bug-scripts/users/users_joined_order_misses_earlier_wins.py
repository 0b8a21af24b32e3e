"""U19: an order's cap counts the wins of all its members, also those from before they joined.

A capped campaign wins a user, and then joins an order with a cap of one. With --control it is created in the order.
"""

import time

from lib.check import require, run
from lib.users import CONTROL, capped, new_id, shop

ORDER = {"order": "spring"}


def check() -> str:
    with shop() as s:
        s.found()
        caps = {"frequency_caps": [{"impressions": 1, "per": "24h"}]}
        s.fleet.api("PUT", "/v1/orders/spring", {"advertiser": "acme", "total_budget": "50000"} | caps)
        s.fleet.create(capped("sale", 5, **(ORDER if CONTROL else {})))
        s.win("sale", user := new_id())
        time.sleep(2.5)
        s.fleet.api("PATCH", "/v1/campaigns/sale", ORDER)
        time.sleep(3)
        s.bid("sale", new_id())
        bids = s.count("sale", user)
        figure = f"{bids} of 40 bids past the order's cap"
        require(bids == 0, figure)
        return figure


run(check)
