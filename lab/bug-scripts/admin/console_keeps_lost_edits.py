"""After a restore, an open console must show the restored campaign, or dim what it shows (A29, A31, O14).

A campaign is paused and cut in the console after the backup. The ledger is restored, which loses both edits, and
bidding is started. The tab, which stayed open, is then read. With --control the tab is reloaded first.
"""

import time

from lib.browser import browser
from lib.check import eventually, require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1, win_window="2s", horizon="60s")
        fleet.create(campaign("shoes", budget="5000"))
        backup = fleet.backup()
        with browser(fleet.free_port(), fleet.dir / "profile") as tab:
            tab.open(f"{fleet.ledgers[0].url}/#token={fleet.token}")
            tab.script("location.hash = '#/campaigns/shoes'")
            require(eventually(lambda: tab.text("#pause") == "Pause", 20), "the page did not load")
            tab.replace_text("#budget", "50")
            require(eventually(lambda: "is saved" in tab.text("#outcome"), 10), "the cut was not saved")
            tab.click("#pause")
            require(eventually(lambda: "paused" in tab.text(".verdict"), 10), "the pause was not shown")

            fleet.restore(backup)
            fleet.operate("bidding", "start")
            bids = fleet.bids("shoes", 20, seconds=60)
            fleet.bill(bids)
            if CONTROL:
                tab.call("/refresh", {})
            time.sleep(10)

            stored = fleet.api("GET", "/v1/campaigns/shoes").json()
            status, field = tab.text("main .pill"), tab.script("return document.getElementById('budget').value")
            warns = tab.script(
                "return !!document.querySelector('.stale') || !document.getElementById('trouble').hidden"
            )
            figures = (
                f"the campaign is {stored['status']} at ${stored['daily_budget']} and has won {len(bids)} bids;"
                f" the console shows {status} at ${field}, {'with a' if warns else 'with no'} warning,"
                f" the button {tab.text('#pause')!r}, and {tab.text('.verdict')!r}"
            )
            require(warns or (status.lower(), field) == (stored["status"], stored["daily_budget"]), figures)
            return figures


run(check)
