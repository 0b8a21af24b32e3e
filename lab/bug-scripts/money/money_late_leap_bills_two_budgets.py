"""One real day bills one budget, though the ledger's clock is ahead in that day's last five minutes (B2, R26).

A campaign spends its budget, and the ledger's clock leaps 300 days ahead. The broker's and the bidder's are right, and
say that it is nearly midnight. With --control they say that it is noon. Needs libfaketime.
"""

import time

from lib.check import eventually, require, run
from lib.cluster import local_cluster
from lib.exchange import Exchange
from lib.fixtures import campaign
from lib.money import CONTROL, environment, faketime, shift_to_midnight_in

BIDS, LEAP_S, MIDNIGHT_S = 100, 300 * 86_400, 12 * 3600 if CONTROL else 290


def check() -> str:
    midnight, shift = time.time() + MIDNIGHT_S, shift_to_midnight_in(MIDNIGHT_S)
    with environment(faketime(f"+{shift}")), local_cluster(regions=1, rtt="0", options=["--ledgers", "1"]) as cluster:
        cluster.create([campaign("sale", budget="0.2", time_zone="UTC")])
        exchange, (bidder,), (ledger,) = Exchange(cluster), cluster.bidders, cluster.ledgers

        def win_all() -> int:
            count = 0
            while count < BIDS and (bids := eventually(lambda: exchange.ask(bidder, "sale").bids, 15)):
                exchange.deliver(bids[0].notice())
                count += 1
            return count

        before = win_all()
        cluster.kill(ledger)
        with environment(faketime(f"+{shift + LEAP_S}")):
            cluster.start(ledger)
        after = win_all()
        require(time.time() < midnight, "setup: midnight came too soon")
        shown = f"one real day made {before} bids before the leap and {after} after it, and a budget pays for {BIDS}"
        require(before + after == BIDS, shown)
        return shown


run(check)
