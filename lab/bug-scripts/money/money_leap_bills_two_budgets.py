"""One real day bills one budget, though the ledger's clock leaps ahead and is then put right (B2, L19, R26).

A campaign spends part of its budget, more during the leap, and is then asked for all that it will give.
With --control the clock stays right. Needs libfaketime.
"""

from lib.check import eventually, require, run
from lib.cluster import local_cluster
from lib.exchange import Exchange
from lib.fixtures import campaign
from lib.money import CONTROL, environment, faketime, shift_to_midnight_in

BIDS, LEAP_S = 100, 300 * 86_400


def check() -> str:
    noon = shift_to_midnight_in(12 * 3600)
    with environment(faketime(f"+{noon}")), local_cluster(regions=1, rtt="0", options=["--ledgers", "1"]) as cluster:
        cluster.create([campaign("sale", budget="0.2", time_zone="UTC")])
        exchange, (bidder,) = Exchange(cluster), cluster.bidders
        today, counts = cluster.spend("sale")["day"], []
        for leap_s, most in ((0, 40), (0 if CONTROL else LEAP_S, 30), (0, 2 * BIDS)):
            (ledger,) = cluster.ledgers
            cluster.kill(ledger)
            with environment(faketime(f"+{noon + leap_s}")):
                cluster.start(ledger)
            count = 0
            while count < most and (bids := eventually(lambda: exchange.ask(bidder, "sale").bids, 10)):
                require(exchange.notify(bidder, bids[0].notice()).status == 204, "setup: a win was not saved")
                count += 1
            counts.append(count)
            require(cluster.spend("sale")["day"] == today, "the date followed the clock")
        shown = f"before, during and after the leap it made {counts} bids, and a budget pays for {BIDS}"
        require(sum(counts) == BIDS, shown)
        return shown


run(check)
