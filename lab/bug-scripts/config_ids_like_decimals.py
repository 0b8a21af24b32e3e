#!/usr/bin/env python3
"""A seat without quotes goes out as it is written, also if YAML could read it as a decimal number.

With --control the seats are quoted.
"""

import json

from lib.check import eventually, require, run
from lib.client import JSON
from lib.fixtures import campaign, request
from ops_fleet import CONTROL, fleet_folder

SEATS = ["0042", "12e3", "7301e45", "007.10", "0.0000001"]


def check() -> str:
    with fleet_folder() as fleet:
        fleet.lay_out(ledgers=1)
        fleet.settings["exchanges"] += [
            {"name": f"x{number}", "key_files": ["secrets/exchange"], "seat": f"@{seat}@"}
            for number, seat in enumerate(SEATS)
        ]
        fleet.save()
        quote = '"' if CONTROL else ""
        fleet.file.write_text(fleet.file.read_text().replace('"@', quote).replace('@"', quote))
        fleet.prepare(fleet.ledgers[0], "init")
        fleet.start(*fleet.nodes)
        fleet.create(campaign("shoes"))

        def seat_at(number: int) -> str | None:
            url = f"{fleet.bidders[0].bid_address}/bid/x{number}?key={fleet.key}"
            call = fleet.client.call("POST", url, json.dumps(request("shoes")).encode(), JSON)
            return call.json()["seatbid"][0]["seat"] if call.status == 200 else None

        sent = {seat: eventually(lambda: seat_at(number), 30) for number, seat in enumerate(SEATS)}
        wrong = [f"{seat} bids as {other}" for seat, other in sent.items() if seat != other]
        require(not wrong, ", ".join(wrong))
        return f"all {len(SEATS)} seats went out as written"


run(check)
