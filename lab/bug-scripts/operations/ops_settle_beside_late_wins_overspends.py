"""R27, G4, G29: `ledger settle` keeps within an order's budget, also while wins still come.

An order has a member in each of two shards, and a restore loses its raise from $1. One member's $100 of wins are sent
again, and written off. The operator raises the order to $100. After the restore's wait, the other member's wins are
sent again, at $20 a second, and meanwhile `ledger settle` runs with no file. In the control it runs after them.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from types import SimpleNamespace

from lib.check import eventually, in_parallel, require, run
from lib.exchange import Bid
from lib.fixtures import campaign
from lib.orders import name_in
from lib.fleet import CONTROL, fleet_folder
from lib.stress import bill_all, many_bids

MANY, LATE = name_in(0, 2, "hats"), name_in(1, 2, "shoes")


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1, shards=2, win_window="20s")
        bidder = SimpleNamespace(bid_url=f"{fleet.bidders[0].bid_address}/bid/default?key={fleet.key}")
        fleet.api("PUT", "/v1/orders/spring", {"advertiser": "acme", "total_budget": "1"})
        fleet.create(campaign(MANY, order="spring"), campaign(LATE, cpm="500", order="spring"), campaign("probe"))
        backup = fleet.backup()
        fleet.api("PATCH", "/v1/orders/spring", {"total_budget": "10000"})
        many = many_bids(SimpleNamespace(client=fleet.client, bidders=[bidder]), MANY, 50_000)[:50_000]
        late = fleet.bids(LATE, 180)

        fleet.restore(backup)
        fleet.api("PATCH", "/v1/orders/spring", {"status": "paused"})
        fleet.operate("bidding", "start")
        require(eventually(lambda: bill_all(bidder, many) == {"204": len(many)}, 90), "set-up: wins were not taken")
        fleet.api("PATCH", "/v1/orders/spring", {"total_budget": "100"})
        fleet.bids("probe", 1, seconds=90)  # so the restore's wait is over

        def resend(place: int, bid: Bid) -> bool:
            time.sleep(place / 40)
            return eventually(lambda: fleet.notify(bid.notice()) == 204, 30)

        with ThreadPoolExecutor() as pool:
            sent = pool.submit(in_parallel, lambda each: resend(*each), enumerate(late), len(late))
            if CONTROL:
                sent.result()
            print(fleet.operate("ledger", "settle").stderr.strip())
        require(all(sent.result()), "set-up: the later wins were not taken")
        spend = fleet.api("GET", "/v1/orders/spring/spend").json()
        logged = sum(Decimal(win["charged"]) for win in fleet.wins())
        seen = (
            f"with no budget stated, the order of ${spend['total_budget']} is charged ${spend['total_charged']}, "
            f"and ${logged:.2f} by the win log"
        )
        require(logged <= 100, f"overspent: {seen}")
        return seen


run(check)
