#!/usr/bin/env python3
"""Shows that record_check.py notices a doctored record: `record_doctor.py DIR`, where DIR's record passes.

Each forgery changes a copy of the record in one way, and must break the rule named beside it.
"""

import json
import math
import subprocess
import sys
import tempfile
from collections.abc import Callable
from decimal import Decimal
from pathlib import Path
from typing import Any

Json = dict[str, Any]
Record = list[Json]


def of(record: Record, *kinds: str) -> Record:
    return [entry for entry in record if entry["k"] in kinds]


def plain_win(record: Record) -> Json:
    """The line of a win that had one notice, which was acknowledged at once."""
    notices: dict[str, Record] = {}
    for notice in of(record, "notice"):
        notices.setdefault(notice["bid"], []).append(notice)
    lines: Record = of(record, "end-wins")[-1]["reply"]
    return next(
        line
        for line in lines[len(lines) // 10 :]
        if not line["flags"] and Decimal(line["cost"]) and [n["status"] for n in notices[line["bid_id"]]] == [204]
    )


def rewrite_win(record: Record, lines_for: Callable[[Json], Record]) -> None:
    """Replaces one line in the same way at every replica."""
    chosen = plain_win(record)
    for read in of(record, "end-wins"):
        read["reply"] = [new for line in read["reply"] for new in (lines_for(line) if line == chosen else [line])]


def budgets_until(record: Record, name: str, field: str, moment: float) -> list[Decimal]:
    """Every budget that had been asked for by then."""
    ops = [op for op in of(record, "op") if op["c"] == name and op["t"] <= moment]
    return [Decimal(op["body"][field]) for op in ops if op["body"].get(field)]


def overspend(record: Record, kind: str, side: Callable[..., str], as_open_bid: bool) -> None:
    """Takes the first or last day of a campaign to 115% of its budget, with one more bid or one dearer win.

    The amount is what it takes. A fixed 15% more is no overspend where a day, or the last budget, had that much room.
    """
    field, lines = "total_budget" if kind == "t" else "daily_budget", of(record, "end-wins")[-1]["reply"]
    asks = {bid["id"]: ask for ask in of(record, "ask") for bid in ask["bids"]}
    days: dict[str, dict[str, Record]] = {}
    for line in lines:
        if line["campaign"][0] == kind and not line["flags"]:
            days.setdefault(line["campaign"], {}).setdefault(line["day"], []).append(line)
    name = max(days, key=lambda each: (len(days[each]), len(days[each][side(days[each])])))
    day = side(days[name])
    last = max(days[name][day], key=lambda line: asks[line["bid_id"]]["t0"])
    ask = asks[last["bid_id"]]
    counted = [line for line in lines if line["campaign"] == name and (kind == "t" or line["day"] == day)]
    if as_open_bid:
        counted = [line for line in counted if asks[line["bid_id"]]["t1"] < ask["t0"] and "late" not in line["flags"]]
    midnight = -of(record, "setup")[0]["wall"] % 86400
    until = ask["t1"] if as_open_bid else midnight + 2 if day != max(days[name]) and kind != "t" else math.inf
    more = max(budgets_until(record, name, field, until)) * Decimal("1.15")
    more -= sum(Decimal(line["charged"]) for line in counted)
    if as_open_bid:
        quantity = int(more * 1000 / Decimal(ask["bids"][0]["cpm"]))
        record.append(ask | {"bids": [ask["bids"][0] | {"id": "forged", "qty": quantity}]})
        return
    dearer = f"{Decimal(last['charged']) + more:.9f}"
    for read in of(record, "end-wins"):
        read["reply"] = [line | {"cost": dearer, "charged": dearer} if line == last else line for line in read["reply"]]


def late_bid(record: Record) -> None:
    next(ask for ask in of(record, "ask") if ask["bids"])["t1"] += 0.2


def bid_after_pause(record: Record) -> None:
    ask, later = next(ask for ask in of(record, "ask") if ask["bids"]), of(record, "paused")[0]["t"] + 2.5
    record.append(ask | {"t0": later, "ts": later, "t1": later, "bids": [ask["bids"][0] | {"id": "forged"}]})


def stale_spend(record: Record) -> None:
    last = [read for read in of(record, "spend") if read["reply"] and read["reply"]["wins"] > 50][-1]
    nothing = {key: "0" for key in last["reply"] if key == "charged" or key.startswith("written_off")}
    last["reply"] |= nothing | {"wins": 0, "late_wins": 0}


def early_410(record: Record) -> None:
    bid = plain_win(record)["bid_id"]
    record.append(next(notice for notice in of(record, "notice") if notice["bid"] == bid) | {"status": 410})


def money_kept(record: Record) -> None:
    for read in of(record, "end-spends"):
        read["reply"][0]["held"] = "0.000000001"


def replica_differs(record: Record) -> None:
    of(record, "end-wins")[0]["reply"].pop()


def fence_ignored(record: Record) -> None:
    for write in of(record, "fenced"):
        write["fence"] = True


def refused_write_made(record: Record) -> None:
    next(write for write in of(record, "fenced") if write["status"] == 200)["status"] = 412


def loss_ignored(record: Record) -> None:
    """The first wins after losses, when no loss can be doubted yet."""
    for read in of(record, "end-wins"):
        for line in sorted((x for x in read["reply"] if "after_loss" in x["flags"]), key=lambda x: x["notice_time"])[
            :10
        ]:
            line["flags"].remove("after_loss")


def doubted_loss_believed(record: Record) -> None:
    lost = {notice["bid"] for notice in of(record, "notice") if notice.get("loss")}
    for read in of(record, "end-wins"):
        for line in read["reply"]:
            line["flags"] += ["late"] * (line["bid_id"] in lost and not line["flags"])


FORGERIES: list[tuple[str, Callable[[Record], None]]] = [
    ("B3 an acknowledged win is on record", lambda r: rewrite_win(r, lambda line: [])),
    ("B3 one line for a win", lambda r: rewrite_win(r, lambda line: [line, line])),
    (
        "M11 M15 the costs follow from the notices",
        lambda r: rewrite_win(r, lambda line: [line | {"cost": "0.000000001", "charged": "0.000000001"}]),
    ),
    (
        "R13 a win acknowledged in its window is charged",
        lambda r: rewrite_win(r, lambda line: [line | {"charged": "0", "written_off": line["cost"]}]),
    ),
    ("M29 a win has its bid's day", lambda r: rewrite_win(r, lambda line: [line | {"day": "2020-01-01"}])),
    ("B6 charges plus open bids fit the daily budget", lambda r: overspend(r, "d", min, True)),
    ("B6 charges plus open bids fit the daily budget", lambda r: overspend(r, "d", max, True)),
    ("M1 charges plus open bids fit the total budget", lambda r: overspend(r, "t", max, True)),
    ("B2 a day's charges fit that day's highest budget", lambda r: overspend(r, "d", min, False)),
    ("B2 a day's charges fit that day's highest budget", lambda r: overspend(r, "d", max, False)),
    ("M1 all days' charges fit the highest total budget", lambda r: overspend(r, "t", max, False)),
    ("M9 a win after a loss is flagged `after_loss`", loss_ignored),
    ("M9 a doubted loss frees nothing", doubted_loss_believed),
    ("B1 no bid is late", late_bid),
    ("B5 A7 every edit holds within 2 s", bid_after_pause),
    ("A1 spend has every acknowledged win", stale_spend),
    ("M4 410 only past the horizon", early_410),
    ("B4 nothing is held at the end", money_kept),
    ("L14 every replica reads the same", replica_differs),
    ("F2 a fenced write loosens nothing that was set since", fence_ignored),
    ("F4 200 is made, and 412 is not", refused_write_made),
]


def broken_rules(record: Record) -> set[str]:
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "record.jsonl").write_text("".join(json.dumps(entry) + "\n" for entry in record))
        checker = Path(__file__).with_name("record_check.py")
        subprocess.run([sys.executable, checker, folder], stdout=subprocess.DEVNULL)
        verdict = Path(folder, "verdict.json")
        return set(json.loads(verdict.read_text())["broken"]) if verdict.exists() else set()


def main() -> int:
    lines = Path(sys.argv[1], "record.jsonl").read_text().splitlines()
    before, caught = broken_rules([json.loads(line) for line in lines]), 0
    for rule, forge in FORGERIES:
        record = [json.loads(line) for line in lines]
        forge(record)
        noticed = rule in broken_rules(record) - before
        caught += noticed
        print("caught" if noticed else "MISSED", rule, flush=True)
    print(f"{caught} of {len(FORGERIES)} forgeries were caught")
    return int(caught < len(FORGERIES))


if __name__ == "__main__":
    sys.exit(main())
