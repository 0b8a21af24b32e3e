"""Alterations that record_fees_check.py must notice."""

from decimal import Decimal

from record_cases import case, change_line, replies
from record_rules import Json, Log


def with_more_fees(row: Json, more: Decimal) -> Json:
    return row | {field: str(Decimal(row[field]) + more) for field in ("charged", "fees")}


@case("FEE a win pays the fees")
def a_fee_is_rounded_up(log: Log) -> None:
    holds = lambda row: Decimal(row["fees"]) and not row["flags"]
    change_line(log, holds, lambda rows, at: rows[at].update(with_more_fees(rows[at], Decimal("1e-9"))))


@case("FEE a write-off earns no fees")
def a_write_off_earns_a_fee(log: Log) -> None:
    holds = lambda row: row["flags"] == ["late"] and Decimal(row["fees"])
    change_line(log, holds, lambda rows, at: rows[at].update(charged=rows[at]["fees"], written_off=rows[at]["cost"]))


@case("M35 spend is the sum")
def spend_lacks_its_fees(log: Log) -> None:
    replies(log, "spend", lambda read: Decimal(read["reply"]["fees"]))[-1]["reply"]["fees"] = "0"


@case("FEE a limited token's write")
def an_agency_changes_a_fee(log: Log) -> None:
    for read in log["end-changes"]:
        next(line for line in read["reply"] if line["field"] == "fee_cpm")["actor"] = "agency"


@case("FEE a limited token sees")
def an_agency_sees_a_cost(log: Log) -> None:
    next(read for read in log["agency"] if read["status"] == 200)["text"] += '"cost":"0.002"'
