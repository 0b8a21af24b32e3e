"""L40, W21: after a restore, one campaign's wait for its long window holds up nobody else.

An advertiser with a budget has 20,000 campaigns. Another advertiser's campaign bids once in a window of an hour, and
the ledger is backed up and restored. Once the win window's wait is over, a third advertiser must get bids, and its wins
must be acknowledged, also while the first one's budget is raised. With --control that one bid has the win window.
"""

import time

from lib.check import require, run
from lib.fixtures import campaign
from lib.operations import restore
from lib.fleet import CONTROL, fleet_folder

MEMBERS, WAIT_S, WATCH_S = 20_000, 35, 20


def watch(fleet) -> tuple[float, float]:
    """The longest time without a bid, and the longest that a win took."""
    last = began = time.monotonic()
    gap = slowest = 0.0
    while time.monotonic() - began < WATCH_S:
        bids = fleet.ask("other")
        gap = max(gap, time.monotonic() - last)
        if bids:
            sent = time.monotonic()
            fleet.bill(bids, seconds=WATCH_S)
            last = time.monotonic()
            slowest = max(slowest, last - sent)
        time.sleep(0.05)
    return gap, slowest


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1, shards=1, win_window="5s")
        fleet.api("PUT", "/v1/advertisers/acme", {"total_budget": "10000000"})
        for first in range(0, MEMBERS, 1000):
            fleet.create(*(campaign(f"c{number}", "100") for number in range(first, first + 1000)))
        fleet.create(campaign("video", advertiser="tv"), campaign("other", advertiser="shop"))
        imp = {} if CONTROL else {"exp": 3600}
        fleet.bids("video", 1, seconds=60, imp=imp)
        time.sleep(3)
        restore(fleet, fleet.backup())
        time.sleep(WAIT_S)
        gap, slowest = watch(fleet)
        began = time.monotonic()
        status = fleet.admin("PATCH", "/v1/advertisers/acme", {"total_budget": "11000000"}).status
        edit_s = time.monotonic() - began
        later_gap, later_slowest = watch(fleet)
        figure = (
            f"after the restore's wait a third advertiser had no bid for {gap:.1f} s and a win took {slowest:.1f} s; "
            f"a raise got {status} after {edit_s:.1f} s, and then {later_gap:.1f} s and {later_slowest:.1f} s"
        )
        require(max(gap, slowest, edit_s, later_gap, later_slowest) < 4 and status == 200, figure)
        return figure


run(check)
