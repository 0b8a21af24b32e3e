"""`ledger settle` with no file must keep within an order's daily budget, however long after the restore it runs.

The order has $20 a day and members in two shards. A restore loses its raise, so $20 is charged and the rest written
off, and `ledger settle` charges no more. The same command runs again nine days later, and in the control three.
`ledger confirm-time` stands for the passing of those days. Needs libfaketime.
"""

import time

from lib.check import eventually, require, run
from lib.fixtures import TIME_ZONE, campaign
from lib.orders import name_in
from lib.false_date import DAY, confirm_clocks
from lib.fleet import CONTROL, fleet_folder

DAYS = 3 if CONTROL else 9


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1, shards=2, win_window="5s", horizon="10s")
        fleet.api("PUT", "/v1/orders/spring", {"advertiser": "acme", "daily_budget": "20", "time_zone": TIME_ZONE})
        first, second = name_in(0, 2, "hats"), name_in(1, 2, "shoes")
        fleet.create(*(campaign(name, budget="100", cpm="1000.00", order="spring") for name in (first, second)))
        for _ in range(15):
            require(fleet.bill(fleet.bids(first, 1)) == {204: 1}, "set-up: a win was not taken")
        day, backup = fleet.spend(first)["day"], fleet.backup()
        fleet.api("PATCH", "/v1/orders/spring", {"daily_budget": "100"})
        bids = fleet.bids(second, 20)

        def charged_after_settling() -> float:
            print(fleet.operate("ledger", "settle").stderr.strip(), flush=True)
            return float(fleet.api("GET", f"/v1/orders/spring/spend?day={day}").json()["charged"])

        fleet.restore(backup)
        require(fleet.bill(bids) == {204: 20}, "set-up: the wins were not taken after the restore")
        require(charged_after_settling() == 20, "set-up: the order is not charged its $20")

        confirm_clocks(fleet, DAY)
        is_final = eventually(lambda: fleet.api("GET", f"/v1/campaigns/{first}/spend?day={day}").json()["final"], 90, 1)
        require(is_final, "set-up: the first member's day is not final")
        confirm_clocks(fleet, DAYS * DAY)
        time.sleep(4)
        charged = charged_after_settling()
        seen = f"`ledger settle` with no file, {DAYS} days on, leaves a day of $20 charged ${charged:.0f}"
        require(charged <= 20, seen)
        return seen


run(check)
