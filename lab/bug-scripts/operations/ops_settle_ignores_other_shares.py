"""What `ledger settle` gives one shard of an order's daily budget, another shard must not charge again.

The order has $20 a day and a member in each of two shards. A restore two days later loses its raise. One member's wins
are sent again, `ledger settle` runs with no file, and then the other's come. In the control both come before it.
Needs libfaketime.
"""

import time

from lib.check import require, run
from lib.fixtures import TIME_ZONE, campaign
from lib.money import environment
from lib.orders import name_in
from lib.clocks import shifted_clock
from lib.false_date import DAY
from lib.fleet import CONTROL, fleet_folder


def check() -> str:
    with fleet_folder() as fleet:
        fleet.lay_out(ledgers=1, shards=2, win_window="5s")
        with environment(shifted_clock(-2 * DAY)):
            fleet.prepare(fleet.ledgers[0], "init")
            fleet.start(*fleet.ledgers)
        fleet.start(*fleet.brokers, *fleet.bidders)
        fleet.api("PUT", "/v1/orders/spring", {"advertiser": "acme", "daily_budget": "20", "time_zone": TIME_ZONE})
        names = name_in(0, 2, "hats"), name_in(1, 2, "shoes")
        fleet.create(*(campaign(name, budget="100", cpm="1000.00", order="spring") for name in names))
        time.sleep(4)
        day, backup = fleet.spend(names[0])["day"], fleet.backup()
        fleet.api("PATCH", "/v1/orders/spring", {"daily_budget": "200"})
        first, second = (fleet.bids(name, 20) for name in names)

        fleet.restore(backup)
        fleet.operate("bidding", "start")
        early, late = (first + second, []) if CONTROL else (first, second)
        require(set(fleet.bill(early)) == {204}, "set-up: the wins were not taken")
        fleet.bids(names[0], 1, seconds=70)  # so the restore's wait is over
        print(fleet.operate("ledger", "settle").stderr.strip())
        time.sleep(5)
        require(set(fleet.bill(late)) <= {204}, "set-up: the later wins were not taken")
        spend = fleet.api("GET", f"/v1/orders/spring/spend?day={day}").json()
        seen = f"with no budget stated, the order's day of ${spend['budget']} is charged ${spend['charged']}"
        require(float(spend["charged"]) <= 20, seen)
        return seen


run(check)
