#!/usr/bin/env python3
"""A YAML alias in the fleet file must stand for all of its anchor's value, or be refused (O2).

A list of key files has an alias among its items, and an exchange takes that list through another alias.
In the control the item is written out.
"""

import json

from lib.check import require, run
from lib.client import JSON
from lib.fixtures import campaign, request
from ops_fleet import CONTROL, fleet_folder

KEY_FILES = {
    "first": "[&old secrets/exchange]",
    "second": f"&both [{'secrets/exchange' if CONTROL else '*old'} , secrets/new]",
    "third": "*both ",
}


def check() -> str:
    with fleet_folder() as fleet:
        files = ["secrets/exchange", "secrets/new"]
        fleet.lay_out(ledgers=1, exchanges=[{"name": name, "key_files": files} for name in KEY_FILES])
        text = json.dumps(fleet.settings)
        for each in KEY_FILES.values():
            text = text.replace(json.dumps(files), each, 1)
        fleet.file.write_text(text)
        checked = fleet.cli("config", "check", fleet.file, must_succeed=CONTROL)
        if checked.returncode != 0:
            return f"the file was refused: {checked.stderr}"
        fleet.prepare(fleet.ledgers[0], "init")
        fleet.start(*fleet.nodes)
        fleet.create(campaign("shoes"))
        fleet.bids("shoes", 5, exchange="second")
        url = f"{fleet.bidders[0].bid_address}/bid/third?key={fleet.key}"
        answer = fleet.client.call("POST", url, json.dumps(request("shoes")).encode(), JSON)
        seen = f"a request with the list's first key got {answer.status}"
        require(answer.status in (200, 204), seen)
        return seen


run(check)
