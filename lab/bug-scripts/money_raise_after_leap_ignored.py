#!/usr/bin/env python3
"""A raised budget can be spent, though the ledger's clock was ahead for longer than the horizon that day (L19, R26).

A campaign spends its budget. The clock leaps ahead until that day is final and a false midnight has passed, and is put
right. The budget is then tripled. With --control the horizon is too long for the day to be final.
Needs libfaketime.
"""

import time

from lib.check import eventually, require, run
from lib.cluster import local_cluster
from lib.exchange import Exchange
from lib.fixtures import campaign
from money_common import CONTROL, environment, faketime, shift_to_midnight_in, sleep_until

BIDS, LEAP_S = 50, 30 * 86_400


def check() -> str:
    noon = shift_to_midnight_in(12 * 3600)
    options = ["--ledgers", "1", "--horizon", "1h" if CONTROL else "30s"]
    with (
        environment(faketime(f"+{noon}")),
        local_cluster(regions=1, rtt="0", window_s=10, options=options) as cluster,
    ):
        cluster.create([campaign("sale", budget="0.1", time_zone="UTC")])
        exchange, (bidder,) = Exchange(cluster), cluster.bidders

        def win(most: int) -> int:
            count = 0
            while count < most and (bids := eventually(lambda: exchange.ask(bidder, "sale").bids, 40)):
                exchange.deliver(bids[0].notice())
                count += 1
            return count

        def set_clock(shift_s: int) -> None:
            before, (ledger,) = cluster.spend("sale")["day"], cluster.ledgers
            cluster.kill(ledger)
            with environment(faketime(f"+{shift_s}")):
                cluster.start(ledger)
            require(eventually(lambda: cluster.spend("sale")["day"] != before, 30), "setup: the date did not move")

        require(win(BIDS) == BIDS, "setup: the budget was not spent")
        path = f"/v1/campaigns/sale/spend?day={cluster.spend('sale')['day']}"
        set_clock(LEAP_S + shift_to_midnight_in(80))
        false_midnight = time.time() + 80
        is_final = CONTROL or eventually(lambda: cluster.api("GET", path).json()["final"], 120, 1)
        require(is_final, "setup: the day is not final")
        sleep_until(false_midnight + 3)
        set_clock(noon)
        cluster.api("PATCH", "/v1/campaigns/sale", {"daily_budget": "0.3"})
        count, spend = win(2 * BIDS), cluster.spend("sale")
        shown = (
            f"a raise worth {2 * BIDS} bids brought {count}, and {spend['day']} shows ${spend['charged']} charged"
            f" and ${spend['held']} held of ${spend['budget']}"
        )
        require(count == 2 * BIDS, shown)
        return shown


run(check)
