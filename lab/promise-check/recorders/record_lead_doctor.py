"""Alterations that record_lead_check.py must notice."""

from record_cases import case, replies
from record_rules import Log


@case("LEAD a call gets only")
def a_move_is_refused(log: Log) -> None:
    log["lead"][0]["status"] = 409


@case("LEAD every node has")
def a_node_has_another_preference(log: Log) -> None:
    replies(log, "preference")[0]["reply"]["leader_region"] = "elsewhere"


@case("LEAD the command moves")
def a_leader_stays_behind(log: Log) -> None:
    view = replies(log, "moved")[0]["reply"]
    others = [node for node, region in view["regions"].items() if region != log["last-lead"][0]["region"]]
    view["shards"][-1]["leader"] = others[0]
