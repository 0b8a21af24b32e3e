"""A table of rates lasts 96 hours from its last `PUT`, also if that came on a false date which was then undone.

The rates are set 30 days ahead, the ledger goes back, and then five days pass. In the control they are set on the real
date. Needs libfaketime.
"""

from lib.check import require, run
from lib.false_date import DAY, confirm_clocks
from lib.fleet import CONTROL, fleet_folder


def check() -> str:
    with fleet_folder() as fleet:
        fleet.lay_out(ledgers=1)
        fleet.prepare(fleet.ledgers[0], "init")
        confirm_clocks(fleet, 0 if CONTROL else 30 * DAY)
        fleet.api("PUT", "/v1/rates", {"rates": {"EUR": "1.08"}})
        confirm_clocks(fleet, 0)
        confirm_clocks(fleet, 5 * DAY)
        rates, now = fleet.api("GET", "/v1/rates").json(), fleet.members()["shards"][0]["time"]
        seen = f"five days after their PUT, at {now}, the rates show stale {rates['stale']} and {rates['expiry_time']}"
        require(rates["stale"], seen)
        return seen


run(check)
