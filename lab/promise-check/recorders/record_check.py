#!/usr/bin/env python3
"""Checks the record that record_load.py wrote against the promises that a client can observe.

    record_check.py DIR [--show N]

It prints, for each rule, how many cases were judged and how many broke it, and exits 1 if any did. Rules whose
name ends in `?` are about time limits or rest on a model of the links. They are leads, as a busy machine can trip them.
"""

import itertools
import json
import math
import sys
import time
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from datetime import datetime, timedelta
from decimal import Decimal
from pathlib import Path
from zoneinfo import ZoneInfo

from record_prices import Terms, best_reading, check_refusals, effect

INF = math.inf
judged, broken, figures = Counter(), defaultdict(list), {}


def rule(name, holds, why=""):
    judged[name] += 1
    if not holds:
        broken[name].append(why() if callable(why) else why)
    return holds


def nanos(text):
    return None if text is None else int(Decimal(text) * 10**9)


def worst(name, value):
    figures[name] = round(max(figures.get(name, -INF), value), 3)


class Steps:
    """The greatest value among those that were known before a time."""

    def __init__(self, pairs, least=0):
        pairs = sorted(pairs)
        self.times = [t for t, _ in pairs]
        self.values = list(itertools.accumulate((v for _, v in pairs), max, initial=least))

    def before(self, t):
        return self.values[bisect_left(self.times, t)]


class Faults:
    """When each node was down, and when a bidder surely had, or surely lacked, a way to a majority."""

    def __init__(self, log, nodes):
        self.nodes, self.downs, self.cuts, self.sick = nodes, defaultdict(list), [], log["sick"]
        for e in sorted(log["down"] + log["up"] + log["ready"] + log["ended"], key=lambda e: e["t"]):
            spans = self.downs[e["node"]]
            if e["k"] == "down":
                spans.append({"how": e["how"], "from": e["t"], "ended": INF, "up": INF, "ready": INF})
            elif e["k"] == "ready":
                for span in spans:
                    if span["up"] < e["t"]:
                        span["ready"] = min(span["ready"], e["t"])
            else:
                spans[-1][e["k"]] = e["t"]
                if spans[-1]["how"] == "freeze":
                    spans[-1]["ready"] = e["t"]
        for cut in log["cut"]:
            heal = next((h for h in log["heal"] if h["t1"] > cut["t1"]), {"t0": INF, "t1": INF})
            self.cuts.append((set(cut["a"]), set(cut["b"]), cut, heal))
        edges = {0.0} | {s[k] for spans in self.downs.values() for s in spans for k in ("from", "ended", "up", "ready")}
        edges |= {e[k] for _, _, cut, heal in self.cuts for e in (cut, heal) for k in ("t0", "t1")}
        edges |= {e[k] for e in self.sick for k in ("t0", "t1")}
        self.edges = sorted(edges - {INF})
        self.may = [self._connected(t + 1e-6, False) for t in self.edges]
        self.sure = [self._connected(t + 1e-6, True) for t in self.edges]

    def _connected(self, t, surely):
        def up(name):
            if surely:
                hangs = self.nodes[name]["role"] == "ledger" and self.is_sick(name, t, t, ["hang"])
                return not hangs and not any(s["from"] <= t < s["ready"] for s in self.downs[name])
            return not any(
                (s["ended"] if s["how"] == "term" else s["from"]) <= t < s["up"] - (s["how"] != "freeze") * 0.1
                for s in self.downs[name]
            )

        cuts = [
            (a, b)
            for a, b, cut, heal in self.cuts
            if (cut["t0"] <= t < heal["t1"] if surely else cut["t1"] <= t < heal["t0"])
        ]
        link = lambda x, y: not any((x in a and y in b) or (x in b and y in a) for a, b in cuts)
        live = lambda role: [n for n, v in self.nodes.items() if v["role"] == role and up(n)]
        groups = [
            g
            for g in itertools.combinations(live("ledger"), 3)
            if not surely or all(link(x, y) for x, y in itertools.combinations(g, 2))
        ]
        brokers = [b for b in live("broker") if any(all(link(b, x) for x in g) for g in groups)]
        return {n for n in live("bidder") if any(link(n, b) for b in brokers)} | ({"majority"} if groups else set())

    def _states(self, states, t0, t1):
        return states[max(0, bisect_right(self.edges, t0) - 1) : bisect_right(self.edges, t1)]

    def surely(self, name, t0, t1):
        return all(name in state for state in self._states(self.sure, t0, t1))

    def maybe(self, name, t0, t1):
        return any(name in state for state in self._states(self.may, t0, t1))

    def outage(self, t0, t1):
        spans = zip(self.edges, self.edges[1:] + [INF], self.sure)
        return sum(max(0, min(b, t1) - max(a, t0)) for a, b, state in spans if "majority" not in state)

    def arrival(self, call):
        """A frozen node gets a request only as it wakes."""
        t = call["ts"]
        for s in self.downs[call["node"]]:
            if s["how"] == "freeze" and s["from"] - 0.5 <= t <= s["up"]:
                t = s["up"]
        return t

    def frozen(self, name, t0, t1):
        return any(s["how"] == "freeze" and s["from"] < t0 and t1 < s["up"] for s in self.downs[name])

    def is_sick(self, name, t0, t1, kinds):
        return any(s["how"] in kinds and name in s["nodes"] and s["t0"] <= t1 and t0 < s["t1"] for s in self.sick)

    def hit(self, name, t0, t1, kinds):
        return any(s["how"] in kinds and s["from"] <= t1 and t0 <= s["ready"] for s in self.downs[name])


def flat(campaign):
    fields = {k: v for k, v in campaign.items() if k not in ("id", "version", "targeting", "warnings")}
    fields |= {"targeting." + k: v for k, v in campaign.get("targeting", {}).items()}
    return {k: nanos(v) if k in ("daily_budget", "total_budget", "bid_cpm") else v for k, v in fields.items()}


def applied(state, op):
    merged = flat(op["body"]) if op.get("method") == "PUT" else state | flat(op["body"])
    return {k: v for k, v in merged.items() if v is not None}


class Campaigns:
    """Rebuilds every version from the record of changes, traces it to a request, and checks linearizability."""

    def __init__(self, log, faults):
        self.states, self.makers, self.hold_by, self.known_by = {}, {}, {}, {}
        ops, changes = defaultdict(list), defaultdict(lambda: defaultdict(list))
        tries = defaultdict(list)
        for call in log["try"]:
            tries[call["op"]].append(call)
        for op in log["op"]:
            op["tries"] = tries[op["op"]]
            op["good"] = [c for c in op["tries"] if c["status"] in (200, 201) and c["reply"]]
            ops[op["c"]].append(op)
        self.lines = log["end-changes"][-1]["reply"]
        for line in self.lines:
            changes[line["campaign"]][line["version"]].append(line)
        gets = defaultdict(list)
        for read in log["get"]:
            rule("A1 a campaign is never missing", read["status"] != 404, read)
            if read["reply"]:
                gets[read["c"]].append(read)
        last = {c["id"]: c for c in log["end-campaigns"][-1]["reply"]}
        for name, its_ops in ops.items():
            self._trace(name, its_ops, changes[name])
            rule("A1 the last version is the export", flat(last[name]) == self.states[name][-1], name)
            self._order(name, its_ops, gets[name], faults)
        for read in log["changes"]:
            if read["reply"] is not None and not read["error"]:
                whole = [line for line in self.lines if line["campaign"] == read["c"]]
                rule(
                    "M39 changes only grow",
                    read["reply"] == whole[: len(read["reply"])],
                    (read["c"], read["node"], read["t0"]),
                )
                rule(
                    "A1 a read of changes is fresh",
                    read["reply"][-1]["version"] >= self.known_by[read["c"]].before(read["t0"]),
                    (read["c"], read["node"], read["t0"]),
                )
        edits = {(line["campaign"], line["version"]): line for line in log["end-budget-changes"][-1]["reply"]}
        for name, states in self.states.items():
            for version in range(1, len(states)):
                pair = lambda s: (s.get("daily_budget"), s.get("total_budget"))
                line = edits.get((name, version))
                got = line and (nanos(line["daily_budget"]), nanos(line["total_budget"]))
                want = pair(states[version]) if pair(states[version]) != pair(states[version - 1]) else None
                rule("M39 a line for each budget edit", got == want, (name, version, got, want))

    def _trace(self, name, ops, changes):
        states, makers = [{}], [None]
        rule("A5 versions have no gaps", sorted(changes) == list(range(1, len(changes) + 1)), name)
        for version in sorted(changes):
            state = dict(states[-1])
            if version == 1:
                state = applied({}, ops[0])
            for line in changes[version] if version > 1 else []:
                field = line["field"]
                read = lambda v: flat({field: json.loads(v) if v and v[0] == "[" else v})[field]
                rule("M39 `previous` is the last value", state.get(field) == read(line["previous"]), line)
                state[field] = read(line["value"])
            state = {k: v for k, v in state.items() if v is not None}
            fit = [op for op in ops if applied(states[-1], op) == state]
            fresh = [
                op
                for op in fit
                if "made" not in op
                and op["if_match"] in (None, version - 1)
                and all(c["reply"].get("version", INF) >= version for c in op["good"])
            ]
            rule("A6 each version is one request's work", fit, (name, version, changes[version]))
            rule(
                "A10 no request is applied twice, after its answer or past its version",
                fresh or not fit,
                lambda: (name, version, [(o["op"], o.get("made"), o["keyed"], o["if_match"]) for o in fit]),
            )
            if fresh:
                fresh[0]["made"] = version
            states.append(state)
            makers.append((fresh or fit or [{"t": 0, "tries": [], "good": [], "method": "BULK"}])[0])
        self.states[name], self.makers[name] = states, makers

    def _order(self, name, ops, gets, faults):
        states, makers = self.states[name], self.makers[name]
        seen = [(c["t0"], c["t1"], c["reply"]) for c in gets]
        seen += [(c["t0"], c["t1"], c["reply"]) for op in ops if op["method"] != "BULK" for c in op["good"]]
        known = [(t1, reply["version"]) for _, t1, reply in seen]
        known += [(c["t1"], op["made"]) for op in ops if "made" in op for c in op["good"]]
        known += [
            (c["t1"], c["reply"]["current_version"])
            for op in ops
            for c in op["tries"]
            if c["status"] == 412 and "current_version" in (c["reply"] or {})
        ]
        known_by = self.known_by[name] = Steps(known)
        for t0, t1, reply in seen:
            version = reply["version"]
            if rule(
                "A1 an answer shows a version that is on record",
                version < len(states) and flat(reply) == states[version],
                (name, t0, reply),
            ):
                rule(
                    "A1 an answer is no older than an earlier one", version >= known_by.before(t0), (name, t0, version)
                )
                rule("A1 an answer is not from the future", makers[version]["t"] <= t1, (name, t0, version))
        for op in ops:
            what = lambda: {k: v for k, v in op.items() if k != "good"}
            refused = op["tries"] and all(
                400 <= c["status"] < 500 and "rows_done" not in (c["reply"] or {}) for c in op["tries"]
            )
            if "made" in op:
                rule("A1 a write follows all that was answered before it", op["made"] > known_by.before(op["t"]), what)
                rule("A5 a refused write is not made", not refused, what)
            elif op["good"]:
                start = known_by.before(op["t"])
                rule("A1 an acknowledged write is on record", any(applied(s, op) == s for s in states[start:]), what)
            for call in op["tries"]:
                rule(
                    "A4 an edit gets only the documented statuses", call["status"] in (0, 200, 201, 409, 412, 503), call
                )
                if call["status"] == 412 and op["method"] != "BULK":
                    rule(
                        "A5 412 only if stale",
                        op["if_match"] is not None
                        and op["if_match"] + 1 < len(makers)
                        and makers[op["if_match"] + 1]["t"] < call["t1"],
                        what,
                    )
                    rule("A10 the repeat of a write that was made is not called stale", "made" not in op, what)
                if call["status"] == 503 and op["method"] != "BULK":
                    took = call["t1"] - faults.arrival(call)
                    if not faults.hit(call["node"], call["t0"], call["t1"], ["freeze"]):
                        worst("slowest 503", took)
                        rule(
                            "R6 503 within 0.5 s?",
                            took < 0.55,
                            (call["node"], round(call["t0"], 2), round(took, 2), call["reply"]["detail"][:90]),
                        )
        due = []
        for version, op in enumerate(makers[1:], 1):
            times = [c["t1"] if op["method"] == "BULK" else min(faults.arrival(c), c["t1"]) for c in op["good"]]
            if op["method"] != "BULK":
                times += [t for t, v in known if v >= version]
            due.append((min(times, default=INF), version))
        self.hold_by[name] = Steps(due, 1)

    def in_force(self, name, t0, t1, slack=2.0):
        """The versions under which a request of that time may be answered."""
        makers = self.makers[name]
        return [
            self.states[name][v]
            for v in range(self.hold_by[name].before(t0 - slack), len(makers))
            if makers[v]["t"] <= t1
        ]


def check_switches(log, faults, nodes, asks):
    ops = {}
    for call in log["switch"]:
        op = ops.setdefault(call["op"], {"body": call["body"], "t0": INF, "done": INF, "arrived": INF})
        op["t0"] = min(op["t0"], call["t0"])
        if call["reply"]:
            op["done"], op["arrived"] = min(op["done"], call["t1"]), min(op["arrived"], faults.arrival(call))
    by_scope = defaultdict(list)
    for op in sorted(ops.values(), key=lambda op: op["t0"]):
        by_scope[op["body"].get("region") or op["body"].get("exchange")].append(op)
    stops = []
    for scope, turns in by_scope.items():
        for read in log["bidding"] + log["switch"]:
            if reply := read["reply"]:
                on = scope not in reply["stopped_regions"] + reply["stopped_exchanges"] if scope else reply["enabled"]
                allowed = ([True] + [o["body"]["enabled"] for o in turns if o["done"] < read["t0"]])[-1:]
                allowed += [o["body"]["enabled"] for o in turns if o["t0"] < read["t1"] and o["done"] >= read["t0"]]
                rule(
                    (
                        "A23 the answer to a turn shows the switches as they are"
                        if "op" in read
                        else "A23 reads of the switch are linearizable"
                    ),
                    on in allowed,
                    (scope, read),
                )
        stops += [(scope, o, n["t0"]) for o, n in zip(turns, turns[1:] + [{"t0": INF}]) if not o["body"]["enabled"]]
    for ask in asks:
        covers = lambda scope: scope in (None, ask["x"], nodes[ask["node"]]["region"])
        ask["stopped"] = any(covers(s) and o["t0"] - 2 < ask["t1"] < until + 8 for s, o, until in stops)
        for scope, op, until in stops:
            if covers(scope) and op["arrived"] < ask["t0"] and ask["t1"] < until:
                if ask["bids"]:
                    worst("last bid after a stop", ask["t0"] - op["arrived"])
                if ask["t0"] > op["arrived"] + 2:
                    rule("A23 a stop holds within 2 s", not ask["bids"], (scope, op, ask["node"], ask["t0"]))


def check_fences(log, faults):
    """Each write has a budget of its own, by which its version is found."""
    for history in log["fenced-history"]:
        writes = {nanos(w["body"]["daily_budget"]): w for w in log["fenced"] if w["c"] == history["c"]}
        states, makers = [None, {"daily_budget": 5 * 10**9, "status": "active"}], [None, None]
        for version, lines in itertools.groupby(history["reply"], lambda line: line["version"]):
            if version == 1:
                continue
            before = states[-1]
            state = before | flat({line["field"]: line["value"] for line in lines})
            write = writes[state["daily_budget"]]
            rule("F1 a write is made once and whole", "made" not in write and state == applied(before, write), write)
            write["made"] = version
            for part in loosened(before, state):
                setters = [m for m in makers[write["read"] + 1 :] if part in m["body"]]
                if write["fence"]:
                    rule("F2 a fenced write loosens nothing that was set since", not setters, (write, setters[-1:]))
                elif not write["status"] and faults.frozen(write["node"], write["t0"], write["t1"]):
                    later = [m for m in setters if m["t0"] > write["t1"]]
                    rule("F3 a woken node loosens nothing for a sender that left", not later, (write, later[-1:]))
            states.append(state)
            makers.append(write)
        for write in writes.values():
            rule("A4 an edit gets only the documented statuses", write["status"] in (0, 200, 409, 412, 503), write)
            if write["status"] in (200, 409, 412):
                rule("F4 200 is made, and 412 is not", ("made" in write) == (write["status"] == 200), write)
            since = [s for s, m in zip(states, makers) if m and m["made"] > write["read"] and m["t0"] < write["t1"]]
            loosens = any(loosened(s, applied(s, write)) for s in since)
            if write["status"] == 412:
                rule("F5 412 only for a write that would loosen", write["fence"] and loosens, write)
            if write["status"] == 409:
                rule("F6 409 only for a write that would loosen", loosens, write)
            if write["ts"] and not write["status"] and faults.frozen(write["node"], write["t0"], write["t1"]):
                figures["writes left at a frozen node"] = figures.get("writes left at a frozen node", 0) + 1


def loosened(before, after):
    raised = ["daily_budget"] * (after["daily_budget"] > before["daily_budget"])
    return raised + ["status"] * ((before["status"], after["status"]) == ("paused", "active"))


def is_repriced(bid):
    """Whether a correction was taken from a notice that came after a whole price had been acknowledged."""
    acks = [n["t1"] for n in bid["notices"] if n["status"] == 204 and n["effect"] and n["effect"].kind == "whole"]
    return any(row["taken"] > min(acks, default=INF) + 0.5 and row["n"][0] for row in bid["lines"][1:])


def source_of(bid, faults):
    return bid["ask"]["x"], faults.nodes[bid["ask"]["node"]]["region"]


def earliest_doubts(rows, bids, faults):
    """An exchange's losses in a region can be doubted only once 20 wins have followed theirs."""
    sent = defaultdict(list)
    for row in rows:
        if "after_loss" in row["flags"] and "correction" not in row["flags"] and (bid := bids.get(row["bid_id"])):
            sent[source_of(bid, faults)].append(min((n["t0"] for n in bid["notices"] if not n.get("loss")), default=0))
    return defaultdict(lambda: INF, {source: sorted(times)[19] for source, times in sent.items() if len(times) >= 20})


def check_wins(log, faults, bids, horizon, wall):
    rows, lines = log["end-wins"][-1]["reply"], defaultdict(list)
    place = Counter()
    final_days = {(line["campaign"], line["day"]) for line in log["end-spends"][-1]["reply"] if line["final"]}
    for row in rows:
        row["n"] = [nanos(row[k]) for k in ("cost", "charged", "written_off")]
        row["taken"] = datetime.fromisoformat(row["notice_time"]).timestamp() - wall
        place[row["campaign"], row["day"]] += 1
        row["place"] = place[row["campaign"], row["day"]]
        rule("M35 cost = charged + written off", row["n"][0] == row["n"][1] + row["n"][2], row)
        if rule("B3 a logged win was a bid", row["bid_id"] in bids, row):
            lines[row["bid_id"]].append(row)
    for notice in log["notice"]:
        bids[notice["bid"]]["notices"].append(notice)
        rule("M4 a notice gets only 204, 410 or 503", notice["status"] in (0, 204, 410, 503), notice)
    doubted_from = earliest_doubts(rows, bids, faults)
    for bid in bids.values():
        ask, its, window = bid["ask"], lines[bid["id"]], 2 * bid["exp"]
        bid["lines"], effects, timely = its, {}, []
        story = lambda: {
            "bid": bid["id"],
            "c": bid["cid"],
            "at": round(ask["t0"], 2),
            "from": ask["node"],
            "reserve": bid["reserve"],
            "auction": ask["at"],
            "floor": bid["floor"],
            "qty": bid["qty"],
            "lines": [(r["n"], r["flags"], r["day"]) for r in its],
            "notices": [
                (n["node"], round(n["t0"], 2), round(n["t1"], 2), n["status"], n.get("price", "loss"), n.get("qty"))
                for n in bid["notices"]
            ],
        }
        lost = bid["lost"] = min((n["t0"] for n in bid["notices"] if n.get("loss")), default=INF)
        for n in bid["notices"]:
            said = n["effect"] = effect(bid, n)
            if n["status"] == 410:
                rule("M4 410 only past the horizon", n["t1"] - ask["t0"] > horizon, story)
            if not said or n["status"] == 410 or n["ts"] is None:
                continue
            e = effects.setdefault(said, {"sent": INF, "acked": INF, "owed": False})
            e["sent"] = min(e["sent"], n["t0"])
            arrived = faults.arrival(n)
            in_horizon = max(arrived, n["t1"] if n["status"] else 0) - ask["t0"] < horizon - 1
            disk_kept = not any(
                s["how"] in ("empty", "old") and s["from"] > n["t0"] - 1 for s in faults.downs[n["node"]]
            ) and not (
                faults.is_sick(n["node"], n["t0"], n["t1"] + 5, ["hang", "full"])
                and faults.hit(n["node"], n["t0"], INF, ["kill", "term"])
            )
            if n["status"] == 204:
                e["acked"], e["owed"] = min(e["acked"], n["t1"]), True
                rule("B3 an acknowledged win is on record", its, story)
            elif in_horizon and disk_kept and n["status"] == 503:
                e["owed"] = True
                rule("R19 a win that got 503 is on record", its, story)
            elif (
                in_horizon
                and disk_kept
                and not faults.hit(n["node"], n["t0"], arrived + 15, ["kill", "term"])
                and not faults.hit(n["node"], n["t0"], arrived + 15, ["freeze"])
            ):
                e["owed"] = True
                rule("R20 a win whose sender left is on record", its, story)
            elif in_horizon and disk_kept:
                woken = faults.hit(n["node"], n["t0"], arrived, ["freeze"])
                if not faults.hit(n["node"], n["t0"], arrived + (2 if woken else 0.1), ["kill", "term"]):
                    e["owed"] = True
                    rule("R20 an unanswered win outlasts a freeze, or a kill 0.1 s later", its, story)
            if n["status"] == 204 and n["t1"] < ask["t0"] + window:
                timely.append((said, "R13 a win acknowledged in its window is charged"))
            elif arrived < ask["t0"] + window and faults.surely(n["node"], arrived - 3, arrived + 25):
                timely.append((said, "M17 a win that a connected bidder took in time is charged?"))
        if not its:
            continue
        first, (cost, charged, _) = its[0], map(sum, zip(*(r["n"] for r in its)))
        rule(
            "B3 one line for a win",
            ["correction" in r["flags"] for r in its] == [False] + [True] * (len(its) - 1),
            story,
        )
        rule(
            "M35 a line names its request",
            (first["campaign"], first["request_id"], first["imp_id"], first["exchange"], first["creative"])
            == (bid["cid"], ask["id"], bid["imp"], ask["x"], "c1"),
            story,
        )
        rule(
            "M13 a correction has its win's day",
            len({r["day"] for r in its if "after_final_day" not in r["flags"]}) <= 1,
            story,
        )
        choices, paid = [Terms(bid)], [(said, name.endswith("?")) for said, name in timely if lost == INF]
        reading = best_reading(choices, effects, its, paid)
        bid["forgotten"] = not rule("M11 a whole price is not forgotten", not is_repriced(bid), story)
        if not reading and (bid["cid"], first["day"]) in final_days:
            effects = {said: e | {"owed": e["acked"] < INF} for said, e in effects.items()}
            reading = best_reading(choices, effects, its, paid)
            rule("R13 a price that waited until its day was final is on record", not reading, story)
        rule("M5 never charged above the reserve", 0 <= charged <= min(cost, bid["reserve"]), story)
        if not rule("R14 M38 a win whose notices all got 410 is not on record", effects, story):
            continue
        if not rule("M11 M15 the costs follow from the notices", reading, story):
            continue
        rule("M5 M15 never charged above the bid for the number stated", reading.within_bid, story)
        rule("M5 `above_bid` is flagged", reading.flags_above_bid, story)
        rule("M6 `unpriced` is flagged", reading.flags_unpriced, story)
        rule("R34 a joined cost is rounded once", reading.rounded_once, story)
        figures["joined wins"] = figures.get("joined wins", 0) + reading.is_joined
        rule("M9 `after_loss` only after a loss", "after_loss" not in first["flags"] or lost < INF, story)
        before = min([ask["t0"] + window] + [e["sent"] for e in effects.values()])
        told = [n["t1"] for n in bid["notices"] if n.get("loss") and n["status"] == 204 and n["t1"] < before]
        if told and ("after_loss" in first["flags"] or min(told) < doubted_from[source_of(bid, faults)]):
            rule("M9 a win after a loss is late", "late" in first["flags"], story)
            rule("M9 a win after a loss is flagged `after_loss`", "after_loss" in first["flags"], story)
        elif told and any(n["effect"] and n["status"] == 204 and n["t1"] < ask["t0"] + window for n in bid["notices"]):
            rule("M9 a doubted loss frees nothing", "late" not in first["flags"], story)
        made = datetime.fromisoformat(first["bid_time"]).timestamp() - wall
        rule("M35 `bid_time` is the bid's", ask["t0"] - 0.5 <= made <= ask["t1"] + 0.05, lambda: (made, story()))
        if "after_final_day" not in first["flags"] and len(bid["days"]) == 1:
            rule("M29 a win has its bid's day", first["day"] in bid["days"], story)
        uncovered = reading.uncovered
        for said, name in timely if lost == INF else []:
            rule(name, reading.charges(said, name.endswith("?")), story)
            if "acknowledged" in name:
                rule("M33 a win acknowledged in its window is not late", "late" not in first["flags"], story)
        if "late" in first["flags"] and "after_final_day" not in first["flags"] and bid["cid"][0] in "arx":
            rule("R14 a late win is charged if free money covers it", not uncovered, story)
        figures["written off as late"] = figures.get("written off as late", 0) + (uncovered > 0)
        figures["corrections"] = figures.get("corrections", 0) + len(its) - 1
    refused = sum(r["notices"] for r in log["end-refused"][-1]["reply"])
    answers = Counter(n["status"] for n in log["notice"] if n["effect"])
    check_refusals(rule, bids.values(), refused)
    figures["notices"] = dict(answers)
    figures["wins"] = sum("correction" not in row["flags"] for row in rows)
    return rows


def check_tails(log, rows, bids):
    """Also notes when each line was first seen."""
    acks = sorted((n["t1"], n["bid"]) for n in log["notice"] if n["status"] == 204 and n["effect"])
    for name in {t["c"] for t in log["tail"]}:
        calls = [t for t in log["tail"] if t["c"] == name]
        field, _, value = calls[0]["query"].partition("=")
        want = defaultdict(list)
        for row in rows:
            if not field or row[field] == value:
                want[row["campaign"]].append(row)
        wanted, have, got, passed = {r["bid_id"] for each in want.values() for r in each}, Counter(), set(), 0
        for call in calls:
            rule("M37 a cursor is never refused", call["status"] in (0, 200, 503), (name, call["t0"], call["status"]))
            for line in call["rows"]:
                campaign = bids[line[0]]["cid"]
                row = (want[campaign][have[campaign] :][:1] or [None])[0]
                if rule(
                    "M37 cursors give each line once, in order",
                    row and line == [row[k] for k in ("bid_id", "cost", "charged", "flags")],
                    (name, call["node"], call["t0"], line),
                ):
                    row["seen"] = min(row.get("seen", INF), call["t1"])
                have[campaign] += 1
                got.add(line[0])
            while call["whole"] and passed < len(acks) and acks[passed][0] < call["t0"]:
                bid = acks[passed][1]
                passed += 1
                if bid in wanted:
                    rule("A1 a download has every acknowledged win", bid in got, (name, call["node"], call["t0"], bid))
        rule("M37 cursors reach the end", have == {c: len(r) for c, r in want.items()}, name)


def check_spend(log, rows, bids, campaigns):
    prefixes, sums = defaultdict(lambda: defaultdict(list, {(0, 0, 0, 0): [0]})), defaultdict(lambda: (0, 0, 0, 0))
    known = defaultdict(list)
    for row in rows:
        key, win = (row["campaign"], row["day"]), "correction" not in row["flags"]
        sums[key] = tuple(a + b for a, b in zip(sums[key], (win, win and "late" in row["flags"], *row["n"][1:])))
        prefixes[key][sums[key]].append(row["place"])
        known[key].append((row.get("seen", INF), row["place"]))
        for n in bids[row["bid_id"]]["notices"]:
            if (
                n["status"] == 204
                and n["effect"]
                and (win or (n["effect"][0] == "whole" and row["n"][0] and not bids[row["bid_id"]].get("forgotten")))
            ):
                known[key].append((n["t1"], row["place"]))
    reads = [(r, r["reply"]) for r in log["spend"] if r["reply"]]
    reads += [(r, line) for r in log["spends"] + log["end-spends"] if r["reply"] for line in r["reply"]]
    by_key = defaultdict(list)
    dates = {
        name: Steps([(r["t1"], r["reply"]["day"]) for r in log["spend"] if r["c"] == name and r["reply"]], "")
        for name in campaigns.states
    }
    credited = {(row["campaign"], row["day"]) for row in rows if "after_final_day" in row["flags"]}
    for read, line in reads:
        key = line["campaign"], line["day"]
        v = {
            k: nanos(line[k])
            for k in line
            if k in ("budget", "limit", "held", "charged") or k.startswith("written_off")
        }
        what = lambda: (read["node"], round(read["t0"], 2), round(read["t1"], 2), line)
        rule(
            "M33 limit and write-offs add up",
            v["limit"] == max(v["budget"], v["charged"] + v["held"])
            and min(v["budget"], v["held"], v["charged"]) >= 0
            and (min(v.values()) >= 0 or (line["campaign"], line["day"]) in credited)
            and v["written_off"] == sum(v[k] for k in v if k.startswith("written_off_")),
            what,
        )
        places = prefixes[key].get((line["wins"], line["late_wins"], v["charged"], v["written_off"]))
        if rule("M35 spend is the sum of a start of the win log", places, what):
            known[key].append((read["t1"], places[0]))
            by_key[key].append((read, line, v, places, what()))
            if read["k"] == "end-spends":
                rule(
                    "M35 the win log sums to the spend",
                    (line["wins"], line["late_wins"], v["charged"], v["written_off"]) == sums[key],
                    what,
                )
    for key, its in by_key.items():
        name, known_by = key[0], Steps(known[key])
        states, makers = campaigns.states[name], campaigns.makers[name]
        its.sort(key=lambda each: each[0]["t1"])
        final = None
        for i, (read, line, v, places, what) in enumerate(its):
            rule("A1 spend has every acknowledged win", places[-1] >= known_by.before(read["t0"]), what)
            ever = [s for s, op in zip(states[1:], makers[1:]) if op["t"] <= read["t1"]]
            rule(
                "B2 charged + held is within the highest budget",
                v["charged"] + v["held"] <= max(s["daily_budget"] for s in ever),
                what,
            )
            rule(
                "M1 charged + held is within the highest total",
                v["charged"] + v["held"] <= max(s.get("total_budget", INF) for s in ever),
                what,
            )
            if read["k"] == "spend":
                rule("M31 no date opens twice", line["day"] >= dates[name].before(read["t0"]), what)
                latest = ever[max(1, campaigns.known_by[name].before(read["t0"])) - 1 :]
                rule("A1 spend shows the latest budget", v["budget"] in [s["daily_budget"] for s in latest], what)
            if final and read["t0"] > final[0]:
                rule("M32 a final day never changes", line == final[1], (what, final))
            if line["final"]:
                final = final or (read["t1"], line)
                rule(
                    "M32 a final day holds nothing, and has all its wins",
                    not v["held"] and (line["wins"], line["late_wins"], v["charged"], v["written_off"]) == sums[key],
                    what,
                )
            before = next((each for each in reversed(its[max(0, i - 30) : i]) if each[0]["t1"] < read["t0"]), None)
            if before:
                b = before[2]
                between = ever[max(1, campaigns.known_by[name].before(before[0]["t0"])) - 1 :]
                room = max(
                    min(max(s["daily_budget"], v["budget"], b["budget"]), s.get("total_budget", INF)) for s in between
                )
                if v["charged"] + v["held"] > b["charged"] + b["held"]:
                    rule(
                        "R11 committed money rises only within the budget",
                        v["charged"] + v["held"] <= room,
                        (what, before[4]),
                    )
                    if v["held"] > b["held"] and places == before[3]:
                        late = v["written_off_after_loss"] + v["written_off_after_window"]
                        rule(
                            "R15 a grant leaves room for late write-offs",
                            v["charged"] + v["held"] + late <= room,
                            (what, before[4]),
                        )
    for read in log["money"]:
        if m := read["reply"]:
            rule(
                "M47 /money has no negative amount",
                all(nanos(m[k]) >= 0 for k in ("charged", "awaiting_outcome", "free")),
                m,
            )
    by_exchange = Counter()
    for row in rows:
        by_exchange[row["exchange"], row["day"]] += row["n"][1]
    for line in log["end-by-exchange"][-1]["reply"]:
        rule(
            "M34 spend by exchange sums the win log",
            nanos(line["charged"]) == by_exchange[line["exchange"], line["day"]],
            line,
        )


def check_budgets(bids, campaigns):
    """At each bid, what is surely charged or open must fit a budget that may be in force."""
    events = defaultdict(list)
    for bid in bids.values():
        ask, its, window = bid["ask"], bid["lines"], 2 * bid["exp"]
        if ask["test"]:
            continue
        charges = list(itertools.accumulate(r["n"][1] for r in its))
        freed = min(
            [bid["lost"], ask["t0"] + window]
            + [n["t0"] for n in bid["notices"] if n["effect"] and n["effect"][0] == "whole"]
        )
        levels = [(ask["t1"], bid["reserve"])]
        in_time = its and "late" not in its[0]["flags"]
        levels.append((max(freed, ask["t1"] + 1e-9), min(charges) if in_time else 0))
        levels += [
            (max(row.get("seen", INF), levels[1][0] + 1e-9 * (i + 1)), min(charges[i:])) for i, row in enumerate(its)
        ]
        day = next(iter(bid["days"])) if len(bid["days"]) == 1 else its[0]["day"] if in_time else None
        for i, (t, level) in enumerate(levels):
            events[bid["cid"]].append((t, level - (levels[i - 1][1] if i else 0), day, None if i else bid))
    for name, its in events.items():
        days, total = Counter(), 0
        for t, change, day, bid in sorted(its, key=lambda e: e[:2]):
            days[day] += change
            total += change
            if bid:
                states = campaigns.in_force(name, bid["ask"]["t0"], t)
                daily, whole = max(s["daily_budget"] for s in states), max(s.get("total_budget", INF) for s in states)
                if day:
                    rule(
                        "B6 charges plus open bids fit the daily budget",
                        days[day] <= daily,
                        (name, round(t, 2), bid["id"], days[day], daily),
                    )
                elif len(bid["days"]) == 2:
                    least = min(days[each] for each in bid["days"]) + bid["reserve"]
                    rule(
                        "B6 a bid at midnight fits one of its days",
                        least <= daily,
                        (name, round(t, 2), bid["id"], least, daily),
                    )
                rule(
                    "M1 charges plus open bids fit the total budget",
                    total <= whole,
                    (name, round(t, 2), bid["id"], total, whole),
                )
                if days[day] > 0.95 * daily or total > 0.95 * whole:
                    figures["bids in a budget's last 5%"] = figures.get("bids in a budget's last 5%", 0) + 1


def check_days(log, rows, bids, campaigns, wall):
    """Judges each day by the budgets that it had itself. A raise after its midnight excuses nothing."""
    later_days = defaultdict(list)
    for read in log["spend"]:
        if read["reply"]:
            later_days[read["c"]].append((read["reply"]["day"], read["t1"]))

    def budgets(name, day):
        ended = min((t for other, t in later_days[name] if other > day), default=INF)
        if len({s["time_zone"] for s in campaigns.states[name][1:]}) == 1:
            zone = ZoneInfo(campaigns.states[name][1]["time_zone"])
            ended = (datetime.fromisoformat(day).replace(tzinfo=zone) + timedelta(days=1)).timestamp() - wall
        return campaigns.in_force(name, max(0, began(name, day)), ended + 2)

    def began(name, day):
        return min((b["ask"]["t0"] for b in bids_of[name] if day in b["days"] or not b["days"]), default=0)

    bids_of, charged, billed, totals = defaultdict(list), Counter(), Counter(), Counter()
    for bid in bids.values():
        bids_of[bid["cid"]].append(bid)
        window_end = bid["ask"]["t0"] + 2 * bid["exp"]
        acked = [n["effect"] for n in bid["notices"] if n["effect"] and n["status"] == 204 and n["t1"] < window_end]
        prices = {n["effect"] for n in bid["notices"] if n["effect"]}
        if acked and len(prices) == 1 and bid["lost"] == INF:
            day = min(bid["days"]) if len(bid["days"]) == 1 else bid["lines"] and bid["lines"][0]["day"]
            billed[bid["cid"], day or None] += Terms(bid).due(acked[0])
    for row in rows:
        charged[row["campaign"], row["day"]] += row["n"][1]
        totals[row["campaign"]] += row["n"][1]
    for title, sums in (("B2 a day's charges", charged), ("R13 a day's timely bills", billed)):
        for (name, day), amount in sums.items():
            if day:
                most = max((s["daily_budget"] for s in budgets(name, day)), default=0)
                rule(f"{title} fit that day's highest budget", amount <= most, (name, day, amount, most))
    for name, amount in totals.items():
        most = max(s.get("total_budget", INF) for s in campaigns.states[name][1:])
        rule("M1 all days' charges fit the highest total budget", amount <= most, (name, amount, most))


def check_bids(asks, campaigns, faults, wall, windows):
    bids, gaps = {}, {}
    for ask in asks:
        rule("X1 a bid request gets 200 or 204", ask["status"] in (0, 200, 204), ask)
        if ask["status"] and not faults.hit(ask["node"], ask["t0"], ask["t1"], ["freeze"]):
            figures["answers"] = figures.get("answers", 0) + 1
            figures["late answers"] = figures.get("late answers", 0) + (ask["t1"] - ask["ts"] > ask["tmax"] / 1000)
        if ask["c"][0] == "a" and ask["status"]:
            if (
                ask["bids"]
                or ask["stopped"]
                or not faults.surely(ask["node"], ask["t0"] - 5, ask["t1"])
                or ask["t0"] > figures["paused"]
            ):
                if (start := gaps.pop((ask["node"], ask["c"]), None)) and start[2] > 3:
                    worst("longest gap", start[1] - start[0])
                    rule(
                        "L5 no gap in the bidding of over 3 s?",
                        start[1] - start[0] < 3,
                        (ask["node"], ask["c"], round(start[0], 1), round(start[1], 1)),
                    )
            else:
                start = gaps.get((ask["node"], ask["c"]), (ask["t0"], 0, 0))
                gaps[ask["node"], ask["c"]] = start[0], ask["t0"], start[2] + 1
        if not ask["bids"]:
            continue
        rule(
            "B1 no bid is late",
            ask["t1"] - ask["ts"] <= ask["tmax"] / 1000,
            (ask["node"], ask["t0"], round(ask["t1"] - ask["ts"], 3), ask["tmax"]),
        )
        rule(
            "R8 a cut-off bidder stops within 2 s",
            faults.maybe(ask["node"], ask["t0"] - 2, ask["t1"]),
            (ask["node"], ask["t0"]),
        )
        for bid in ask["bids"]:
            rule("X17 bid ids are unique", bid["id"] not in bids, bid)
            rule("X32 a bid is of the campaign that matches", bid["cid"] == ask["c"], ask)
            rule("X19 `exp` is half the window", 2 * bid["exp"] in windows, bid)

            def fits(s):
                return (
                    s["status"] == "active"
                    and s["targeting.properties"] == [ask["c"] + ".example"]
                    and "end_time" not in s
                    and s["bid_cpm"] == nanos(bid["cpm"])
                    and s["creatives"][0]["markup"] == bid["adm"]
                    and min(s["daily_budget"], s.get("total_budget", INF)) >= bid["reserve"]
                )

            bid["reserve"] = math.ceil(Decimal(bid["cpm"]) * 10**6 * Decimal(str(bid["qty"])))
            fit = lambda slack: any(map(fits, campaigns.in_force(ask["c"], ask["t0"], ask["t1"], slack)))
            if ask["test"]:
                bid["reserve"] = 0
            rule("B5 A7 every edit holds within 2 s", fit(2), (ask["node"], ask["c"], ask["t0"], bid))
            worst("last bid after an edit", next((s / 10 for s in range(0, 100) if fit(s / 10)), 10))
            zone = campaigns.states[ask["c"]][1]["time_zone"]
            moves = ask["c"][0] == "z"
            hours = -int(zone[7:]) if zone != "UTC" else 0
            days = {
                time.strftime("%F", time.gmtime(wall + t + hours * 3600)) for t in (ask["t0"] - 0.1, ask["t1"] + 0.01)
            }
            bids[bid["id"]] = bid | {"ask": ask, "notices": [], "days": set() if moves else days}
    return bids


def check_return(log, campaigns, faults, window):
    held = defaultdict(float)
    for read, line in [(r, r["reply"]) for r in log["spend"] if r["reply"]] + [
        (r, line) for r in log["spends"] + log["end-spends"] if r["reply"] for line in r["reply"]
    ]:
        if nanos(line["held"]):
            held[line["campaign"]] = max(held[line["campaign"]], read["t0"])
    for name, states in campaigns.states.items():
        version = max(v for v in range(1, len(states)) if states[v]["status"] == "active") + 1
        if version < len(states):
            paused = next(
                t for t, v in zip(campaigns.hold_by[name].times, campaigns.hold_by[name].values[1:]) if v >= version
            )
            paused = max([paused] + [min(c["t1"] for c in campaigns.makers[name][version]["good"] or [{"t1": 0}])])
            took = held[name] - paused - faults.outage(paused, held[name]) - window
            worst("money back, past the window", took)
            rule("B4 held money returns?", took <= 42, (name, round(paused, 1), round(held[name], 1), round(took, 1)))
    for line in log["end-spends"][-1]["reply"]:
        rule("B4 nothing is held at the end", not nanos(line["held"]), line)


def main():
    log = defaultdict(list)
    for line in open(Path(sys.argv[1]) / "record.jsonl"):
        entry = json.loads(line)
        log[entry["k"]].append(entry)
    (setup,) = log["setup"]
    windows, horizon = {setup["options"]["window"]} | {w["seconds"] for w in log["window"]}, setup["options"]["horizon"]
    errors = [
        line[:300]
        for path in (Path(sys.argv[1]) / "cluster/logs").glob("*.log")
        for line in open(path, errors="replace")
        if " ERROR " in line and "Failed appendEntries" not in line
    ]
    rule("L17 no node logs an error?", not errors, errors[:3])
    rule("L1 no node ends by itself", not log["died"], log["died"])
    rule("L1 every node is ready in the end", log["mended"] and not log["mended"][0]["unready"])
    rule("R19 the spools empty", log["settled"] and not log["settled"][0]["waiting"])
    for kind in [k for k in log if k.startswith("end-")]:
        log[kind] = [r for r in log[kind] if r["reply"] is not None and not r["error"]]
        same = lambda r: [{k: v for k, v in line.items() if k != "final"} for line in r["reply"]]
        rule(
            "L14 every replica reads the same",
            len(log[kind]) == 5 and all(same(r) == same(log[kind][0]) for r in log[kind]),
            kind,
        )
    for kind in ("get", "spend", "spends", "changes", "bidding", "money"):
        for read in log[kind]:
            rule("A4 a read gets only 200 or 503", read["status"] in (0, 200, 503), read)
    faults, asks = Faults(log, setup["nodes"]), sorted(log["ask"], key=lambda a: a["t0"])
    figures["paused"] = round(log["paused"][0]["t"] - 9)
    campaigns = Campaigns(log, faults)
    check_switches(log, faults, setup["nodes"], asks)
    check_fences(log, faults)
    bids = check_bids(asks, campaigns, faults, setup["wall"], windows)
    rows = check_wins(log, faults, bids, horizon, setup["wall"])
    check_tails(log, rows, bids)
    check_spend(log, rows, bids, campaigns)
    check_budgets(bids, campaigns)
    check_days(log, rows, bids, campaigns, setup["wall"])
    check_return(log, campaigns, faults, max(windows))
    figures.update(
        bids=len(bids),
        lines=len(rows),
        edits=len(log["op"]),
        elections=len(log["leader"]),
        cuts=len(log["cut"]),
        stops=dict(Counter(d["how"] for d in log["down"])),
        stall=round(max((s["t1"] - s["t0"] for s in log["stall"]), default=0), 2),
    )
    show = int(sys.argv[sys.argv.index("--show") + 1]) if "--show" in sys.argv else 2
    (Path(sys.argv[1]) / "verdict.json").write_text(
        json.dumps({"judged": judged, "broken": {k: len(v) for k, v in broken.items()}, "figures": figures})
    )
    for name in sorted(judged):
        if name in broken or "--all" in sys.argv:
            print(f"{len(broken.get(name, [])):6} of {judged[name]:7}  {name}")
        for case in broken.get(name, [])[:show]:
            print("         ", str(case)[:1100])
    print(figures)
    failed = [name for name in broken if not name.endswith("?")]
    print(f"{len(judged) - len(broken)} of {len(judged)} rules held" + "".join(f"; not {name}" for name in failed))
    return bool(failed)


if __name__ == "__main__":
    sys.exit(main())
