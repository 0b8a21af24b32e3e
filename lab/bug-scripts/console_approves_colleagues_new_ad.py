#!/usr/bin/env python3
"""A verdict is on one ad (docs/campaigns.md: Approvals).

A user records an approval in the console, while a colleague replaces that ad's markup. The save is refused, and the
user saves again. With --control the colleague writes after the user's save.
"""

import time

from console_browser import browser
from lib.check import eventually, require, run
from lib.fixtures import banner, campaign
from ops_fleet import CONTROL, fleet_folder

APPROVE = """
const option = [...document.querySelectorAll("option")].find((each) => each.text === "approved");
if (!option) return false;
option.selected = true;
for (const type of ["input", "change"]) option.parentElement.dispatchEvent(new Event(type, { bubbles: true }));
return true;
"""
NEW = "<b>Unreviewed</b>"


def check() -> str:
    with fleet_folder() as fleet:
        exchange = {"name": "default", "key_files": ["secrets/exchange"], "requires_approval": True}
        fleet.found(ledgers=1, exchanges=[exchange])

        def write(markup: str) -> None:
            ad = banner(markup=markup, exchanges={"default": {"status": "pending"}})
            fleet.api("PUT", "/v1/campaigns/shoes", campaign("shoes", creatives=[ad]))

        write("<b>Reviewed</b>")
        with browser(fleet.free_port(), fleet.dir / "profile") as tab:
            tab.open(f"{fleet.ledgers[0].url}/#token={fleet.token}")
            tab.script("location.hash = '#/campaigns/shoes/settings'")
            require(eventually(lambda: tab.script(APPROVE), 30), "set-up: the page did not load")
            if not CONTROL:
                write(NEW)
                tab.click("#save")
                require(eventually(lambda: "save again" in tab.text(), 15), "set-up: the save was not refused")
                print(tab.text("#outcome"))
            tab.click("#save")
            eventually(lambda: "Saved." in tab.text("#outcome"), 10)
            print(tab.text("#outcome"))
        if CONTROL:
            write(NEW)
        time.sleep(3)
        (ad,) = fleet.api("GET", "/v1/campaigns/shoes").json()["creatives"]
        status = ad["exchanges"]["default"]["status"]
        eventually(lambda: fleet.ask("shoes"), 3)
        bids = sum(NEW in bid.fields["adm"] for _ in range(40) for bid in fleet.ask("shoes"))
        figure = f"{ad['markup']} is {status}, and the unreviewed ad made {bids} bids in 40 requests"
        require(bids == 0 and (ad["markup"], status) != (NEW, "approved"), figure)
        return figure


run(check)
