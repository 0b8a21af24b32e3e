"""A zero price counts for its whole bid only until a believable price corrects it (W6).

A campaign and an order each have a total budget of 20 bids. Each wins ten at a price of zero, and the true prices, a
tenth of the bid, come once that day is final. So 19 more bids must be free. With --control the prices come before
midnight. It needs libfaketime.
"""

import time
from decimal import Decimal

from lib.check import eventually, require, run
from lib.fixtures import campaign
from lib.money import deliver
from lib.orders import bids_of, buy
from lib.money_common import CONTROL, fleet, midnight_in

BUDGET = "0.04"
NAMES = ["alone", "member"]


def check() -> str:
    with midnight_in(30) as (midnight, _), fleet("--ledgers", "1", "--horizon", "30s") as cluster:
        (bidder,) = cluster.bidders
        cluster.api("PUT", "/v1/orders/spring", {"advertiser": "acme", "total_budget": BUDGET})
        cluster.create(
            [
                campaign("alone", time_zone="UTC", total_budget=BUDGET),
                campaign("member", time_zone="UTC", order="spring"),
            ]
        )
        bids = [bid for name in NAMES for bid in bids_of(cluster, name, 10, quiet_s=15)]
        require(len(bids) == 20, f"set-up: only {len(bids)} bids")
        for price in ["0", "0.20"] if CONTROL else ["0"]:
            for bid in bids:
                deliver(cluster, bidder, bid, price)
        day = cluster.spend("alone")["day"]
        require(time.time() < midnight, "set-up: too slow")
        for name in NAMES:
            path = f"/v1/campaigns/{name}/spend?day={day}"
            require(eventually(lambda: cluster.api("GET", path).json()["final"], 150, 1), "set-up: the day stayed open")
        for bid in bids:
            deliver(cluster, bidder, bid, "0.20")

        def charged(name: str) -> Decimal:
            return sum(line["charged"] for line in cluster.wins(name))

        require(all(charged(name) == Decimal("0.002") for name in NAMES), "set-up: the prices were not charged")
        more = [buy(cluster, name, 25, quiet_s=4) for name in NAMES]
        figure = (
            f"after ten zeros were corrected, the campaign made {more[0]} more bids and the order {more[1]}, of the 19"
            f" that their total budgets leave; they stopped at ${charged('alone')} and ${charged('member')} of"
            f" ${BUDGET}"
        )
        require(more == [19, 19], figure)
        return figure


run(check)
