"""A start of a region must be one write: a repeat under its key changes nothing, and a 412 starts nothing (A10, A37,
A40).

With --control the later edit is a second stop of the region, and not a drain.
"""

import time

from lib.check import eventually, require, run, run_parts
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder

START, STOP = ({"enabled": enabled, "region": "east"} for enabled in (True, False))
LATER = STOP if CONTROL else {"drain": True, "region": "east"}
LISTED_IN = "stopped_regions" if CONTROL else "drained_regions"


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1)
        fleet.create(campaign("shoes"))
        fleet.bids("shoes", 1)

        def listed(name: str) -> bool:
            return "east" in fleet.api("GET", "/v1/bidding").json().get(name, [])

        def repeat() -> None:
            key = {"Idempotency-Key": "start-east-1"}
            fleet.api("PUT", "/v1/bidding", STOP)
            fleet.api("PUT", "/v1/bidding", START, key)
            fleet.api("PUT", "/v1/bidding", LATER)
            require(listed(LISTED_IN), "set-up: the later edit does not show")
            again = fleet.admin("PUT", "/v1/bidding", START, key)
            require(listed(LISTED_IN), f"a repeat of the earlier start got {again.status}, and undid the later edit")

        def refusal() -> None:
            fleet.api("PUT", "/v1/bidding", START)
            fence = {"Tamberlane-Fence": fleet.api("PUT", "/v1/bidding", STOP).headers["tamberlane-position"]}
            time.sleep(3)  # A stop has 2 s to take hold.
            require(not any(fleet.ask("shoes") for _ in range(20)), "set-up: the stop does not hold")
            fleet.api("PUT", "/v1/bidding", LATER)
            status = fleet.admin("PUT", "/v1/bidding", START, fence).status
            bids = status == 412 and eventually(lambda: fleet.ask("shoes"), 5)
            require(not bids, "a start got 412, and yet the stopped region bids again")

        return run_parts({"repeat": repeat, "refusal": refusal})


run(check)
