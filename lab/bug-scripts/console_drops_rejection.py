#!/usr/bin/env python3
"""A rejected creative never bids there (docs/campaigns.md: Approvals).

A user records a rejection in the console, while a colleague changes that ad's weight, which keeps its `crid`. The save
is refused, and the user saves again. With --control the colleague changes the campaign's budget instead.
"""

import time

from console_browser import browser
from lib.check import eventually, require, run
from lib.fixtures import banner, campaign
from ops_fleet import CONTROL, fleet_folder

REJECT = """
const option = [...document.querySelectorAll("option")].find((each) => each.text === "rejected");
if (!option) return false;
option.selected = true;
for (const type of ["input", "change"]) option.parentElement.dispatchEvent(new Event(type, { bubbles: true }));
return true;
"""


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1)
        ad = banner(exchanges={"default": {"status": "approved"}})
        fleet.create(campaign("shoes", creatives=[ad]))
        crid = fleet.bids("shoes", 1)[0].fields["crid"]
        with browser(fleet.free_port(), fleet.dir / "profile") as tab:
            tab.open(f"{fleet.ledgers[0].url}/#token={fleet.token}")
            tab.script("location.hash = '#/campaigns/shoes/settings'")
            require(eventually(lambda: tab.script(REJECT), 30), "set-up: the page did not load")
            theirs = {"daily_budget": "500"} if CONTROL else {"creatives": [ad | {"weight": 7}]}
            fleet.api("PATCH", "/v1/campaigns/shoes", theirs)
            tab.click("#save")
            require(eventually(lambda: "save again" in tab.text(), 15), "set-up: the save was not refused")
            print(tab.text("#outcome"))
            tab.click("#save")
            eventually(lambda: "Saved." in tab.text("#outcome"), 5)
            print(tab.text("#outcome"))
        time.sleep(3)
        (stored,) = fleet.api("GET", "/v1/campaigns/shoes").json()["creatives"]
        bids = sum(bid.fields["crid"] == crid for _ in range(40) for bid in fleet.ask("shoes"))
        figure = f"the rejected ad is {stored['exchanges']['default']['status']}, and made {bids} bids in 40 requests"
        require(bids == 0, figure)
        return figure


run(check)
