#!/usr/bin/env python3
"""Under `billing_notice: markup`, our pixel comes first, so a browser drops an ad's frameset. It is still charged.

HTML ignores a `frameset` that follows an `img`. With --control the ad is in an iframe.
"""

import json
import re

from lib.check import eventually, require, run
from lib.client import JSON
from lib.fixtures import banner, campaign, request
from ops_fleet import CONTROL, fleet_folder

FRAMESET = '<html><frameset rows="100%"><frame src="https://cdn.example/ad.html"></frameset></html>'
IFRAME = '<html><body><iframe src="https://cdn.example/ad.html"></iframe></body></html>'
EXCHANGES = [{"name": "default", "key_files": ["secrets/exchange"], "billing_notice": "markup"}]


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1, shards=1, exchanges=EXCHANGES)
        fleet.create(campaign("framed", creatives=[banner(markup=IFRAME if CONTROL else FRAMESET)]), campaign("plain"))
        fleet.bids("plain", 1)
        url, body = f"{fleet.bidders[0].bid_address}/bid/default?key={fleet.key}", json.dumps(request("framed"))
        answer = eventually(lambda: fleet.client.call("POST", url, body.encode(), JSON).text, 5)
        require(answer or not CONTROL, "setup: no bid")
        require(not re.search("<img.*<frameset", answer or ""), "our pixel comes before the frameset")
        return "no ad is hidden by our pixel"


run(check)
