"""A backup, a crash, a restore and `ledger settle`, all under load and kills, leave each win charged once.

    record_restore.py [SEED]

Three ledger nodes keep two shards. Budgets are raised after the backup, and the exchange sends every notice again.
"""

import csv
import io
import random
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from typing import Any, Callable

from lib.check import eventually, require, run
from lib.fixtures import campaign
from lib.fleet import Fleet, fleet_folder

NAMES = [f"c{number}" for number in range(10)]
WEIGHTS = [1 / (number + 1) for number in range(10)]
WINDOW_S = 10
PRICE = Decimal("0.01")
SEED = int(sys.argv[1]) if sys.argv[1:] and sys.argv[1].isdigit() else 1
rng = random.Random(SEED)


def under_load(fleet: Fleet, won: dict[str, list[Any]], work: Callable[[], Any]) -> Any:
    """Every bid wins at its price. Two notices in three are sent at once, and the others are kept back."""

    def play() -> None:
        while not job.done():
            (name,) = rng.choices(NAMES, WEIGHTS)
            for bid in fleet.ask(name, rng.choice(fleet.bidders)):
                won[name].append(bid)
                if rng.random() < 2 / 3:
                    fleet.notify(bid.notice(None), rng.choice(fleet.bidders))
            time.sleep(0.01)

    with ThreadPoolExecutor(5) as pool:
        job = pool.submit(work)
        for player in [pool.submit(play) for _ in range(4)]:
            player.result()
        return job.result()


def through_a_kill(fleet: Fleet, work: Callable[[], Any]) -> Any:
    leader = eventually(lambda: rng.choice(fleet.members()["shards"]).get("leader"), 30)
    (node,) = [each for each in fleet.ledgers if each.name == leader]
    with ThreadPoolExecutor(1) as pool:
        job = pool.submit(work)
        time.sleep(rng.uniform(0.3, 1.5))
        fleet.kill(node)
        fleet.start(node)
        return job.result()


def books(fleet: Fleet, won: dict[str, list[Any]]) -> dict[str, dict[str, Any]]:
    """Each campaign's spend, once it has been checked against every replica's win log and the exchange's bill."""
    lines, *others = (fleet.wins(at=node) for node in fleet.ledgers)
    require(all(other == lines for other in others), "the replicas' win logs differ")
    firsts = Counter(line["bid_id"] for line in lines if "correction" not in line["flags"])
    require(set(firsts.values()) == {1}, f"a win is on record twice: {firsts.most_common(1)}")
    spends = {name: fleet.spend(name) for name in NAMES}
    for name, spend in spends.items():
        require(spend["wins"] == len(won[name]), f"{len(won[name])} wins were acknowledged: {spend}")
        require(spend["charged"] + spend["written_off"] == PRICE * len(won[name]), f"not the bill: {spend}")
        for column in "charged", "written_off":
            logged = sum(Decimal(line[column]) for line in lines if line["campaign"] == name)
            require(logged == spend[column], f"the win log has {column} {logged}: {spend}")
    return spends


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=3, bidders=2, shards=2, win_window=f"{WINDOW_S}s")
        first = {name: PRICE * rng.randint(40, 120) for name in NAMES}
        highest, won = dict(first), {name: [] for name in NAMES}
        fleet.create(*(campaign(name, budget=str(first[name]), cpm="10.00") for name in NAMES))

        def set_budget(name: str, budget: Decimal) -> None:
            fleet.api("PATCH", f"/v1/campaigns/{name}", {"daily_budget": str(budget)})

        def back_up_raise_and_crash() -> Any:
            eventually(lambda: len(won["c0"]) > 20, 30)
            backup = fleet.backup()
            for name in NAMES[:7]:
                highest[name] += PRICE * rng.randint(50, 200)
                set_budget(name, highest[name])
            eventually(lambda: sum(PRICE * len(won[name]) > first[name] for name in NAMES) >= 4, 60)
            fleet.kill(*fleet.nodes)
            return backup

        fleet.restore(under_load(fleet, won, back_up_raise_and_crash))

        def bill_all() -> None:
            bids = [bid for each in won.values() for bid in each] * 2
            rng.shuffle(bids)
            answers = fleet.bill(bids, rng.choice(fleet.bidders), seconds=60)
            require(set(answers) == {204}, f"the notices got {answers}")

        through_a_kill(fleet, bill_all)
        spends = books(fleet, won)
        for name, spend in spends.items():
            require(spend["charged"] == min(first[name], PRICE * len(won[name])), f"after the restore: {spend}")
            require(spend["written_off"] == Decimal(spend["written_off_restore"]), f"another write-off: {spend}")
        lost = sum(spend["written_off"] for spend in spends.values())
        require(lost, "the restore wrote nothing off, so this run shows nothing")

        # Bidding resumes under one of the lost raises and a new one, while the other days still await a statement.
        in_force = first | {"c0": highest["c0"] + 1, "c1": highest["c1"]}
        highest["c0"] += 1
        for name in "c0", "c1":
            set_budget(name, in_force[name])
        before = {name: len(bids) for name, bids in won.items()}
        fleet.operate("bidding", "start")
        resumed = under_load(fleet, won, lambda: eventually(lambda: len(won["c0"]) > before["c0"] + 20, 90))
        require(resumed, "the bidding did not resume")

        def settle() -> None:
            rows = list(csv.DictReader(io.StringIO(fleet.operate("ledger", "settle").stdout)))
            stated = fleet.dir / "stated.csv"
            days = "".join(f"{row['campaign']},{row['day']},{highest[row['campaign']]}\n" for row in rows)
            stated.write_text("campaign,day,budget\n" + days)
            through_a_kill(fleet, lambda: fleet.operate("ledger", "settle", stated, must_succeed=False))
            fleet.operate("ledger", "settle", stated)

        under_load(fleet, won, settle)
        bill_all()
        fleet.kill(*fleet.ledgers)
        fleet.start(*fleet.ledgers)
        for name, spend in books(fleet, won).items():
            bill = PRICE * len(won[name])
            require(not Decimal(spend["written_off_restore"]), f"still written off: {spend}")
            require(len(won[name]) == before[name] or bill <= in_force[name], f"bids above the budget: {spend}")
            require(spend["charged"] <= highest[name], f"charged above {highest[name]}: {spend}")
        return f"seed {SEED}: {sum(map(len, won.values()))} wins are on record once, and ${lost} was settled"


run(check)
