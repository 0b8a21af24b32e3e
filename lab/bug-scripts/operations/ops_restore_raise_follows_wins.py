"""Timely wins under raises that a restore lost are charged by `ledger settle`, as far as is stated (R13, O15).

Two budgets are raised from $10 to $20 after the backup, and each bids $15. One raise is made again, and the other
campaign's budget is stated as $13 and then as $20. With --control the raises precede the wins.
"""

import json

from lib.check import require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, NDJSON, Fleet, fleet_folder

NAMES = ("shoes", "hats")


def raise_budgets(fleet: Fleet, *names: str) -> None:
    for name in names:
        fleet.api("PATCH", f"/v1/campaigns/{name}", {"daily_budget": "20"})


def require_charged(fleet: Fleet, *dollars: int) -> None:
    lines = fleet.wins()
    for name, due in zip(NAMES, dollars):
        spend = fleet.spend(name)
        logged = sum(float(line["charged"]) for line in lines if line["campaign"] == name)
        found = (spend["charged"], logged, spend["written_off"], float(spend["written_off_restore"]))
        require(found == (due, due, 15 - due, 15 - due), f"{name} should be charged ${due}: ${logged} logged, {spend}")
        require((spend["wins"], spend["late_wins"]) == (15, 0), f"{name} should have 15 timely wins: {spend}")


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1, shards=2)
        fleet.create(*(campaign(name, budget="10", cpm="1000.00") for name in NAMES))
        backup = fleet.backup()
        raise_budgets(fleet, *NAMES)
        bids = [bid for name in NAMES for bid in fleet.bids(name, 15)]

        fleet.restore(backup)
        if CONTROL:
            raise_budgets(fleet, *NAMES)
        require(fleet.bill(bids) == {204: len(bids)}, "the wins were not acknowledged")
        if CONTROL:
            require_charged(fleet, 15, 15)
            return "all is charged at once"
        require_charged(fleet, 10, 10)

        raise_budgets(fleet, "shoes")
        left = fleet.operate("ledger", "settle").stdout
        require_charged(fleet, 15, 10)
        stated = fleet.dir / "stated.csv"
        for budget, due in (13, 13), (20, 15):
            stated.write_text(left.replace(",10.00,", f",{budget},", 1))
            fleet.operate("ledger", "settle", stated)
            fleet.kill(*fleet.ledgers)
            fleet.start(*fleet.ledgers)
            require_charged(fleet, 15, due)

        changes = fleet.api("GET", "/v1/changes?field=stated", headers={"Accept": NDJSON}).body.splitlines()
        said = [(row["actor"], row["campaign"], row["value"]) for row in map(json.loads, changes)]
        require(sorted(said) == [("on-call", "hats", "13.00"), ("on-call", "hats", "20.00")], f"on record: {said}")
        return "$30 is charged, and both statements are on record"


run(check)
