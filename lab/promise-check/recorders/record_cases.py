"""The register of record_all_doctor.py's alterations, and what they share."""

import copy
from collections.abc import Callable
from typing import Any

from record_rules import Json, Log

Alteration = Callable[[Log], None]
CASES: list[tuple[str, Alteration]] = []


def case(expected: str) -> Callable[[Alteration], None]:
    """The alteration must break a rule whose name has this text."""
    return lambda alter: CASES.append((expected, alter))


def bids(log: Log, holds: Callable[[Json], Any] = lambda ask: True) -> list[Json]:
    return [ask for ask in log["ask"] if ask["bids"] and not ask["test"] and holds(ask)]


def add_bid(log: Log, like: Json, at: float, **fields: Any) -> None:
    ask = copy.deepcopy(like) | {"t0": at, "ts": at, "t1": at + 0.002} | fields
    ask["bids"] = [ask["bids"][0] | {"id": f"forged-{len(log['ask'])}"}]
    log["ask"].append(ask)


def change_line(log: Log, holds: Callable[[Json], Any], alter: Callable[[list[Json], int], Any]) -> None:
    """In every replica's win log."""
    once = {row["bid_id"] for row in log["end-wins"][0]["reply"] if "correction" in row["flags"]}
    acked = {n["bid"] for n in log["notice"] if n["status"] == 204 and not n.get("loss")} - once
    at = next(i for i, row in enumerate(log["end-wins"][0]["reply"]) if row["bid_id"] in acked and holds(row))
    for read in log["end-wins"]:
        alter(read["reply"], at)


def replies(log: Log, kind: str, holds: Callable[[Json], Any] = lambda read: True) -> list[Json]:
    return [read for read in log[kind] if read["reply"] and holds(read)]
