"""A paced campaign that bids less than its `bid_cpm` stops for far over 30 s once it is past its lead.

Four `even` campaigns have $50 for the rest of an afternoon. They bid about $9 by a modifier, win every bid, and have
ample matches. Each plan has about five bids in 30 s.
In the control they have those prices as their `bid_cpm`.
"""

import time
from datetime import UTC, datetime
from decimal import Decimal

from lib.agency import CONTROL, one_region
from lib.check import require, run
from lib.exchange import Exchange
from lib.fixtures import campaign

FACTORS = {"a": "0.93", "b": "0.87", "c": "0.91", "d": "0.97"}


def check() -> str:
    afternoon = f"Etc/GMT{-((14 - datetime.now(UTC).hour + 11) % 24 - 11):+d}"
    with one_region() as cluster:
        for name, factor in FACTORS.items():
            even = campaign(name, "50", "10", pacing="even", time_zone=afternoon)
            modifier = {"targeting": even["targeting"], "factor": factor}
            cluster.create(
                [even | ({"bid_cpm": str(10 * Decimal(factor))} if CONTROL else {"bid_modifiers": [modifier]})]
            )
        time.sleep(8)  # a quiet start lays out standing bids, and spending those takes a campaign past its lead
        exchange = Exchange(cluster)
        with exchange.traffic(list(FACTORS), 80, exchange.bill, threads=4):
            time.sleep(70)
        ended = time.monotonic()
        exchange.settle()

        pauses = []
        for name in FACTORS:
            times = sorted(each.call.began for each in exchange.auctions if each.campaign == name and each.bids)
            require(times, f"set-up: {name} made no bid")
            pauses.append(round(max(later - earlier for earlier, later in zip(times, [*times[1:], ended]))))
            money = cluster.api("GET", f"/v1/campaigns/{name}/money").json()
            print(name, len(times), "bids", {key: money[key] for key in ("planned", "charged", "leased", "free")})
        seen = f"the longest pauses were {pauses} s, with 20 matches a second each"
        require(max(pauses) < 35, seen)
        return seen


run(check)
