#!/usr/bin/env python3
"""Before `ledger upgrade`, a bidder with no lease lets doubted prices free their bids' money.

An exchange states one impression's price where a CPM is expected. A campaign bids its $10, and the wins reach a bidder
that has restarted while its broker is down. It must not bid again. With --control the broker stays up. OLD_RELEASE may
name a built checkout of 996f03a2.
"""

import time

from lib.check import eventually, require, run
from lib.fixtures import campaign
from ops_fleet import CONTROL, THIS_RELEASE, fleet_folder, old_release

AUCTION = {"at": 1, "imp": {"bidfloor": 100}}


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1, shards=1, win_window="10s", release=old_release(fleet.dir, "996f03a2"))
        fleet.create(campaign("sale", "10", "1000.00"))
        bids = fleet.bids("sale", 10, **AUCTION)
        (bidder,), (broker,) = fleet.bidders, fleet.brokers
        fleet.stop(bidder)
        bidder.release = THIS_RELEASE
        if CONTROL:
            fleet.start(bidder)
        else:
            fleet.stop(broker)
            fleet.launch(bidder)
            require(eventually(lambda: fleet.notify(bids[0].notice("1")), 120), "setup: the bidder does not answer")
            fleet.bill(bids, price="1", seconds=0)  # They get 503, and wait in the spool.
            fleet.start(broker)
        require(fleet.bill(bids, price="1", seconds=90) == {204: 10}, "setup: the wins were not acknowledged")
        more, deadline = 0, time.monotonic() + 40
        while more < 9 and time.monotonic() < deadline:
            more += fleet.bill(fleet.ask("sale", **AUCTION), price="1")[204]
            time.sleep(0.05)
        spend = fleet.spend("sale")
        require(spend["wins"] >= 10 and fleet.is_ready(bidder), "setup: the bidder did not come back")
        figure = f"a budget of $10 won {10 + more} impressions of $1, and was charged ${spend['charged']}"
        require(more == 0, figure)
        return figure


run(check)
