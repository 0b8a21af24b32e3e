#!/usr/bin/env python3
"""docs/admin-api.md: a fence refuses a write only if what it would replace was set after its sender last read.

A model is deleted and uploaded again. A job reads it, a campaign names it, and the job uploads a new table with its
fence. With --control the model was never deleted.
"""

from lib.check import require, run
from lib.fixtures import campaign
from ops_fleet import CONTROL, fleet_folder

PATH = "/v1/models/sites"
CSV = {"Content-Type": "text/csv"}
TABLE = b"property,factor\nnews.example,0.5\n"


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1)
        fleet.api("PUT", PATH, TABLE, CSV)
        if not CONTROL:
            fleet.api("DELETE", PATH)
            fleet.api("PUT", PATH, TABLE, CSV)
        fence = {"Tamberlane-Fence": fleet.api("GET", PATH).headers["tamberlane-position"]}
        fleet.create(campaign("sale", bid_model="sites"))
        status = fleet.admin("PUT", PATH, TABLE + b"spam.example,0\n", CSV | fence).status
        figure = f"the upload got {status}, and nobody had written the model since its fence"
        require(status == 200, figure)
        return figure


run(check)
