"""Alterations that record_live_check.py must notice."""

from record_cases import add_bid, bids, case, replies
from record_rules import Json, Log

USER = "forged"


def visits(log: Log, how: str) -> list[Json]:
    return [call for call in log["visit"] if call["how"] == how and call["status"] and not call["cookie"]]


def add(log: Log, name: str, at: float) -> None:
    log["add"].append({"op": 0, "c": name, "users": [USER], "status": 200, "t0": at, "t1": at + 0.5})


def bid(log: Log, campaign: str, after: float) -> float:
    """Gives the user a bid, and returns the time that is `after` seconds before it."""
    like = bids(log, lambda ask: ask["c"] == campaign)[-1]
    add_bid(log, like, like["t0"], user=USER)
    return like["t0"] - after


@case("LA an addition gets only")
def an_addition_is_refused(log: Log) -> None:
    log["add"][0]["status"] = 409


@case("LA a forbidden or changed call")
def a_cookie_is_set_without_consent(log: Log) -> None:
    visits(log, "forbidden")[0]["given"] = "tamberlane_id=1"


@case("LA a pixel gets 204")
def a_sync_leads_elsewhere(log: Log) -> None:
    next(call for call in visits(log, "allowed") if call["to"])["to"] = "https://other.example"


@case("LA a browser keeps its id")
def a_known_browser_gets_a_new_id(log: Log) -> None:
    visits(log, "allowed")[0].update(cookie=USER, user=USER)


@case("LA a new id is one browser's")
def two_browsers_get_one_id(log: Log) -> None:
    log["visit"].append(visits(log, "allowed")[0])


@case("LA `additions` has every")
def an_audience_is_read_stale(log: Log) -> None:
    replies(log, "live")[-1]["reply"]["additions"] = 0


@case("LA a keyed addition is made once")
def every_repeat_is_counted(log: Log) -> None:
    read = replies(log, "live", lambda read: read["c"] == "moving")[-1]
    read["reply"]["additions"] = sum(len(call["users"]) for call in log["add"] if call["c"] == "moving")


@case("LA no audience is used")
def an_opt_out_is_ignored(log: Log) -> None:
    bids(log, lambda ask: ask["c"] == "vi1")[0]["opted_out"] = True


@case("LA a blocked member")
def a_blocked_member_gets_a_bid(log: Log) -> None:
    add(log, "lasting", bid(log, "vb1", 5.6))


@case("LA without a fault a pixel's")
def no_pixel_blocks(log: Log) -> None:
    bid(log, "vb1", 0)
    log["visit"] += [call | {"user": USER} for call in log["visit"] if call["c"] == "lasting"]


@case("LA a user who was never added")
def a_stranger_is_targeted(log: Log) -> None:
    bid(log, "vi1", 0)


@case("LA an erasure ends")
def an_erased_user_is_targeted(log: Log) -> None:
    at = bid(log, "vi1", 5)
    add(log, "lasting", at - 1)
    log["erase"].append({"user": USER, "status": 200, "t0": at, "t1": at + 2.5})


@case("LA a member expires")
def an_expired_member_is_targeted(log: Log) -> None:
    add(log, "brief", bid(log, "vi0", 24))


@case("LA without a fault an audience allows")
def no_member_is_targeted(log: Log) -> None:
    for ask in bids(log, lambda ask: ask["c"] == "vi1" and ask["probe"]):
        ask["bids"] = []
        log["ask"] += [ask] * 3
