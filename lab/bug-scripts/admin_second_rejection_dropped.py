#!/usr/bin/env python3
"""E23: a creative that is recorded as `rejected` at an exchange never bids there.

A user reads a campaign whose ad is rejected, mends the markup and writes it back, which leaves it pending. The exchange
rejects the new ad too, and a job records that with a patch of its own. With --control the mending says `pending`.
"""

import json
import time

from lib.check import require, run
from lib.fixtures import banner, campaign
from ops_fleet import CONTROL, fleet_folder

PATH = "/v1/campaigns/sale"
REJECTED = {"default": {"status": "rejected"}}


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1)
        fleet.create(campaign("sale", creatives=[banner(exchanges=REJECTED)]))
        read = json.loads(fleet.api("GET", PATH).text)
        read["creatives"][0]["markup"] = "<b>Mended</b>"
        if CONTROL:
            read["creatives"][0]["exchanges"]["default"]["status"] = "pending"
        fleet.api("PUT", PATH, read)
        fleet.bids("sale", 1)
        answer = fleet.api("PATCH", PATH, {"creatives": [banner(markup="<b>Mended</b>", exchanges=REJECTED)]})
        status = answer.json()["creatives"][0]["exchanges"]["default"]["status"]
        time.sleep(3)
        bids = sum(len(fleet.ask("sale")) for _ in range(20))
        figure = f"the rejection got {answer.status}, and the ad is {status}, with {bids} bids in 20 requests"
        require(status == "rejected" and bids == 0, figure)
        return figure


run(check)
