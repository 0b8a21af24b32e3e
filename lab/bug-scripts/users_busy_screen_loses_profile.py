#!/usr/bin/env python3
"""A user who is under every cap must get bids again, however many older wins the profile keeps (U15, U18, U21).

A screen's campaign, order and advertiser each allow 1,000 impressions in 10 s. It wins 1,400 times, and then waits for
14 s. With --control it wins 1,300 times.
"""

import time

from lib.check import require, run
from lib.fixtures import TIME_ZONE
from users_common import CONTROL, capped, new_id, shop

WINS = 1_300 if CONTROL else 1_400


def check() -> str:
    with shop() as s:
        s.found()
        fleet, screen = s.fleet, new_id()
        group = {"frequency_caps": [{"impressions": 1_000, "per": "10s"}], "time_zone": TIME_ZONE}
        fleet.api("PUT", "/v1/advertisers/acme", group)
        fleet.api("PUT", "/v1/orders/spring", group | {"advertiser": "acme"})
        fleet.create(capped("poster", 1_000, "10s", order="spring"), capped("other", advertiser="zenith"))
        s.bid("other", screen)
        for _ in range(WINS // 100):
            require(
                fleet.bill([s.bid("poster", screen) for _ in range(100)]) == {204: 100}, "set-up: wins were refused"
            )
        time.sleep(14)
        own, other, fresh = s.count("poster", screen), s.count("other", screen), s.count("poster", new_id())
        figures = (
            f"14 s after the last of {WINS} wins under caps of 10s, the user gets {own} of 40 bids, and {other} from "
            f"another advertiser; a new user gets {fresh}"
        )
        require(own and other, figures)
        return figures


run(check)
