"""A day that was reported as final must not change after `ledger confirm-time --back`.

The ledger spends over a horizon on a false date, three days ahead, so the two days between are reported as final.
In the control the false date is tomorrow, which skips no day. Needs libfaketime.
"""

from datetime import date, timedelta

from lib.check import eventually, require, run
from lib.fixtures import campaign
from lib.false_date import DAY, confirm_clocks
from lib.fleet import CONTROL, Fleet, fleet_folder


def lines(fleet: Fleet, first: date) -> dict[str, dict]:
    days = (first + timedelta(later) for later in range(4))
    calls = (fleet.admin("GET", f"/v1/campaigns/shoes/spend?day={day}") for day in days)
    return {call.json()["day"]: call.json() for call in calls if call.status == 200}


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1, win_window="5s", horizon="10s")
        fleet.create(campaign("shoes", budget="100", cpm="1000.00"))
        require(fleet.bill(fleet.bids("shoes", 3)) == {204: 3}, "set-up: the wins were not taken")
        today = date.fromisoformat(fleet.spend("shoes")["day"])

        confirm_clocks(fleet, (1 if CONTROL else 3) * DAY)
        require(eventually(lambda: lines(fleet, today)[str(today)]["final"], 120, 1), "set-up: today is not final")
        final = {day: line for day, line in lines(fleet, today).items() if line["final"]}

        confirm_clocks(fleet, 0)
        require(fleet.bill(fleet.bids("shoes", 5)) == {204: 5}, "set-up: the later wins were not taken")
        now = lines(fleet, today)
        changed = [
            f"{day} now has ${now[day]['charged']}, final {now[day]['final']}" if day in now else f"{day} is gone"
            for day, line in final.items()
            if now.get(day) != line
        ]
        require(not changed, f"of {len(final)} days that were final, {len(changed)} changed: {'; '.join(changed)}")
        return f"none of {len(final)} final days changed"


run(check)
