"""A funnel must say why its campaign does not bid (A25, G25).

A restore loses a move east of an order's member, whose wins then come under the next date. The order's other members
wait until midnight. One on another shard is told to wait for a win window and 25 s. With --control it is on the same
shard. Needs libfaketime.
"""

import time

from lib.check import eventually, require, run
from lib.fixtures import campaign
from lib.money import environment, faketime, shift_to_midnight_in
from lib.orders import name_in
from lib.fleet import CONTROL, fleet_folder


def check() -> str:
    noon = shift_to_midnight_in(12 * 3600)
    moved, other = name_in(0, 2, "moved"), name_in(0 if CONTROL else 1, 2, "other")
    with fleet_folder() as fleet:
        with environment(faketime(f"+{noon}")):
            fleet.found(ledgers=1, win_window="10s", shards=2)
            fleet.api("PUT", "/v1/orders/spring", {"advertiser": "acme", "daily_budget": "0.08"})
            fleet.create(*(campaign(name, time_zone="UTC", order="spring") for name in (moved, other)))
            backup = fleet.backup()
            fleet.api("PATCH", "/v1/orders/spring", {"daily_budget": None, "total_budget": "100"})
            fleet.api("PATCH", f"/v1/campaigns/{moved}", {"time_zone": "Etc/GMT-14"})
            first_day = fleet.spend(moved)["day"]
            fleet.stop_all()
        with environment(faketime(f"+{noon + 2 * 86_400}")):
            fleet.start(*fleet.nodes)
            fleet.operate("ledger", "confirm-time")
            require(eventually(lambda: fleet.spend(moved)["day"] != first_day, 30), "set-up: the date stood still")
            open_bids = fleet.bids(moved, 15)
            fleet.restore(backup)
            fleet.operate("bidding", "start")
            require(fleet.bill(open_bids) == {204: 15}, "set-up: a win was refused")
            time.sleep(45)
            require(not eventually(lambda: fleet.ask(other), 5), "set-up: the other member bids")
            funnel = fleet.api("GET", f"/v1/campaigns/{other}/funnel").json()
        codes = [problem["code"] for problem in funnel["problems"]]
        seen = f"after the restore's wait, a member that waits for midnight shows {', '.join(codes)}"
        require("wrong_date" in codes, seen)
        return seen


run(check)
