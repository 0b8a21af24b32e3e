#!/usr/bin/env python3
"""Alters a record of record_all_load.py in one way at a time, and shows that record_all_check.py notices each.

    record_all_doctor.py DIR [FIRST LAST]
"""

import os
import sys
from collections import Counter
from decimal import Decimal
from pathlib import Path

import record_all_check as check
import record_events_doctor  # noqa: F401
import record_fees_doctor  # noqa: F401
import record_lead_doctor  # noqa: F401
import record_live_doctor  # noqa: F401
from record_cases import CASES, add_bid, bids, case, change_line, replies


def good_ops(log, holds):
    done = {t["op"]: t for t in reversed(log["try"]) if t["status"] == 200}
    return [(op, done[op["op"]]) for op in log["op"] if op["op"] in done and holds(op)]


@case("B3 an acknowledged win is on record")
def a_win_is_lost(log):
    change_line(log, lambda row: True, lambda rows, at: rows.pop(at))


@case("B3 one line for a win")
def a_win_is_charged_twice(log):
    change_line(log, lambda row: True, lambda rows, at: rows.insert(at, dict(rows[at])))


@case("M11 M15 E53 R34")
def a_euro_win_costs_a_millionth_more(log):
    more = lambda row: row | {k: str(Decimal(row[k]) + Decimal("1e-6")) for k in ("cost", "charged")}
    holds = lambda row: row["exchange"] == "euro" and row["campaign"][0] == "a" and not row["flags"]
    change_line(log, holds, lambda rows, at: rows.__setitem__(at, more(rows[at])))


def sole_notices(log, holds):
    """The acknowledged notices of wins that had no other, for bids of several impressions."""
    screens = {bid["id"] for ask in bids(log) for bid in ask["bids"] if bid["qty"] > 1}
    counts = Counter(n["bid"] for n in log["notice"])
    its = (n for n in log["notice"] if n["bid"] in screens and counts[n["bid"]] == 1 and n["status"] == 204)
    return {n["bid"]: n for n in its if not n.get("loss") and holds(n)}


@case("M5 M15 never charged above the bid")
def a_price_above_the_bid_is_charged_for_fewer_impressions(log):
    its = sole_notices(log, lambda n: "." in n["price"])
    cpms = {bid["id"]: Decimal(bid["cpm"]) for ask in bids(log) for bid in ask["bids"]}

    def raise_price(rows, at):
        price = cpms[rows[at]["bid_id"]] * Decimal("1.5")
        its[rows[at]["bid_id"]].update(price=str(price), qty="1")
        rows[at].update(dict.fromkeys(("cost", "charged", "exchange_cost"), str(price / 1000)), flags=["above_bid"])
        rows[at]["fees"] = "0"

    change_line(log, lambda row: row["bid_id"] in its and row["exchange"] != "euro" and not row["flags"], raise_price)


@case("M11 M15 E53 R34")
def a_later_multiplier_is_not_joined(log):
    first, *_ = sole_notices(log, lambda n: "." in n["price"]).values()
    first["qty"] = "${AUCTION_MULTIPLIER}"
    log["notice"].append(first | {"price": "", "qty": "1"} | {k: first[k] + 1 for k in ("t0", "ts", "t1")})


@case("R14 M38")
def a_refused_win_is_charged(log):
    first, *_ = sole_notices(log, lambda n: "." in n["price"]).values()
    first["status"] = 410


@case("R13 W9")
def a_timely_long_win_is_written_off(log):
    holds = lambda row: row["exchange"] == "slow" and not row["flags"] and Decimal(row["cost"]) > 0
    change_line(log, holds, lambda rows, at: rows[at].update(written_off=rows[at]["cost"], charged="0", fees="0"))


@case("B1 no bid is late")
def a_bid_is_late(log):
    bids(log)[100]["t1"] += 0.4


@case("G8 G12")
def a_member_bids_after_its_order_was_paused(log):
    stops = lambda op: op["body"].get("status") in ("paused", "archived") or op["body"].get("end_time")
    op, call = good_ops(log, lambda op: op["c"] == "orders/x0" and stops(op))[-1]
    add_bid(log, bids(log, lambda ask: ask["c"][:2] == "gx")[0], call["t1"] + 2.1)


@case("a group's charges and open bids fit its total")
def an_advertiser_is_overspent(log):
    like = bids(log, lambda ask: ask["c"][:2] == "go" and ask["x"] == "default")[0]
    for _ in range(2000):
        add_bid(log, like, like["t0"])


@case("R36 U16")
def a_cap_is_passed(log):
    acked = {n["bid"]: n for n in reversed(log["notice"]) if n["status"] == 204 and n.get("price", "AUDIT") != "AUDIT"}
    erased = lambda ask: any(
        e["user"] == ask["user"] and (e["status"] != 200 or abs(e["t0"] - ask["t0"]) < 20) for e in log["erase"]
    )
    holds = lambda ask: ask["c"][:2] == "uo" and len(ask["bids"]) == 2 and not erased(ask)
    for ask in bids(log, holds):
        if all(bid["id"] in acked and acked[bid["id"]]["t1"] < ask["t0"] + 5 for bid in ask["bids"]):
            add_bid(log, ask, ask["t0"] + 7.5)


@case("U29 U33 only a member")
def a_stranger_gets_an_audience_s_bid(log):
    bids(log, lambda ask: ask["c"] == "ui0")[3]["user"] = "stranger"


@case("A7 P2")
def a_modifier_is_left_out(log):
    modified = {
        op["c"][10:]
        for op in log["op"]
        if "bid_modifiers" in op["body"] and "bid_strategy" not in op["body"] and op["method"] == "PUT"
    }
    bids(log, lambda ask: ask["c"] in modified and ask["country"] == "USA")[5]["country"] = "CAN"


@case("A1 G2 an answer is no older")
def an_order_is_read_stale(log):
    its = replies(log, "get", lambda read: read["c"] == "orders/r0")
    its[-2]["reply"] = its[0]["reply"]


@case("E46 rates: an answer is no older")
def the_rates_are_read_stale(log):
    its = replies(log, "get", lambda read: read["c"] == "rates")
    its[-2]["reply"] = its[0]["reply"]


@case("A37 A38")
def a_fence_is_ignored(log):
    for op, _ in good_ops(log, lambda op: op["c"] == "advertisers/raced" and op["read"]):
        op["read"] |= {"version": 1, "t1": 0}


@case("A10 G2 no request is applied twice")
def a_keyed_edit_is_made_twice(log):
    for read in log["end-changes"]:
        its = [line for line in read["reply"] if line["campaign"] == "orders/t0" and line["field"] == "total_budget"]
        version = max(line["version"] for line in read["reply"] if line["campaign"] == "orders/t0") + 1
        read["reply"].append(its[1] | {"version": version, "previous": its[-1]["value"]})


@case("A1 spend has every acknowledged win")
def spend_is_read_stale(log):
    its = replies(log, "spend", lambda read: read["c"][0] == "a")
    last = its[-1]
    last["reply"] = next(r["reply"] for r in its if (r["c"], r["reply"]["day"]) == (last["c"], last["reply"]["day"]))


@case("G19 A1 a group's day")
def an_order_s_spend_lacks_a_win(log):
    replies(log, "group-spend", lambda read: read["c"] == "orders/d0")[-1]["reply"]["wins"] -= 1


@case("B6 B11 W9 open bids are still held")
def money_is_freed_early(log):
    for read in replies(log, "spend", lambda read: read["c"][0] == "a"):
        read["reply"] |= {"held": "0", "held_long": "0"}


@case("M34 M60")
def a_month_is_a_nano_dollar_off(log):
    for read in replies(log, "end-report", lambda read: read["c"] == "group_by=order,month"):
        read["reply"][0]["charged"] = str(Decimal(read["reply"][0]["charged"]) + Decimal("1e-9"))


@case("B4 nothing is held")
def money_never_returns(log):
    for read in log["end-spends"]:
        read["reply"][0]["held"] = "0.002"


@case("M37 cursors give each line once")
def a_cursor_skips_a_line(log):
    next(call for call in log["tail"] if len(call["rows"]) > 50)["rows"].pop(0)


def main():
    log, missed = check.read_log(Path(sys.argv[1])), 0
    first, last = map(int, sys.argv[2:4] or (0, len(CASES)))

    def broken_after(alter):
        """In a child, as the checker marks the record that it reads."""
        reader, writer = os.pipe()
        if not (child := os.fork()):
            try:
                alter(log)
                check.judge(log)
            finally:
                os.write(writer, repr({name: len(cases) for name, cases in check.broken.items()}).encode())
                os._exit(0)
        os.close(writer)
        os.waitpid(child, 0)
        return eval(os.read(reader, 1 << 16))

    before = broken_after(lambda _: None)
    for expected, alter in CASES[first:last]:
        caught = any(expected in name and count > before.get(name, 0) for name, count in broken_after(alter).items())
        missed += not caught
        print("caught" if caught else "MISSED", alter.__name__.replace("_", " "), flush=True)
    print(f"{len(CASES[first:last]) - missed} of {len(CASES[first:last])} doctored records were caught")
    return bool(missed)


if __name__ == "__main__":
    sys.exit(main())
