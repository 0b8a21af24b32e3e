"""Zero prices for a final day's unpriced wins take the next day's whole budget (W6, W20).

A campaign and an order each have a daily budget of ten bids. Each wins ten whose notices have no price, so they are
charged in full on their own day. Once that day is final, each notice comes again with a price of zero, and is credited.
The new day has had no bid, so each must still make ten. With --control the zeros come before midnight.
It needs libfaketime.
"""

import time

from lib.check import eventually, require, run
from lib.fixtures import campaign
from lib.money import deliver, environment, faketime, shift_to_midnight_in
from lib.orders import ONE_LEDGER, bids_of, buy
from lib.small_cluster import CONTROL, small_cluster

BUDGET, BIDS = "0.02", 10
NAMES = ["alone", "member"]
MIDNIGHT_S = 45


def check() -> str:
    midnight = time.time() + MIDNIGHT_S - 1
    with (
        environment(faketime(f"+{shift_to_midnight_in(MIDNIGHT_S)}")),
        small_cluster(*ONE_LEDGER, "--bidder-threads", "1", "--horizon", "15s", window_s=6) as cluster,
    ):
        (bidder,) = cluster.bidders
        cluster.api("PUT", "/v1/orders/spring", {"advertiser": "acme", "daily_budget": BUDGET, "time_zone": "UTC"})
        cluster.create(
            [campaign("alone", BUDGET, time_zone="UTC"), campaign("member", time_zone="UTC", order="spring")]
        )
        day, bids = cluster.spend("alone")["day"], []
        for name in NAMES:
            for bid in bids_of(cluster, name, BIDS, quiet_s=15):
                bids.append(bid)
                for price in ["", "0"] if CONTROL else [""]:
                    deliver(cluster, bidder, bid, price)
        require(len(bids) == 2 * BIDS and time.time() < midnight, f"set-up: {len(bids)} bids, or too slow")
        for name in NAMES:
            path = f"/v1/campaigns/{name}/spend?day={day}"
            require(eventually(lambda: cluster.api("GET", path).json()["final"], 150, 1), "set-up: the day stayed open")
        for bid in bids:
            deliver(cluster, bidder, bid, "0")
        made = [buy(cluster, name, BIDS, quiet_s=6) for name in NAMES]
        print(cluster.api("GET", "/v1/campaigns/alone/money").text)
        figure = f"on the new day the campaign made {made[0]} bids and the order {made[1]}, of the {BIDS} each may make"
        require(made == [BIDS, BIDS], figure)
        return figure


run(check)
