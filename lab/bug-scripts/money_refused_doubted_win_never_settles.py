#!/usr/bin/env python3
"""R14, R19: a notice past the horizon gets 410, and one that waits for other shards does so for about a second.

On two shards, an order of $10 makes bids of $1 whose notices all come past the horizon, at a doubted price. No node
fails. With --control the notices state the price that was bid.
"""

import time

from lib.check import eventually, require, run
from lib.fixtures import campaign
from ops_fleet import CONTROL, fleet_folder

HORIZON_S = 10


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1, shards=2, win_window="5s", horizon=f"{HORIZON_S}s")
        fleet.api("PUT", "/v1/orders/spring", {"advertiser": "acme", "total_budget": "10"})
        fleet.create(campaign("sale", cpm="1000.00", order="spring"))
        # The second ten have the money of the first, once that has lapsed.
        bids = fleet.bids("sale", 20, seconds=90, imp={"bidfloor": 500}, at=1)
        time.sleep(HORIZON_S + 25)
        answers = fleet.bill(bids, price=None if CONTROL else "1", seconds=15)
        require(set(answers) <= {410, 503}, f"set-up: the notices got {answers}")
        drained = eventually(lambda: fleet.metric(fleet.bidders[0], "tamberlane_bidder_spool_bytes") == 0, 20)
        figure = (
            f"{answers[503]} of {len(bids)} notices still got 503 after 15 s of retries, "
            f"and the spool {'is empty' if drained else 'had not drained 20 s later'}"
        )
        require(answers[503] == 0 and drained, figure)
        return figure


run(check)
