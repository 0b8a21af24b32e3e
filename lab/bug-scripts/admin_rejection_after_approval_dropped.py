#!/usr/bin/env python3
"""E23: a rejected ad never bids there.

A campaign is kept in a file. Its rejected ad gets new markup, and later its status is set to approved. The exchange
then takes that back, so the status is set to rejected. With --control the new markup went in as pending.
"""

import time

from lib.check import require, run
from lib.cluster import json_lines
from lib.fixtures import banner, campaign
from ops_fleet import CONTROL, fleet_folder


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1)
        file = fleet.dir / "campaigns.jsonl"

        def send(markup: str, status: str) -> str:
            ad = banner(markup=markup, exchanges={"default": {"status": status}})
            file.write_bytes(json_lines([campaign("other"), campaign("shoes", creatives=[ad])]))
            done = fleet.operate("campaigns", "import", file)
            print(done.stdout.strip(), done.stderr.strip())
            return fleet.api("GET", "/v1/campaigns/shoes").json()["creatives"][0]["exchanges"]["default"]["status"]

        send("<b>Old</b>", "rejected")
        require(send("<b>New</b>", "pending" if CONTROL else "rejected") == "pending", "set-up: it is not pending")
        require(send("<b>New</b>", "approved") == "approved", "set-up: it is not approved")
        fleet.bids("shoes", 1)
        status = send("<b>New</b>", "rejected")
        time.sleep(3)
        fleet.bids("other", 1)
        bids = sum(len(fleet.ask("shoes")) for _ in range(40))
        figure = f"after its rejection was imported, the ad is {status} and made {bids} bids in 40 requests"
        require(status == "rejected" and bids == 0, figure)
        return figure


run(check)
