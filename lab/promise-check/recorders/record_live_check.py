"""Judges cookie sync, live audiences and their erasures by docs/users.md and privacy.md, for record_all_check.py."""

import re
from collections import Counter, defaultdict
from typing import Any, NamedTuple

from record_live_load import TTLS
from record_rules import INF, Json, Log, figures, rule

ADDITION_HOLDS_S, ERASURE_HOLDS_S, SEAL_S, PIXEL_WAITS_S, CLOCKS_S = 5, 2, 2, 2.5, 1


class Addition(NamedTuple):
    """It took effect between `t0` and `t1`, if at all. Only one that is `saved` must have."""

    t0: float
    t1: float
    saved: bool
    by: str


class Membership:
    """Whether a user must be, or may be, in an audience while a request is answered."""

    def __init__(self, log: Log, faults: Any) -> None:
        self.additions, self.erasures, self.ttls, tries = (defaultdict(list) for _ in range(4))
        for call in log["add"]:
            rule("LA an addition gets only 200 or 503", call["status"] in (0, 200, 503), call)
            tries[call["op"]].append(call)
        for its in tries.values():
            done = min((call["t1"] for call in its if call["status"] == 200), default=INF)
            for user in its[0]["users"]:
                self.additions[its[0]["c"], user].append(Addition(its[0]["t0"], done, done < INF, "post"))
        for call in log["visit"]:
            if call["c"] and call["how"] == "allowed":
                done = call["t1"] + PIXEL_WAITS_S
                is_calm = call["status"] == 204 and not faults.during(call["t0"] - 8, done + 2)
                self.additions[call["c"], call["user"]].append(
                    Addition(call["t0"], done if is_calm else INF, is_calm, "pixel")
                )
        for call in log["erase"]:
            self.erasures[call["user"]].append((call["t0"], call["t1"] if call["status"] == 200 else INF))
        for name in TTLS:
            its = [call for call in log["ttl"] if call["c"] == name]
            self.ttls[name] = list(zip(its, its[1:] + [{"t0": INF, "t1": INF}]))

    def must(self, name: str, ask: Json) -> set[str]:
        """The kinds of addition that say so."""
        t0, t1 = ask["t0"], ask["t1"]
        return {
            added.by
            for added in self.additions[name, ask["user"]]
            if added.saved
            and added.t1 + ADDITION_HOLDS_S < t0
            and not any(sent < t1 and done > added.t0 for sent, done in self.erasures[ask["user"]])
            and all(
                added.t0 + put["ttl"] - CLOCKS_S > min(t1, following["t1"] + ADDITION_HOLDS_S)
                for put, following in self.ttls[name]
                if put["t0"] < t1
            )
        }

    def excuses(self, name: str, ask: Json) -> tuple[list[Addition], list[Addition], list[Addition]]:
        """The additions that were sent in time, those that no erasure then ended, and those that still last."""
        t0 = ask["t0"]
        sent = [added for added in self.additions[name, ask["user"]] if added.t0 < ask["t1"]]
        erased = max((e0 for e0, e1 in self.erasures[ask["user"]] if e1 + ERASURE_HOLDS_S < t0), default=0)
        kept = [added for added in sent if added.t1 > erased]
        has_expired = lambda added: any(
            put["t1"] + ADDITION_HOLDS_S < t0 and added.t1 + put["ttl"] + CLOCKS_S < min(t0 - SEAL_S, following["t0"])
            for put, following in self.ttls[name]
        )
        return sent, kept, [added for added in kept if not has_expired(added)]


def check_visits(log: Log) -> None:
    for call in (call for call in log["visit"] if call["status"]):
        figures["syncs and pixels"] += 1
        if call["how"] != "allowed":
            answer = call["status"], call["given"], call["to"]
            status = 204 if call["how"] == "forbidden" else 403
            rule(
                "LA a forbidden or changed call sets no cookie and leads nowhere", answer == (status, None, None), call
            )
            continue
        wanted = (204, None) if call["c"] else (302, f"https://match.example/set?uid={call['user']}&gdpr=0")
        rule("LA a pixel gets 204, and a sync leads to `sync_url`", (call["status"], call["to"]) == wanted, call)
        parts = set((call["given"] or "").split("; "))
        is_whole = {f"tamberlane_id={call['user']}", "Secure", "SameSite=None", f"Max-Age={390 * 86400}"} <= parts
        rule(
            "LA a browser keeps its id, or gets a lasting one", is_whole or (call["cookie"] and not call["given"]), call
        )
    for user, count in Counter(call["user"] for call in log["visit"] if call["user"] and not call["cookie"]).items():
        rule("LA a new id is one browser's", count == 1 and re.fullmatch("[0-9a-f]{16,}", user), user)


def check_counts(log: Log, members: Membership) -> None:
    """An addition that an erasure overtakes is not counted, and a pixel's may reach the ledger twice."""
    for read in (read for read in log["live"] if read["reply"]):
        its = [(user, added) for (name, user), some in members.additions.items() if name == read["c"] for added in some]
        least = sum(
            added.by == "post"
            and added.t1 < read["t0"]
            and not any(sent < added.t1 and done > added.t0 for sent, done in members.erasures[user])
            for user, added in its
        )
        most, shown = sum(added.t0 < read["t1"] for _, added in its), read["reply"]["additions"]
        rule("LA `additions` has every acknowledged one", least <= shown, (least, read))
        if all(added.by == "post" for _, added in its):
            rule("LA a keyed addition is made once", shown <= most, (most, read))


def check_live(log: Log, asks: list[Json], faults: Any) -> None:
    members, misses = Membership(log, faults), Counter()
    check_visits(log)
    check_counts(log, members)
    for ask in (ask for ask in asks if ask["c"][0] == "v" and ask["status"]):
        name, blocks, user = list(TTLS)[int(ask["c"][2])], ask["c"][1] == "b", ask["user"]
        must, (sent, kept, may) = members.must(name, ask), members.excuses(name, ask)
        why = lambda: (
            [ask[k] for k in ("c", "node", "user", "t0")],
            members.additions[name, user],
            members.erasures[user],
            faults.story(ask["t0"] - 15, ask["t1"]),
        )
        if ask["opted_out"] or not user:
            rule("LA no audience is used without a usable id", not ask["bids"], why)
            continue
        if blocks and "post" in must:
            rule("LA a blocked member gets no bid 5 s after the addition", not ask["bids"], why)
        elif blocks and must:
            rule("LA without a fault a pixel's addition holds?", not ask["bids"], why)
        elif not blocks and not sent:
            rule("LA a user who was never added gets no targeted bid", not ask["bids"], why)
        elif not blocks and not kept:
            rule("LA an erasure ends earlier additions within 2 s, for good", not ask["bids"], why)
        elif not blocks and not may:
            rule("LA a member expires, and no longer `member_ttl` brings it back", not ask["bids"], why)
        figures["bids by a live audience"] += bool(ask["bids"])
        if (not may if blocks else must) and not ask["stopped"] and not faults.during(ask["t0"] - 8, ask["t1"]):
            key = ask["c"], ask["node"], user
            misses[key] = 0 if ask["bids"] else misses[key] + 1
            rule("LA without a fault an audience allows the bids that it should?", misses[key] < 4, why)
