#!/usr/bin/env python3
"""A YAML alias in the fleet file must stand for its anchor's value, or be refused (O2, R34).

Two exchanges share a seat and a price macro through aliases. In the control the values are written out.
"""

import json
from decimal import Decimal

from lib.check import require, run
from lib.client import JSON, path_and_query
from lib.fixtures import campaign, request
from ops_fleet import CONTROL, fleet_folder

MACRO = "${AUCTION_PRICE}"
FIRST = f'"seat": &ours "4711", "price_macro": &price "{MACRO}",'
SECOND = f'"seat": "4711", "price_macro": "{MACRO}",' if CONTROL else '"seat": *ours , "price_macro": *price ,'


def check() -> str:
    with fleet_folder() as fleet:
        fleet.lay_out(ledgers=1)
        text = fleet.file.read_text()
        for name, settings in ("default", FIRST), ("final-losses", SECOND):
            text = text.replace(f'"name": "{name}",', f'"name": "{name}", {settings}')
        fleet.file.write_text(text)
        checked = fleet.cli("config", "check", fleet.file, must_succeed=CONTROL)
        if checked.returncode != 0:
            return f"the file was refused: {checked.stderr}"
        fleet.prepare(fleet.ledgers[0], "init")
        fleet.start(*fleet.nodes)
        fleet.create(campaign("shoes", cpm="10.00"))
        bid = fleet.bids("shoes", 5, exchange="final-losses")[0]

        url = f"{fleet.bidders[0].bid_address}/bid/final-losses?key={fleet.key}"
        answer = fleet.client.call("POST", url, json.dumps(request("shoes")).encode(), JSON)
        require(answer.status == 200, f"set-up: {answer}")
        seat = answer.json()["seatbid"][0]["seat"]
        notice = path_and_query(bid.fields["burl"].replace(MACRO, "2.00"))
        require(fleet.notify(notice) == 204, "set-up: the win was not taken")
        charged = fleet.spend("shoes")["charged"]
        seen = f"the seat 4711 went out as {seat}, and a win of $0.002 was charged ${charged}"
        require(seat == "4711" and charged == Decimal("0.002"), seen)
        return seen


run(check)
