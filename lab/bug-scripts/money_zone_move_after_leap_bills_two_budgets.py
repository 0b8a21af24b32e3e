#!/usr/bin/env python3
"""One real day bills one budget, though a campaign gets another zone during or after a clock's leap (B2, M31, R26).

The ledger's clock leaps 300 days ahead at 03:00 UTC, and a campaign spends its budget under the false date. The clock
is put right, and the campaign moves west. With --east it is noon, the campaign spends its budget before the leap, and
it moves east during it. With --control it keeps its zone. Needs libfaketime.
"""

import sys
import time

from lib.check import eventually, require, run
from lib.cluster import local_cluster
from lib.exchange import Exchange
from lib.fixtures import campaign
from money_common import CONTROL, environment, faketime, shift_to_midnight_in

BIDS, LEAP_S, EAST = 100, 300 * 86_400, "--east" in sys.argv


def check() -> str:
    shift = shift_to_midnight_in((12 if EAST else 21) * 3600)
    with environment(faketime(f"+{shift}")), local_cluster(regions=1, rtt="0", options=["--ledgers", "1"]) as cluster:
        cluster.create([campaign("sale", budget="0.2", time_zone="UTC")])
        exchange, (bidder,), today = Exchange(cluster), cluster.bidders, cluster.spend("sale")["day"]

        def win_all() -> int:
            count = 0
            while count < BIDS and (bids := eventually(lambda: exchange.ask(bidder, "sale").bids, 15)):
                exchange.deliver(bids[0].notice())
                count += 1
            return count

        def set_clock(leap_s: int) -> None:
            (ledger,) = cluster.ledgers
            cluster.kill(ledger)
            with environment(faketime(f"+{shift + leap_s}")):
                cluster.start(ledger)
            follows = eventually(lambda: (cluster.spend("sale")["day"] == today) == (leap_s == 0), 30)
            require(follows, "setup: the date did not follow the clock")
            time.sleep(3)

        before = win_all() if EAST else 0
        set_clock(LEAP_S)
        before += win_all()
        if not EAST:
            set_clock(0)
            before += win_all()
        require(before == BIDS, f"setup: {before} bids before the move")
        if not CONTROL:
            cluster.api("PATCH", "/v1/campaigns/sale", {"time_zone": "Etc/GMT-14" if EAST else "America/Los_Angeles"})
        after = win_all()
        shown = f"one real day made {before} bids before the move and {after} after it, and a budget pays for {BIDS}"
        require(after == 0, shown)
        return shown


run(check)
