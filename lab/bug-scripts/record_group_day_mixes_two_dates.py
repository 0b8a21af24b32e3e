#!/usr/bin/env python3
"""G19: an advertiser's spend for a day is the sum of its members' spend on that day.

An advertiser without a daily budget has two campaigns, in zones that are on different dates. The western one spends $5
and the eastern $2. The advertiser's spend must be the same whether or not the call names the day that it shows. With
--control both are in the eastern zone.
"""

from lib.check import require, run
from lib.fixtures import campaign
from ops_fleet import CONTROL, fleet_folder

WEST, EAST = "Etc/GMT+12", "Etc/GMT-12"


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1, shards=1)
        for name, zone, wins in ("west", EAST if CONTROL else WEST, 5), ("east", EAST, 2):
            fleet.create(campaign(name, cpm="1000.00", time_zone=zone))
            require(fleet.bill(fleet.bids(name, wins)) == {204: wins}, "setup: the wins were not acknowledged")
        plain = fleet.api("GET", "/v1/advertisers/acme/spend").json()
        if not plain.get("day"):
            return "the line names no day"
        named = fleet.api("GET", f"/v1/advertisers/acme/spend?day={plain['day']}").json()
        figure = (
            f"{plain['day']} shows ${plain['charged']} charged by default, and ${named['charged']} when it is named"
        )
        require(plain["charged"] == named["charged"], figure)
        return figure


run(check)
