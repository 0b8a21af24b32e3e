"""Judges macros, clicks and conversions by docs/conversions.md, for record_all_check.py."""

import re
from bisect import bisect_right
from collections import Counter, defaultdict
from datetime import datetime
from typing import Any
from zoneinfo import ZoneInfo

from record_check import Steps
from record_events_load import DESTINATIONS
from record_rules import INF, Json, Log, brief, figures, nanos, rule, worst

COUNTED = {"click": ("plain", "inside", "outside"), "conversion": ("get", "post", "form")}
REFUSED = {"changed": 403, "negative": 400}


def check_macros(bids: dict[str, Json]) -> None:
    served = [bid for bid in bids.values() if "ad" in bid]
    for bid in served:
        ad, ask = bid["ad"], bid["ask"]
        wanted = bid["id"], f"{ask['c']}.example", str(ask["regs"].get("gdpr", "")), ask["regs"].get("us_privacy", "")
        rule("EV macros have their own bid's values", (ad["bid"], ad["site"], ad["gdpr"], ad["usp"]) == wanted, ad)
        rule(
            "EV one ad has one cache buster", re.fullmatch(r"\d{10}", ad["buster"]) and ad["buster"] == ad["again"], ad
        )
    for click_id, count in Counter(bid["ad"]["id"] for bid in served).items():
        rule(
            "EV a click id is one bid's, and has at most 100 characters", count == 1 and len(click_id) <= 100, click_id
        )


def counts(call: Json, bid: Json) -> bool:
    return call["how"] in COUNTED[call["k"]] and not bid["ask"]["test"]


def check_clicks(bid: Json, calls: list[Json], lines: list[Json], faults: Any) -> None:
    ad = bid["ad"]
    why = lambda: (
        list(map(brief, calls)),
        lines,
        faults.story(calls[0]["t0"] - 8, calls[-1]["t1"] + 3) if calls else [],
    )
    for call in (call for call in calls if call["status"]):
        if call["how"] == "changed":
            rule("EV a changed click address is refused", call["status"] == 403 and not call["to"], why)
            continue
        page = f"https://acme.example/{ad['page']}?click={ad['id']}&bid={bid['id']}"
        page = DESTINATIONS["inside"] if call["how"] == "inside" else page
        rule(
            "EV a click leads to the page that its ad was served with", (call["status"], call["to"]) == (302, page), why
        )
        if not faults.during(call["t0"] - 3, call["t1"], call["node"]):
            rule("EV a redirect never waits?", call["t1"] - call["t0"] < 1, why)
        if counts(call, bid) and not faults.during(call["t0"] - 8, call["t1"] + 3):
            rule("EV without a fault a click is counted?", lines, why)
    sent = min((call["t0"] for call in calls if counts(call, bid)), default=INF)
    rule("EV a bid counts one click, and only if it had a real one", len(lines) <= (sent < INF), why)
    for line in lines:
        line["sent"], line["known"] = min(sent, line["at"]), INF
    figures["clicks counted"] += len(lines)
    figures["clicks dropped"] += sent < INF and not lines


def check_conversions(bid: Json, calls: list[Json], lines: list[Json], faults: Any) -> None:
    why = lambda: (
        [(c["ref"], c["value"], c["how"], c["node"], round(c["t0"], 2), round(c["t1"], 2), c["status"]) for c in calls],
        [line["value"] for line in lines],
        faults.story(calls[0]["t0"] - 3, calls[-1]["t1"]) if calls else [],
    )
    for call in calls:
        figures[f"conversion answers {call['status']}"] += 1
        allowed = (0, REFUSED[call["how"]]) if call["how"] in REFUSED else (0, 204, 409, 503)
        # A bidder that has just started may lack a key, so it refuses no id for good.
        allowed += (503,) * bool(call["how"] == "changed" and faults.during(call["t0"], call["t1"], call["node"]))
        rule("EV a conversion gets only its documented status", call["status"] in allowed, why)
    real = [call for call in calls if counts(call, bid)]
    by_value, makers = {nanos(call["value"]): call for call in real}, {}
    for line in lines:
        maker = by_value.get(nanos(line["value"]))
        line["sent"], line["known"] = maker["t0"] if maker else line["at"], INF
        if rule("EV a counted conversion was really sent", maker, why):
            rule("EV a bid counts one conversion for each ref", maker["ref"] not in makers, why)
            makers[maker["ref"]] = maker
            line["known"] = min((c["t1"] for c in real if c["ref"] == maker["ref"] and c["status"] == 204), default=INF)
            rule("EV a ref keeps its first value", maker["t0"] < line["known"], why)
    rule("EV a bid counts ten conversions at most", len(lines) <= 10, why)
    for call in calls:
        if call["status"] == 204 and counts(call, bid):
            rule("EV an acknowledged conversion is on record", call["ref"] in makers, why)
        if call["status"] == 409:
            was_full = len(makers) >= 10 and all(maker["t0"] < call["t1"] for maker in makers.values())
            rule("EV only an eleventh gets 409", was_full and call["ref"] not in makers, why)
    figures["conversions counted"] += len(lines)
    figures["bids with ten conversions"] += len(lines) == 10


def check_tail(log: Log, rows: list[Json]) -> None:
    left = defaultdict(list)
    for row in reversed(rows):
        left[row["campaign"]].append(row)
    for call in log["event-tail"]:
        where = call["node"], call["t0"], call["status"]
        rule("EV an events cursor is never refused", call["status"] in (0, 200, 503), where)
        for line in call["rows"]:
            row = left[line[0]].pop() if left[line[0]] else {}
            if rule(
                "EV cursors give each event once", line[1:] == [row.get(k) for k in ("event", "bid_id", "value")], where
            ):
                row["known"] = min(row["known"], call["t1"])
        if call["whole"]:
            missed = [row for its in left.values() for row in its if row["known"] < call["t0"]]
            rule("EV a download has every acknowledged conversion", not missed, (where, missed[:1]))
    rule("EV cursors reach the last event", not any(left.values()))


def figures_of(line: Json) -> tuple[int, ...]:
    return line["clicks"], line["conversions"], nanos(line["conversion_value"])


def share(row: Json) -> tuple[int, ...]:
    return int(row["event"] == "click"), int(row["event"] == "conversion"), nanos(row["value"])


def added(parts: Any, width: int = 3) -> tuple[int, ...]:
    return tuple(map(sum, zip((0,) * width, *parts)))


def check_spend(log: Log, rows: list[Json], reads: list[tuple[Json, Json]]) -> None:
    """A campaign's line shows a start of its events, and any report lies between what was known and what was sent."""
    days = defaultdict(lambda: ([(0, 0, 0)], [], []))
    for row in rows:
        sums, sent, known = days[row["campaign"], row["day"]]
        sums.append(added([sums[-1], share(row)]))
        sent.append(max(sent[-1:] + [row["sent"]]))
        known.append((row["known"], len(sent)))
    known_by = defaultdict(lambda: Steps([]), {key: Steps(day[2]) for key, day in days.items()})
    for read, line in reads:
        key = line["campaign"], line["day"]
        sums, sent, _ = days[key]
        least = len(sent) if line["final"] or read["k"] == "end-spends" else known_by[key].before(read["t0"])
        holds = figures_of(line) in sums[least : bisect_right(sent, read["t1"]) + 1]
        rule("EV spend has every acknowledged event, and none from the future", holds, (read["node"], read["t0"], line))
    for read in log["report"] + log["details"] + log["end-report"] + log["end-spends"]:
        if read["reply"] is not None:
            is_last = read["k"].startswith("end-")
            least = added(share(row) for row in rows if is_last or row["known"] < read["t0"])
            most = added(share(row) for row in rows if row["sent"] < read["t1"])
            shown = added(map(figures_of, read["reply"]))
            holds = all(a <= b <= c for a, b, c in zip(least, shown, most))
            rule(
                "EV every grouping has every acknowledged event", holds, (read["path"], read["t0"], least, shown, most)
            )


def check_details(log: Log, wins: list[Json], rows: list[Json], objects: Any) -> None:
    def key(line: Json, by: list[str], time: str) -> tuple[str, ...]:
        line = {"advertiser": objects.states["campaigns/" + line["campaign"]][1]["advertiser"], "hour": time} | line
        return tuple(line[field][:13] if field == "hour" else line[field] for field in by)

    for read in log["end-details"]:
        by, want, got = read["c"].split(","), defaultdict(list), defaultdict(list)
        by += ["campaign"] * ("creative" in by)
        for win in wins:
            want[key(win, by, win["bid_time"])].append(("correction" not in win["flags"], *win["n"][1:], 0, 0, 0))
        for row in rows:
            want[key(row, by, row["time"])].append((0, 0, 0, 0, *share(row)))
        for line in read["reply"]:
            money = (nanos(line[field]) for field in ("charged", "written_off", "fees"))
            got[tuple(line[f][:13] if f == "hour" else line[f] for f in by)].append(
                (line["wins"], *money, *figures_of(line))
            )
        for each in {*want, *got}:
            sums = added(want[each], 7), added(got[each], 7)
            rule("EV reports by creative and hour sum the wins and events", sums[0] == sums[1], (by, each, sums))


def check_events(
    log: Log, bids: dict[str, Json], wins: list[Json], reads: list[Any], objects: Any, faults: Any
) -> None:
    (setup,), calls, lines, rows = log["setup"], defaultdict(list), defaultdict(list), []
    zone = ZoneInfo(setup["zone"])
    for call in sorted(log["click"] + log["conversion"], key=lambda call: call["t0"]):
        calls[call["k"], call["bid"]].append(call)
    for row in log["end-events"][-1]["reply"]:
        bid = bids.get(row["bid_id"])
        named = row["campaign"], row["exchange"], row["creative"]
        if rule("EV an event names its bid", bid and "ad" in bid and named == (bid["cid"], bid["ask"]["x"], "c1"), row):
            row["at"] = datetime.fromisoformat(row["time"]).timestamp() - setup["wall"]
            lines[row["event"], row["bid_id"]].append(row)
            rows.append(row)
    check_macros(bids)
    for key in {*calls, *lines}:
        (check_clicks if key[0] == "click" else check_conversions)(bids[key[1]], calls[key], lines[key], faults)
    check_tail(log, rows)
    for row in rows:
        ends = row["sent"] - 3, min(row["known"], log["end"][0]["t"]) + 2
        why = lambda: (row, faults.story(row["sent"] - 10, row["sent"] + 5))
        worst("longest that an event was dated early", row["sent"] - row["at"])
        rule("EV an event's time is when it was counted?", ends[0] <= row["at"] <= ends[1], why)
        first, last = (datetime.fromtimestamp(setup["wall"] + t, zone).date().isoformat() for t in ends)
        rule("EV an event has the day of its arrival", first <= row["day"] <= last, why)
    check_spend(log, rows, reads)
    check_details(log, wins, rows, objects)
