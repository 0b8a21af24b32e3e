"""R36, U19: a group's cap counts the wins of all its members, and only open bids can pass a cap.

A user fills a campaign's cap of one a day. The same cap is set on its order, and only then taken off the campaign.
The store is then rebuilt from the same wins. With --control the order has its cap from the start.
"""

import time

from lib.check import require, run
from lib.users import CONTROL, capped, new_id, shop

CAP = {"frequency_caps": [{"impressions": 1, "per": "24h"}]}


def check() -> str:
    with shop() as users:
        fleet, user = users.fleet, new_id()
        users.found()
        fleet.api("PUT", "/v1/orders/spring", {"advertiser": "acme"} | (CAP if CONTROL else {}))
        fleet.create(capped("sale", order="spring"))
        users.win("sale", user)
        time.sleep(3)
        require(users.count("sale", user) == 0, "set-up: the campaign's own cap did not hold")
        fleet.api("PATCH", "/v1/orders/spring", CAP)
        fleet.api("PATCH", "/v1/campaigns/sale", {"frequency_caps": None})
        time.sleep(3)
        users.bid("sale", new_id())
        moved = users.count("sale", user)
        fleet.stop(users.profiles)
        fleet.start(users.profiles)
        users.bid("sale", new_id())
        rebuilt = users.count("sale", user)
        figure = f"the capped user got {moved} bids in 40 requests after the cap moved, and {rebuilt} after a rebuild"
        require(moved == rebuilt == 0, figure)
        return figure


run(check)
