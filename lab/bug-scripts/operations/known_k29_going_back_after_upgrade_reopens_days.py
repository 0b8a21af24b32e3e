"""A day that was reported as final must not change after `confirm-time --back`, whichever release skipped it (F3, K29).

A ledger of 0.3.0-beta.2 is confirmed three days ahead, and is then upgraded. Over a horizon later its clock is put
right. With --control it is upgraded before the false date. Needs libfaketime. OLD_RELEASE may name a built checkout of
996f03a2.
"""

from datetime import date, timedelta

from lib.check import eventually, require, run
from lib.false_date import DAY, confirm_clocks
from lib.fixtures import campaign
from lib.fleet import CONTROL, THIS_RELEASE, fleet_folder, old_release


def check() -> str:
    with fleet_folder() as fleet:

        def upgrade() -> None:
            fleet.stop_all()
            fleet.release = THIS_RELEASE
            for node in fleet.nodes:
                node.release = THIS_RELEASE
            fleet.start(*fleet.nodes)
            fleet.operate("ledger", "upgrade")

        def lines() -> dict[str, dict]:
            calls = (
                fleet.admin("GET", f"/v1/campaigns/shoes/spend?day={today + timedelta(later)}") for later in range(4)
            )
            return {call.json()["day"]: call.json() for call in calls if call.status == 200}

        fleet.found(ledgers=1, win_window="5s", horizon="10s", release=old_release(fleet.dir, "996f03a2"))
        fleet.create(campaign("shoes", budget="100", cpm="1000.00"))
        require(fleet.bill(fleet.bids("shoes", 3)) == {204: 3}, "set-up: the wins were not taken")
        today = date.fromisoformat(fleet.spend("shoes")["day"])
        if CONTROL:
            upgrade()
        confirm_clocks(fleet, 3 * DAY)
        if not CONTROL:
            upgrade()
        require(eventually(lambda: lines()[str(today)]["final"], 120, 1), "set-up: the first day is not final")
        final = {day: line for day, line in lines().items() if line["final"]}

        confirm_clocks(fleet, 0)
        require(fleet.bill(fleet.bids("shoes", 5)) == {204: 5}, "set-up: the later wins were not taken")
        now = lines()
        changed = [
            f"{day} now has ${now[day]['charged']}, final {now[day]['final']}" if day in now else f"{day} is gone"
            for day, line in final.items()
            if now.get(day) != line
        ]
        require(not changed, f"of {len(final)} days that were final, {len(changed)} changed: {'; '.join(changed)}")
        return f"none of {len(final)} final days changed"


run(check)
