"""Judges fees by docs/fees.md, for record_all_check.py. Amounts are in billionths."""

import math
import re
from decimal import Decimal
from typing import Any, NamedTuple

from record_prices import Reading
from record_rules import Json, Log, figures, rule

FEES = ("fee_percent", "fee_cpm")


class Fee(NamedTuple):
    percent: int
    cpm: int

    @staticmethod
    def of(state: Json) -> "Fee":
        return Fee(*(state.get(field, 0) for field in FEES))

    def on(self, media: int, impressions: Decimal) -> int:
        return math.floor(Decimal(media * self.percent) / 10**11 + self.cpm * impressions / 1000)


def with_fees(media: int, bid: Json) -> int:
    """The least that the bid can have reserved."""
    return media + min(fee.on(media, Decimal(str(bid["qty"]))) for fee in bid["fees"])


def media_only(lines: list[Json]) -> list[Json]:
    return [line | {"n": [line["n"][0], line["n"][1] - line["n"][3], line["n"][2]]} for line in lines]


def fitting_fees(bid: Json, reading: Reading) -> set[Fee]:
    """Those of the bid's possible terms that give the fees in its lines."""
    paid, offered = sum(line["n"][3] for line in bid["lines"]), reading.terms.qty
    numbers = [min(step.win.number or offered, offered) for step in reading.steps]
    billed = numbers if reading.uncovered > 0 else numbers[-1:]
    return {fee for fee in bid["fees"] if any(fee.on(reading.charged, number) == paid for number in billed)}


def check_win_fees(bid: Json, reading: Reading, story: Any) -> None:
    """Also narrows the bid's `fees` to the terms that fit."""
    lines = bid["lines"]
    paid = sum(line["n"][3] for line in lines)
    why = lambda: (bid["fees"], story())
    # Only the fees of a price of zero may find no money without leaving a write-off to show it.
    may_be_unpaid = reading.uncovered > 0 or "late" in lines[0]["flags"] or "after_final_day" in lines[0]["flags"]
    if not reading.charged and not paid and may_be_unpaid:
        return
    if not reading.charged and reading.steps[0].cost:
        if not rule("FEE a write-off earns no fees", not reading.uncovered or len(lines) > 1, why):
            return
    fit = fitting_fees(bid, reading)
    rule("FEE a win pays the fees that its bid was made under, rounded down once", fit, why)
    figures["wins with fees"] += paid > 0
    figures["wins whose fees were being changed"] += len(bid["fees"]) > 1
    bid["fees"] = fit or bid["fees"]


def check_agency(log: Log) -> None:
    for line in log["end-changes"][-1]["reply"]:
        if line["field"] in FEES:
            rule("FEE a limited token's write keeps the fees", line["actor"] != "agency", line)
    for read in log["agency"]:
        if read["status"] == 200:
            shown = re.findall(r'"(fee_percent|fee_cpm|fees|cost|exchange_cost)"', read["text"])
            rule("FEE a limited token sees no fees or costs", not shown, (read["path"], shown[:1]))
