"""A cap counts wins, also those from before it was widened (R36).

Twenty open bids under a cap of two all win. The cap then becomes twenty. With --control it becomes sixteen.
"""

import time

from lib.check import require, run
from lib.users import CONTROL, capped, new_id, shop

WINS = 20


def check() -> str:
    with shop() as s:
        s.found()
        fleet, user = s.fleet, new_id()
        fleet.create(capped("sale", 2))
        require(fleet.bill([s.bid("sale", user) for _ in range(WINS)]) == {204: WINS}, "set-up: wins were refused")
        time.sleep(2.5)
        wider = {"impressions": 16 if CONTROL else WINS, "per": "24h"}
        fleet.api("PATCH", "/v1/campaigns/sale", {"frequency_caps": [wider]})
        time.sleep(2.5)
        s.bid("sale", new_id())
        bids = s.count("sale", user)
        figure = f"{bids} of 40 bids past the widened cap"
        require(bids == 0, figure)
        return figure


run(check)
