"""Judges `ledger lead` by docs/ledger.md, for record_all_check.py."""

from record_rules import Log, brief, figures, rule, worst


def check_leaders(log: Log) -> None:
    calls = log["lead"]
    for call in calls:
        has_no_member = call["status"] == 400 and log["listed"]
        rule("LEAD a call gets only 200 or 503", call["status"] in (0, 200, 503) or has_no_member, brief(call))
    last = max((at for at, call in enumerate(calls) if call["status"] == 200), default=None)
    allowed = [None] * (last is None) + [call["region"] for call in calls[last:] if call["status"] != 400]
    figures["moves of the leaders"] = sum(call["status"] == 200 for call in calls)
    for read in (read for read in log["preference"] if read["reply"]):
        shown = read["reply"].get("leader_region")
        rule("LEAD every node has the last preference", shown in allowed, (read["node"], shown, allowed))
    (move,) = log["last-lead"]
    worst("last move of the leaders, in seconds", move["t1"] - move["t0"])
    for view in (read["reply"] for read in log["moved"] if read["reply"]):
        regions = {view["regions"].get(shard["leader"]) for shard in view["shards"]}
        rule("LEAD the command moves every leader", not move["exit"] and regions == {move["region"]}, (move, regions))
