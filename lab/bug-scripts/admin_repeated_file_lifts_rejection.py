#!/usr/bin/env python3
"""E23, E25: a rejected ad never bids there, and a repeat of the write that changed an ad changes no status.

A file changes two ads. It calls one pending, and lists no exchange for the other. The exchange rejects both, which is
recorded. The same file is then imported again. With --control it is not.
"""

import time

from lib.check import require, run
from lib.cluster import json_lines
from lib.fixtures import banner, campaign
from ops_fleet import CONTROL, fleet_folder

ADS = {"pending": {"exchanges": {"default": {"status": "pending"}}}, "unlisted": {}}


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1)
        fleet.create(campaign("other"), *(campaign(name) for name in ADS))
        file = fleet.dir / "new-ads.jsonl"
        changed = [campaign(name, creatives=[banner(markup="<b>New</b>", **more)]) for name, more in ADS.items()]
        file.write_bytes(json_lines(changed))
        fleet.operate("campaigns", "import", file)
        for name in ADS:
            fleet.bids(name, 1)
            stored = fleet.api("GET", f"/v1/campaigns/{name}").json()
            stored["creatives"][0].setdefault("exchanges", {}).setdefault("default", {})["status"] = "rejected"
            fleet.api("PUT", f"/v1/campaigns/{name}", stored)

        def count() -> list[int]:
            time.sleep(3)
            fleet.bids("other", 1)
            return [sum(len(fleet.ask(name)) for _ in range(40)) for name in ADS]

        require(count() == [0, 0], "set-up: the rejections did not hold")
        if not CONTROL:
            fleet.operate("campaigns", "import", file)
        pending, unlisted = count()
        figure = f"in 40 requests each, the rejected ads made {pending} bids (pending) and {unlisted} (unlisted)"
        require(pending == unlisted == 0, figure)
        return figure


run(check)
