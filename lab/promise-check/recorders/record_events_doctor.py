"""Alterations that record_events_check.py must notice."""

from collections import Counter
from collections.abc import Callable
from typing import Any

from record_cases import bids, case, replies
from record_rules import Json, Log, nanos


def ads(log: Log) -> list[Json]:
    return [bid["ad"] for ask in bids(log) for bid in ask["bids"] if "ad" in bid]


def call_of(log: Log, kind: str, how: str) -> Json:
    return next(call for call in log[kind] if call["how"] == how and call["status"] not in (0, 503))


def change_events(log: Log, alter: Callable[[list[Json]], list[Json]]) -> None:
    for read in log["end-events"]:
        read["reply"] = alter(read["reply"])


def saved(log: Log) -> tuple[Json, Json]:
    """A conversion's line and the acknowledged call that made it, of a bid with few."""
    rows, calls = log["end-events"][0]["reply"], {nanos(c["value"]): c for c in log["conversion"] if c["status"] == 204}
    counts = Counter(row["bid_id"] for row in rows)
    row = next(row for row in rows if nanos(row["value"]) in calls and counts[row["bid_id"]] < 5)
    return row, calls[nanos(row["value"])]


def change_saved(log: Log, **fields: Any) -> None:
    chosen, _ = saved(log)
    change_events(log, lambda rows: [row | fields if row == chosen else row for row in rows])


def count_another(log: Log, row: Json, call: Json, ref: str) -> None:
    log["conversion"].append(call | {"ref": ref, "value": "777"})
    change_events(log, lambda rows: rows + [row | {"value": "777"}])


@case("EV macros have")
def an_ad_has_another_s_bid_id(log: Log) -> None:
    ads(log)[5]["bid"] = ads(log)[6]["bid"]


@case("EV one ad has one cache buster")
def an_ad_has_two_cache_busters(log: Log) -> None:
    ads(log)[5]["again"] = ads(log)[6]["again"]


@case("EV a click id is one bid's")
def two_bids_share_a_click_id(log: Log) -> None:
    ads(log)[5]["id"] = ads(log)[6]["id"]


@case("EV a changed click address")
def a_changed_click_is_redirected(log: Log) -> None:
    call_of(log, "click", "changed")["status"] = 302


@case("EV a click leads")
def a_click_leaves_the_advertiser_s_domain(log: Log) -> None:
    call_of(log, "click", "outside")["to"] = "https://acme.example.other.example/"


@case("EV a redirect never waits")
def redirects_wait(log: Log) -> None:
    for call in log["click"]:
        call["t1"] += 2


@case("EV without a fault a click")
def no_click_is_counted(log: Log) -> None:
    change_events(log, lambda rows: [row for row in rows if row["event"] != "click"])


@case("EV a bid counts one click")
def a_click_counts_twice(log: Log) -> None:
    change_events(log, lambda rows: rows + [next(dict(row) for row in rows if row["event"] == "click")])


@case("EV a conversion gets only")
def a_negative_value_is_taken(log: Log) -> None:
    call_of(log, "conversion", "negative")["status"] = 204


@case("EV a counted conversion was really sent")
def a_head_request_counts(log: Log) -> None:
    saved(log)[1]["how"] = "head"


@case("EV a bid counts one conversion for each ref")
def a_ref_counts_twice(log: Log) -> None:
    row, call = saved(log)
    count_another(log, row, call, call["ref"])


@case("EV a ref keeps its first value")
def a_later_value_replaces_the_first(log: Log) -> None:
    _, call = saved(log)
    log["conversion"].append(call | {"value": "777", "t0": call["t1"] + 1, "t1": call["t1"] + 2})
    change_saved(log, value="777")


@case("EV a bid counts ten")
def an_eleventh_counts(log: Log) -> None:
    rows = [row for row in log["end-events"][0]["reply"] if row["event"] == "conversion"]
    ((full, _),) = Counter(row["bid_id"] for row in rows).most_common(1)
    call = next(call for call in log["conversion"] if call["bid"] == full)
    count_another(log, next(row for row in rows if row["bid_id"] == full), call | {"how": "get"}, "eleventh")


@case("EV an acknowledged conversion is on record")
def a_conversion_is_lost(log: Log) -> None:
    lost, _ = saved(log)
    change_events(log, lambda rows: [row for row in rows if row != lost])


@case("EV an event names its bid")
def a_conversion_goes_to_another_campaign(log: Log) -> None:
    change_saved(log, campaign="other")


@case("EV an event's time")
def a_conversion_is_dated_wrongly(log: Log) -> None:
    change_saved(log, time="2020-01-01T00:00:00Z")


@case("EV an event has the day")
def a_conversion_is_on_another_day(log: Log) -> None:
    change_saved(log, day="2020-01-01")


@case("EV an events cursor is never refused")
def an_events_cursor_is_refused(log: Log) -> None:
    log["event-tail"][3]["status"] = 410


@case("EV cursors give each event once")
def a_cursor_repeats_an_event(log: Log) -> None:
    rows = next(call["rows"] for call in log["event-tail"] if call["rows"])
    rows.append(rows[0])


@case("EV a download has every")
def a_download_is_stale(log: Log) -> None:
    late = [call for call in log["event-tail"] if call["whole"] and len(call["rows"]) > 20][2]
    log["event-tail"].insert(log["event-tail"].index(late), late | {"rows": []})


@case("EV cursors reach the last")
def a_cursor_stops_short(log: Log) -> None:
    [call for call in log["event-tail"] if call["rows"]][-1]["rows"].pop()


@case("EV spend has every")
def spend_lacks_its_conversions(log: Log) -> None:
    line = replies(log, "spend", lambda read: read["reply"]["conversions"] > 20)[-1]["reply"]
    line.update(clicks=0, conversions=0, conversion_value="0")


@case("EV every grouping")
def a_grouping_has_a_click_too_many(log: Log) -> None:
    for read in replies(log, "end-report", lambda read: read["c"] == "group_by=exchange"):
        read["reply"][0]["clicks"] += 1


@case("EV reports by creative and hour")
def an_hour_lacks_its_fees(log: Log) -> None:
    for read in replies(log, "end-details", lambda read: read["c"] == "hour"):
        read["reply"][0]["fees"] = "0"
