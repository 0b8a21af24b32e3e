#!/usr/bin/env python3
"""Timely wins are charged once a raise that the restore lost is made again, though they came first (R13, O15).

A budget is raised from $10 to $20 after the backup, and $15 is bid. With --control the raise precedes the wins.
"""

from lib.check import require, run
from lib.fixtures import campaign
from ops_fleet import CONTROL, fleet_folder

RAISE = {"daily_budget": "20"}


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1, shards=1)
        fleet.create(campaign("shoes", budget="10", cpm="1000.00"))
        backup = fleet.backup()
        fleet.api("PATCH", "/v1/campaigns/shoes", RAISE)
        bids = fleet.bids("shoes", 15)

        fleet.restore(backup)
        if CONTROL:
            fleet.api("PATCH", "/v1/campaigns/shoes", RAISE)
        require(fleet.bill(bids) == {204: len(bids)}, "the wins were not acknowledged")
        fleet.api("PATCH", "/v1/campaigns/shoes", RAISE)
        fleet.kill(*fleet.ledgers)
        fleet.start(*fleet.ledgers)

        spend = fleet.spend("shoes")
        logged = sum(float(line["charged"]) for line in fleet.wins())
        figures = f"${spend['charged']} is charged, ${logged} in the win log, and ${spend['written_off']} written off"
        require((spend["charged"], logged, spend["written_off"]) == (15, 15, 0), figures)
        return figures


run(check)
