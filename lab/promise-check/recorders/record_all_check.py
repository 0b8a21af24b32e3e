#!/usr/bin/env python3
"""Judges the record of record_all_load.py.

    record_all_check.py DIR [--show N] [--all]

It prints how many cases broke each rule, and exits 1 if any did. A rule that ends in `?` is only a lead: it is about
time, rests on a model of the faults, or asks for more than the docs promise.
"""

import itertools
import json
import re
import sys
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from datetime import datetime
from decimal import ROUND_DOWN, Decimal
from pathlib import Path
from zoneinfo import ZoneInfo

from record_check import Steps
from record_events_check import check_events
from record_fees_check import FEES, Fee, check_agency, check_win_fees, fitting_fees, media_only, with_fees
from record_lead_check import check_leaders
from record_live_check import check_live
from record_prices import Terms, best_reading, check_refusals, effect
from record_rules import INF, brief, broken, figures, judged, nanos, rule, worst

MICRO, NOTHING = Decimal("1e-6"), (0, 0, 0, 0, 0)
MONEY = ("daily_budget", "total_budget", "bid_cpm", "min_bid_cpm")
nearest = Counter()


class Faults:
    def __init__(self, log, setup):
        self.nodes, self.spans, self.changing = setup["nodes"], [], bool(log["listed"])
        last = {}
        for e in sorted(log["down"] + log["up"] + log["ready"], key=lambda e: e["t"]):
            if e["k"] == "down":
                last[e["node"]] = {"how": e["how"], "nodes": {e["node"]}, "t0": e["t"], "up": INF, "t1": INF}
                self.spans.append(last[e["node"]])
            elif e["k"] == "up":
                span = last[e["node"]]
                span |= {"up": e["t"]} | ({"t1": e["t"]} if span["how"] == "freeze" else {})
            else:
                for span in self.spans:
                    if span["nodes"] == {e["node"]} and span["up"] < e["t"]:
                        span["t1"] = min(span["t1"], e["t"])
        for cut in log["cut"]:
            heal = next((h for h in log["heal"] if h["t1"] > cut["t1"]), {"t0": INF, "t1": INF})
            sides = {
                "a": set(cut["a"]),
                "b": set(cut["b"]),
                "nodes": {*cut["a"], *cut["b"]},
                "sure": (cut["t1"], heal["t0"]),
            }
            self.spans.append({"how": cut["how"], "t0": cut["t0"], "t1": heal["t1"]} | sides)
        self.spans += [{"how": s["how"], "nodes": set(s["nodes"]), "t0": s["t0"], "t1": s["t1"]} for s in log["sick"]]
        self.ledgers = [n for n, v in self.nodes.items() if v["role"] == "ledger"]
        self.majority = len(self.ledgers) // 2 + 1
        self.by_node = defaultdict(list)
        for span in self.spans:
            for node in span["nodes"]:
                self.by_node[node].append(span)
        self.lacking = [t / 10 for t in range(int(log["end"][0]["t"] * 10)) if not self._has_majority(t / 10)]

    def _has_majority(self, t):
        now = [s for s in self.spans if s["t0"] <= t <= s["t1"] and s["how"] not in ("slow", "full")]
        if self.changing:
            return not any("ledger" in n or "added" in n for s in now for n in s["nodes"])
        up = [n for n in self.ledgers if not any(n in s["nodes"] and "a" not in s for s in now)]
        linked = lambda x, y: not any("a" in s and {x, y} & s["a"] and {x, y} & s["b"] for s in now)
        groups = itertools.combinations(up, self.majority)
        return any(all(linked(*pair) for pair in itertools.combinations(g, 2)) for g in groups)

    def outage(self, t0, t1):
        return (bisect_right(self.lacking, t1) - bisect_left(self.lacking, t0)) / 10

    def during(self, t0, t1, node=None, kinds=None):
        spans = self.by_node[node] if node else self.spans
        return [s for s in spans if s["t0"] <= t1 and t0 <= s["t1"] and (not kinds or s["how"] in kinds)]

    def arrival(self, call):
        t = call["ts"] or call["t0"]
        for s in self.by_node[call["node"]]:
            if s["how"] == "freeze" and s["t0"] - 0.5 <= t <= s["t1"]:
                t = s["t1"]
        return t

    def is_cut_off(self, bidder, t0, t1):
        """Whether it surely had no way to a majority for all of that time."""
        lost = set()
        for s in [] if self.changing else self.during(t0, t1):
            if s["how"] == "partition" and s["sure"][0] <= t0 and t1 <= s["sure"][1]:
                lost |= s["b"] if bidder in s["a"] else s["a"]
            elif s["how"] in ("kill", "freeze", "empty", "old") and s["t0"] <= t0 and t1 <= s["up"] - 1.5:
                lost |= s["nodes"]
        return len(set(self.ledgers) - lost) < self.majority

    def story(self, t0, t1):
        short = (
            lambda nodes: ",".join(sorted(nodes))
            if len(nodes) < 5
            else f"{len(nodes)} nodes, with " + ",".join(sorted(n for n in nodes if "ledger" in n))
        )
        name = lambda s: f"{short(s['a'])} | {short(s['b'])}" if "a" in s else short(s["nodes"])
        return [f"{s['how']} {name(s)} {s['t0']:.1f}-{s['t1']:.1f}" for s in self.during(t0, t1)]


def value_of(field, value):
    if field == "bid_modifiers" and value:
        return [(m["targeting"], Decimal(m["factor"])) for m in value]
    if field in FEES:
        return nanos(value) or None
    return nanos(value) if field in MONEY else value


def flat(body):
    fields = {k: v for k, v in body.items() if k not in ("id", "version", "targeting", "warnings")}
    fields |= {"targeting." + k: v for k, v in body.get("targeting", {}).items()}
    return {k: value_of(k, v) for k, v in fields.items()}


def applied(state, op):
    merged = flat(op["body"]) if op["method"] == "PUT" else state | flat(op["body"])
    merged |= {field: state.get(field) for field in FEES if op["limited"]}
    return {k: v for k, v in merged.items() if v is not None}


OWN_PARTS = ("status", "daily_budget", "total_budget", "bid_cpm", "end_time", "name", "labels")


def part(field):
    return field if field in OWN_PARTS else "rest"


def named_parts(op):
    return {*OWN_PARTS, "rest"} if op["method"] == "PUT" else set(map(part, op["body"]))


def loosened(before, after):
    rank = {"archived": 0, "paused": 1, "active": 2}
    parts = {f for f in MONEY[:3] if after.get(f, INF) > before.get(f, INF)}
    parts |= {"status"} if rank[after["status"]] > rank[before["status"]] else set()
    # Times in UTC sort as text, and no end is the latest.
    parts |= {"end_time"} if after.get("end_time", "never") > before.get("end_time", "never") else set()
    return parts | {"rest" for f in {*before, *after} if part(f) == "rest" and before.get(f) != after.get(f)}


def gather_ops(log, faults):
    ops, tries = defaultdict(list), defaultdict(list)
    for call in log["try"]:
        tries[call["op"]].append(call)
    for op in log["op"]:
        op["tries"] = [call | {"hidden": FEES * op["limited"]} for call in tries[op["op"]]]
        op["good"] = [c for c in op["tries"] if c["status"] in (200, 201) and c["reply"]]
        op["done"] = min((c["t1"] for c in op["good"]), default=INF)
        op["refused"] = bool(op["tries"]) and all(400 <= c["status"] < 500 for c in op["tries"])
        op["what"] = lambda op=op: (
            op["c"],
            op["method"],
            op["body"],
            op["if_match"],
            op["read"],
            op.get("made"),
            [(c["node"], round(c["t0"], 2), round(c["t1"], 2), c["status"]) for c in op["tries"][-5:]],
            faults.story(op["t"] - 1, op["t"] + 3),
        )
        ops[op["c"]].append(op)
        kind = op["c"].split("/")[0]
        figures[f"edits of {kind}"] += 1
        figures["fenced edits"] += bool(op["read"])
        figures["keyed edits"] += op["keyed"]
        for call in op["tries"]:
            figures[f"edit answers {call['status']}"] += 1
            rule(
                "A4 an edit gets only the documented statuses",
                call["status"] in (0, 200, 201, 409, 412, 503),
                lambda: (call["reply"], op["what"]()),
            )
            if (
                call["status"] == 503
                and call["reply"]
                and not faults.during(call["t0"], call["t1"], call["node"], ["freeze"])
            ):
                took = call["t1"] - call["t0"]
                rule(
                    f"R6 503 for {kind} within 2 s?",
                    took < 2,
                    lambda: (
                        round(took, 1),
                        call["node"],
                        round(call["t0"], 1),
                        call["reply"]["detail"][:70],
                        faults.story(call["t0"] - 1, call["t1"]),
                    ),
                )
    return ops


class Objects:
    """Rebuilds each version of every campaign, order and advertiser, finds its request, and checks their order."""

    def __init__(self, log, ops, faults):
        self.states, self.makers, self.hold_by, self.known_by = {}, {}, {}, {}
        changes, seen = defaultdict(lambda: defaultdict(list)), defaultdict(list)
        for line in log["end-changes"][-1]["reply"]:
            path = line["campaign"] if "/" in line["campaign"] else "campaigns/" + line["campaign"]
            changes[path][line["version"]].append(line)
        for call in log["delete"]:
            path = "campaigns/" + call["c"]
            if call["status"] != 409 and not any(op["method"] == "DELETE" for op in ops[path]):
                body = {"daily_budget": "0", "targeting": {"properties": None}, "creatives": []}
                ops[path].append(
                    ops[path][-1]
                    | {"method": "DELETE", "body": body, "t": call["t0"], "tries": [], "good": [], "done": INF}
                )
        for read in log["get"]:
            seen[read["c"]] += [(read, read["reply"])] if read["reply"] else []
            rule("A1 an object is never missing", read["status"] != 404 or read["c"] == "advertisers/late", read)
        for read in log["list"]:
            for each in read["reply"][read["c"]] if read["reply"] else []:
                seen[f"{read['c']}/{each['id']}"].append((read, each))
        for path, its in ops.items():
            if path.split("/")[0] in ("campaigns", "orders", "advertisers"):
                self._trace(path, its, changes[path])
                self._order(path, its, seen[path], faults)

    def _trace(self, path, ops, changes):
        first = next((c["reply"] for c in ops[0]["good"] if c["reply"]["version"] == 1), ops[0]["body"])
        states, makers, ops[0]["made"] = [{}, flat(first)], [None, ops[0]], 1
        rule("A5 versions have no gaps", sorted(changes) == list(range(1, len(changes) + 1)), (path, sorted(changes)))
        for version in sorted(changes)[1:]:
            state = dict(states[-1])
            for line in changes[version]:
                read = lambda text: value_of(line["field"], json.loads(text) if text and text[0] == "[" else text)
                rule("M39 G24 `previous` is the last value", state.get(line["field"]) == read(line["previous"]), line)
                state[line["field"]] = read(line["value"])
            state = {k: v for k, v in state.items() if v is not None}
            fit = [
                op
                for op in ops
                if applied(states[-1], op) == state or (op["method"] == "DELETE" and not state["creatives"])
            ]
            fresh = [op for op in fit if "made" not in op and all(c["reply"]["version"] >= version for c in op["good"])]
            if rule("A6 G2 each version is one request's work", fit, (path, changes[version])):
                rule(
                    "A10 G2 no request is applied twice, or after its answer",
                    fresh,
                    lambda: (version, fit[-1]["what"]()),
                )
            op = (fresh or fit or [ops[0]])[0]
            op.setdefault("made", version)
            rule(
                "A5 G2 a write is made only on the version that it names",
                op["if_match"] in (None, version - 1),
                op["what"],
            )
            states.append(state)
            makers.append(op)
        self.states[path], self.makers[path] = states, makers

    def _order(self, path, ops, seen, faults):
        states, makers = self.states[path], self.makers[path]
        seen = seen + [(c, c["reply"]) for op in ops for c in op["good"]]
        known = [(call["t1"], reply["version"]) for call, reply in seen]
        known += [
            (c["t1"], (c["reply"] or {}).get("current_version", 0))
            for op in ops
            for c in op["tries"]
            if c["status"] == 412
        ]
        known_by = self.known_by[path] = Steps(known)
        for call, reply in seen:
            version, what = reply["version"], lambda: (path, brief(call))
            if rule(
                "A1 G2 an answer shows a version that is on record",
                version < len(states)
                and flat(reply) == {k: v for k, v in states[version].items() if k not in call.get("hidden", ())},
                what,
            ):
                rule("A1 G2 an answer is no older than an earlier one", version >= known_by.before(call["t0"]), what)
                rule("A1 G2 an answer is not from the future", makers[version]["t"] <= call["t1"], what)
        for op in ops:
            made, stale = op.get("made"), [c for c in op["tries"] if c["status"] == 412]
            if made:
                rule(
                    "A1 G2 a write follows all that was answered before it", made > known_by.before(op["t"]), op["what"]
                )
                rule("A5 G2 a write that got only 412 is not made", not op["refused"], op["what"])
                rule(
                    "A10 G2 the repeat of a write that was made is not refused",
                    not any(known_by.before(c["t0"]) >= made for c in stale),
                    op["what"],
                )
            elif op["good"]:
                rule(
                    "A1 G2 an acknowledged write is on record",
                    any(applied(s, op) == s for s in states[max(1, known_by.before(op["t"])) :]),
                    op["what"],
                )
            if made and made > 1:
                parts = loosened(states[made - 1], states[made])
                if op["read"]:
                    setters = makers[op["read"]["version"] + 1 : made]
                    setters += [o for o in ops if o["t"] > op["read"]["t1"] and o["done"] < op["t"]]
                    rule(
                        "A37 A38 a fenced write loosens nothing that was set since",
                        not any(parts & named_parts(o) for o in setters),
                        op["what"],
                    )
                elif op["tries"] and all(
                    not c["status"]
                    and any(
                        s["t0"] < c["t0"] and c["t1"] < s["t1"]
                        for s in faults.during(c["t0"], c["t1"], c["node"], ["freeze"])
                    )
                    for c in op["tries"]
                ):
                    left = max(c["t1"] for c in op["tries"])
                    rule(
                        "R29 a woken node loosens nothing for a sender that left",
                        not any(m["t"] > left and parts & named_parts(m) for m in makers[1:made]),
                        op["what"],
                    )
            if any(c["status"] == 409 for c in op["tries"]):
                rule(
                    "409 only for a write that would loosen",
                    any(loosened(s, applied(s, op)) for s in states[max(1, known_by.before(op["t"])) :]),
                    op["what"],
                )
            for call in stale:
                since = op["read"]["version"] if op["read"] else op["if_match"]
                others = [v for v in range((since or 0) + 1, len(states)) if makers[v]["t"] < call["t1"]]
                if not op["read"]:
                    rule("A5 G2 412 only for a stale version", since and others, op["what"])
                else:
                    rule(
                        "A39 412 only for a write that would loosen",
                        any(loosened(states[v], applied(states[v], op)) for v in [since, *others]),
                        op["what"],
                    )
        due = []
        for version, op in enumerate(makers[1:], 1):
            joins = version > 1 and "order" in op["body"]
            times = [c["t1"] if joins else min(faults.arrival(c), c["t1"]) for c in op["good"]]
            due.append((min(times + [t for t, v in known if v >= version and not joins], default=INF), version))
        self.hold_by[path] = Steps(due)

    def in_force(self, path, t0, t1, slack=2.0):
        if path not in self.states:
            return [{}]
        makers, first = self.makers[path], self.hold_by[path].before(t0 - slack)
        return [
            self.states[path][v]
            for v in itertools.takewhile(lambda v: not v or makers[v]["t"] <= t1, range(first, len(makers)))
        ]

    def shown(self, path, read):
        """The versions that a read may show."""
        if path not in self.states:
            return [{}]
        makers = self.makers[path]
        return [
            self.states[path][v]
            for v in range(self.known_by[path].before(read["t0"]), len(makers))
            if not v or makers[v]["t"] <= read["t1"]
        ]

    def groups_of(self, states):
        """Those that a campaign has in all of these versions."""
        states = [s for s in states if s]
        return [f"advertisers/{states[0]['advertiser']}"] + (
            [f"orders/{states[0]['order']}"] if "order" in states[0] else []
        )


def check_table(log, path, ops, faults, value):
    """Rates and models keep no history, so their versions are taken from all that was read."""
    by_value = {value(op["body"]): op for op in ops}
    seen = [r for r in log["get"] if r["c"] == path and r["reply"]] + [c for op in ops for c in op["good"]]
    known_by, values, tag = (
        Steps([(c["t1"], c["reply"]["version"]) for c in seen]),
        {},
        "E46" if path == "rates" else "P27",
    )
    for call in seen:
        version, op = call["reply"]["version"], by_value.get(value(call["reply"]))
        if rule(f"{tag} {path}: an answer shows what was written", op and op["t"] <= call["t1"], lambda: brief(call)):
            rule(f"{tag} {path}: a version has one value", values.setdefault(version, op) is op, lambda: brief(call))
            rule(
                f"{tag} {path}: a write is applied once",
                op.setdefault("made", version) == version,
                lambda: (version, op["what"]()),
            )
        if "op" not in call or path == "rates":
            rule(
                f"{tag} {path}: an answer is no older than an earlier one",
                version >= known_by.before(call["t0"]),
                lambda: brief(call),
            )
    for op in ops:
        made, stale = op.get("made"), any(c["status"] == 412 for c in op["tries"])
        if made:
            rule(
                f"{tag} {path}: a write follows all that was answered before it",
                made > known_by.before(op["t"]),
                op["what"],
            )
            rule(f"{tag} {path}: a write that got 412 is not made", not stale, op["what"])
            since = op["read"]["version"] if op["read"] else op["if_match"]
            if since is not None:
                rule(
                    f"{tag} {path}: a fence or version keeps a write off later ones",
                    not any(since < v < made for v in values),
                    op["what"],
                )
            elif op["tries"] and all(
                not c["status"]
                and any(
                    s["t0"] < c["t0"] and c["t1"] < s["t1"]
                    for s in faults.during(c["t0"], c["t1"], c["node"], ["freeze"])
                )
                for c in op["tries"]
            ):
                left = max(c["t1"] for c in op["tries"])
                rule(
                    f"R29 {path}: a woken node undoes nothing for a sender that left",
                    not any(v < made and o["t"] > left for v, o in values.items()),
                    op["what"],
                )
        for call in op["good"]:
            rule(
                f"{tag} {path}: an acknowledged write makes a version",
                call["reply"]["version"] > known_by.before(op["t"]),
                op["what"],
            )
    return (
        sorted(
            (
                {"t": op["t"], "value": v, "made": op.get("made", INF)}
                for v, op in by_value.items()
                if not op["refused"]
            ),
            key=lambda e: e["t"],
        ),
        known_by,
    )


def factor_of(state, ask):
    factor = Decimal(1)
    for targeting, each in state.get("bid_modifiers", []):
        if ask["country"] in targeting.get("countries", []) or (ask["device"] == 5 and "device_types" in targeting):
            factor *= each
    return factor


def check_bids(log, asks, objects, faults, rates, models, setup):
    bids, zone = {}, ZoneInfo(setup["zone"])
    windows = {setup["options"]["window"]} | {s["seconds"] for s in log["setting"] if s["name"] == "win_window"}
    recent = lambda table, t: table[0][: bisect_right(table[0], t, key=lambda e: e["t"])][::-1]
    for ask in asks:
        rule("X1 E11 a bid request gets 200 or 204", ask["status"] in (0, 200, 204), ask)
        if ask["status"] and not faults.during(ask["t0"], ask["t1"], ask["node"], ["freeze"]):
            figures["answers"] += 1
            figures["late answers"] += ask["t1"] - ask["ts"] > ask["tmax"] / 1000
        if not ask["bids"]:
            continue
        what = lambda: (brief(ask), [(b["id"], b["cpm"]) for b in ask["bids"]], faults.story(ask["t0"] - 6, ask["t1"]))
        rule("B1 no bid is late", ask["t1"] - ask["ts"] <= ask["tmax"] / 1000, what)
        rule("R8 a cut-off bidder stops within 2 s", not faults.is_cut_off(ask["node"], ask["t0"] - 2, ask["t1"]), what)
        rule("E41 a bid is in its exchange's currency", (ask["cur"] == "EUR") == (ask["x"] == "euro"), what)
        rule("P32 one answer has one price", len({b["cpm"] for b in ask["bids"]}) == 1, what)
        path, euro, cpm = "campaigns/" + ask["c"], ask["x"] == "euro", Decimal(ask["bids"][0]["cpm"])
        is_open = lambda s: s.get("status", "active") == "active" and "end_time" not in s
        states = objects.in_force(path, ask["t0"], ask["t1"])
        rule("B5 A7 a campaign's pause or end holds within 2 s", any(map(is_open, states)), what)
        for group in objects.groups_of(states):
            rule(
                "G8 G12 a group's pause or end holds within 2 s",
                any(map(is_open, objects.in_force(group, ask["t0"], ask["t1"]))),
                what,
            )
            if not any(map(is_open, objects.in_force(group, ask["t0"], ask["t1"], 0))):
                worst(
                    "last bid after a group's pause",
                    next(
                        (
                            s / 10
                            for s in range(100)
                            if any(map(is_open, objects.in_force(group, ask["t0"], ask["t1"], s / 10)))
                        ),
                        10,
                    ),
                )
        its_rates = recent(rates, ask["t1"]) if euro else [{"value": Decimal(1), "made": INF}]
        its_models = recent(models, ask["t1"]) if "bid_model" in states[-1] else [{"value": None, "made": INF}]

        def price(state, model, rate, field="bid_cpm"):
            factor = factor_of(state, ask) * (
                1 if not model["value"] else model["value"] / (2 if ask["country"] == "MEX" else 1)
            )
            dollars = (Decimal(state[field]) / 10**9 * factor).quantize(MICRO, ROUND_DOWN)
            return (dollars / rate["value"]).quantize(MICRO, ROUND_DOWN)

        pairs = (
            sorted(itertools.product(enumerate(its_models), enumerate(its_rates)), key=lambda p: p[0][0] + p[1][0])
            if euro and its_models[0]["value"]
            else itertools.product(enumerate(its_models), enumerate(its_rates))
        )
        choices = ((s, m, r) for (_, m), (_, r) in pairs for s in states if s)
        if "bid_strategy" in states[-1] and states[-1]["bid_strategy"] == "lowest_cost":
            found = next((c for c in choices if price(*c, "min_bid_cpm") <= cpm <= price(*c)), None)
            rule("P1 P13 a paced price is within its bounds", found, what)
            figures["bids at a lowered price"] += not euro and cpm < price(
                states[-1], its_models[0], its_rates[0]
            ) * Decimal("0.98")
        else:
            found = next((c for c in choices if price(*c) == cpm), None)
            if rule("A7 P2 P6 P21 E51 a price is that of a version in force, to the last digit", found, what):
                its_rates = [rate for rate in its_rates if price(*found[:2], rate) == cpm]
                if euro and not faults.during(ask["t0"] - 10, ask["t1"]):
                    rule(
                        "E45 a new rate is in use within 3 s?", found[2]["made"] >= rates[1].before(ask["t0"] - 3), what
                    )
                elif euro:
                    rule(
                        "E45 a new rate is in use within 8 s, under faults too?",
                        found[2]["made"] >= rates[1].before(ask["t0"] - 8),
                        what,
                    )
                if found[1]["value"] and not faults.during(ask["t0"] - 12, ask["t1"]):
                    rule(
                        "P32 a new model is in use within 5 s?",
                        found[1]["made"] >= models[1].before(ask["t0"] - 5),
                        what,
                    )
        for bid in ask["bids"]:
            rule("X17 bid ids are unique", bid["id"] not in bids, bid)
            rule("X32 a bid is of the campaign that matches", bid["cid"] == ask["c"], what)
            needed = max(bid["asked_exp"], 25 * (ask["x"] == "slow"))
            rule(
                "X19 W1 `exp` is the billing window, or half the win window",
                bid["exp"] == needed if needed else 2 * bid["exp"] in windows,
                lambda: (bid, what()),
            )
            rule(
                "X23 a bid meets its floor",
                cpm * max(r["value"] for r in its_rates) >= Decimal(str(bid["floor"])),
                what,
            )
            terms = [Terms(bid, rate["value"]) for rate in its_rates]
            days = {
                datetime.fromtimestamp(setup["wall"] + t, zone).date().isoformat()
                for t in (ask["t0"] - 0.15, ask["t1"] + 0.05)
            }
            window = 30 + min(windows) if needed else 2 * bid["exp"]
            bids[bid["id"]] = bid | {
                "ask": ask,
                "terms": terms,
                "fees": {Fee.of(state) for state in states if state},
                "days": days,
                "long": bool(needed),
            }
            bids[bid["id"]] |= {"until": ask["t0"] + window, "notices": [], "lines": [], "lost": INF}
            bids[bid["id"]]["reserve"] = with_fees(min(each.reserve for each in terms), bids[bid["id"]])
            figures["long bids"] += bool(needed)
            figures["euro bids"] += euro
            figures["protobuf bids"] += ask["binary"]
    for probe in log["probe"]:
        rule(
            "L5 G27 W15 U22 after the faults every campaign bids everywhere?",
            probe["bid"],
            lambda: (
                probe,
                [
                    w["reply"] and (w["reply"]["summary"], w["reply"]["problems"])
                    for w in log["why"]
                    if w["c"] == probe["c"]
                ][:1],
            ),
        )
    return bids


def check_wins(log, faults, bids, objects, setup):
    rows, horizon = log["end-wins"][-1]["reply"], setup["options"]["horizon"]
    for row in rows:
        row["n"] = [nanos(row[k]) for k in ("cost", "charged", "written_off", "fees")]
        rule("M35 cost = charged - fees + written off", row["n"][0] == row["n"][1] - row["n"][3] + row["n"][2], row)
        if rule("B3 a logged win was a bid", row["bid_id"] in bids, row):
            bids[row["bid_id"]]["lines"].append(row)
    for notice in log["notice"]:
        bid = bids[notice["bid"]]
        bid["notices"].append(notice)
        bid["lost"] = min(bid["lost"], notice["t0"] if notice.get("loss") else INF)
        figures[f"{'losses' if notice.get('loss') else 'win notices'} {notice['status']}"] += 1
        rule("M4 a notice gets only 204, 410 or 503", notice["status"] in (0, 204, 410, 503), notice)
    for told in log["feedback"]:
        figures["feedback that frees" if told["frees"] else "feedback that must not free"] += 1
        bids[told["bid"]].setdefault("told", []).extend([told] * told["frees"])
        bids[told["bid"]]["lost"] = min(bids[told["bid"]]["lost"], told["t0"] if told["frees"] else INF)
    for bid in bids.values():
        ask, its = bid["ask"], bid["lines"]
        story = lambda: {
            "bid": (
                bid["id"],
                bid["cid"],
                ask["x"],
                ask["node"],
                round(ask["t0"], 2),
                bid["cpm"],
                bid["qty"],
                bid["reserve"],
                f"at={ask['at']} floor={bid['floor']} exp={bid['exp']} lost={bid['lost']:.1f}",
            ),
            "lines": [(r["n"], r["exchange_cost"], r["flags"], r["day"]) for r in its],
            "notices": [
                (n["node"], round(n["t0"], 2), round(n["t1"], 2), n["status"], n.get("price", "loss"), n.get("qty"))
                for n in bid["notices"]
            ],
            "faults": faults.story(ask["t0"] - 1, max([ask["t0"]] + [n["t1"] for n in bid["notices"]]) + 20),
        }
        effects, timely = {}, []
        end = ask["t0"] + horizon + 30 * bid["long"]
        for n in bid["notices"]:
            said = n["effect"] = effect(bid, n)
            if n["status"] == 410:
                rule("M4 W12 410 only past the horizon", n["t1"] > end, story)
            if not said or n["status"] == 410 or n["ts"] is None:
                continue
            e = effects.setdefault(said, {"sent": INF, "acked": INF, "owed": False})
            e["sent"], arrived, node = min(e["sent"], n["t0"]), faults.arrival(n), n["node"]
            in_horizon = max(arrived, n["t1"] if n["status"] else 0) < end - 1
            sick = faults.during(n["t0"], arrived + 10, node, ["hang", "full"])
            kept = not any(s["t0"] > n["t0"] - 1 for s in faults.during(n["t0"], INF, node, ["empty", "old"]))
            kept = kept and not (sick and faults.during(n["t0"], INF, node, ["kill", "term"]))
            if n["status"] == 204:
                e["acked"], e["owed"] = min(e["acked"], n["t1"]), True
                rule("B3 an acknowledged win is on record", its, story)
            elif in_horizon and kept and n["status"] == 503:
                e["owed"] = True
                rule("R19 a win that got 503 is on record", its, story)
            elif (
                in_horizon
                and kept
                and not faults.during(n["t0"] - 0.1, arrived + 2, node, ["kill", "term", "empty", "old"])
            ):
                e["owed"] = True
                rule("R20 a win whose sender left is on record", its, story)
            if n["status"] == 204 and n["t1"] < bid["until"]:
                timely.append((said, "R13 W9 M12 a win or price acknowledged in its window is charged"))
            elif (
                e["owed"]
                and kept
                and in_horizon
                and arrived < bid["until"] - 0.5
                and (n["status"] == 503 or not faults.during(n["t0"] - 0.1, arrived + 2, node, ["kill", "term"]))
            ):
                near = [
                    s
                    for s in faults.during(arrived - 1, arrived + 60)
                    if s["how"] not in ("slow", "full") and any("broker" in x or x == node for x in s["nodes"])
                ]
                if sum(s["t1"] - s["t0"] for s in near) < 12:
                    timely.append((said, "M17 R13 a win that a connected bidder took in time is charged?"))
        bid["effects"] = effects
        if not its:
            continue
        first, (cost, charged, _) = its[0], map(sum, zip(*(r["n"] for r in media_only(its))))
        rule(
            "B3 one line for a win",
            ["correction" in r["flags"] for r in its] == [False] + [True] * (len(its) - 1),
            story,
        )
        rule(
            "M35 a line names its request",
            all(
                (r["campaign"], r["request_id"], r["imp_id"], r["exchange"], r["exchange_currency"])
                == (bid["cid"], ask["id"], bid["imp"], ask["x"], ask["cur"])
                for r in its
            ),
            story,
        )
        rule(
            "M13 a correction has its win's day",
            len({r["day"] for r in its if "after_final_day" not in r["flags"]}) <= 1,
            story,
        )
        paid = [(said, name.endswith("?")) for said, name in timely if bid["lost"] == INF]
        reading = best_reading(bid["terms"], effects, media_only(its), paid, lambda each: fitting_fees(bid, each))
        reserve = reading.terms.reserve if reading else min(terms.reserve for terms in bid["terms"])
        bid["uncovered"] = uncovered = reading.uncovered if reading else min(cost, reserve) - charged
        figures["wins"] += 1
        if not rule("R14 M38 a win whose notices all got 410 is not on record", effects, story):
            continue
        if not rule("M11 M15 E53 R34 the costs follow from the notices", reading, story):
            continue
        check_win_fees(bid, reading, story)
        bid["reserve"] = with_fees(reserve, bid)
        rule("E55 a bid's lines sum to its bill, within 2 nanos", reading.bill_error <= 2, story)
        if reading.is_settled:
            rule("E55 a bid's lines sum exactly to its bill, once that is stated", not reading.bill_error, story)
        rule("M5 M15 never charged above the bid for the number stated", reading.within_bid, story)
        rule("M5 `above_bid` is flagged", reading.flags_above_bid, story)
        rule("M6 `unpriced` is flagged", reading.flags_unpriced, story)
        rule("R34 E53 a joined cost is rounded once", reading.rounded_once, story)
        figures["wins with joined figures"] += reading.is_joined
        rule(
            "M9 W29 W30 `after_loss` only after a final loss",
            "after_loss" not in first["flags"] or bid["lost"] < INF,
            story,
        )
        made = datetime.fromisoformat(first["bid_time"]).timestamp() - setup["wall"]
        rule("M35 `bid_time` is the bid's", ask["t0"] - 0.5 <= made <= ask["t1"] + 0.05, story)
        rule(
            "M29 W16 a win has its bid's day", "after_final_day" in first["flags"] or first["day"] in bid["days"], story
        )
        for said, name in timely if bid["lost"] == INF else []:
            rule(name, reading.charges(said, name.endswith("?")), story)
            if "acknowledged" in name and len(its) == 1:
                rule("M33 W10 a win acknowledged in its window is not late", "late" not in first["flags"], story)
        if "late" in first["flags"] and not any("after_final_day" in r["flags"] for r in its):
            if re.fullmatch(r"[aupr]\D?\d", bid["cid"]):
                rule("R14 a late win is charged if free money covers it", uncovered <= 0, story)
            elif bid["cid"][:2] in ("ga", "gr", "gs"):
                rule("G7 a late win is charged if its group's free money covers it?", uncovered <= 0, story)
        told = [
            t for t in bid.get("told", []) + [n for n in bid["notices"] if n.get("loss")] if t["status"] in (200, 204)
        ]
        sent = min((e["sent"] for e in effects.values()), default=0)
        if setup["options"]["after_loss"] < 0.005 and any(
            t["t1"] + 1.5 < sent < bid["until"] and not faults.during(t["t0"] - 5, sent) for t in told
        ):
            rule("M9 W27 W32 a win after a final loss is flagged so", "after_loss" in first["flags"], story)
        figures["late wins"] += "late" in first["flags"]
        figures["written off as late"] += uncovered > 0
        figures["corrections"] += len(its) - 1
    refused = sum(r["notices"] for r in log["end-refused-notices"][-1]["reply"])
    check_refusals(rule, bids.values(), refused)
    for run in log["reconcile"]:
        logged = {
            b["id"]: sum(nanos(r["exchange_cost"]) for r in b["lines"])
            for b in bids.values()
            if b["lines"] and b["ask"]["x"] == run["x"]
        }
        kind = lambda i: "not_billed" if i not in run["bill"] else "not_logged" if i not in logged else "cost"
        want = {(i, kind(i)) for i in {*logged, *run["bill"]} if logged.get(i) != nanos(run["bill"].get(i))}
        got = {tuple(line.split(",")[:2]) for line in run["text"].splitlines()[1:]}
        rule(
            "M61 F10 F14 `spend reconcile` lists just the differences",
            got == want and run["status"] == bool(want),
            (run["problem"], list(got ^ want)[:3]),
        )
    return [row for row in rows if row["bid_id"] in bids]


def check_tails(log, rows, bids):
    acks = sorted((n["t1"], n["bid"]) for n in log["notice"] if n["status"] == 204 and n["effect"])
    for name in {t["c"] for t in log["tail"]}:
        want, have, got, passed = defaultdict(list), Counter(), set(), 0
        for row in rows:
            if name in ("all", row["exchange"]):
                want[row["campaign"]].append(row)
        for call in (t for t in log["tail"] if t["c"] == name):
            rule("M37 a cursor is never refused", call["status"] in (0, 200, 503), (name, call["t0"], call["status"]))
            for line in call["rows"]:
                campaign = bids[line[0]]["cid"]
                row = want[campaign][have[campaign]] if have[campaign] < len(want[campaign]) else None
                if rule(
                    "M37 cursors give each line once, in order",
                    row and line == [row[k] for k in ("bid_id", "cost", "charged", "flags")],
                    (name, call["node"], call["t0"], line),
                ):
                    row["seen"] = min(row.get("seen", INF), call["t1"])
                have[campaign] += 1
                got.add(line[0])
            while call["whole"] and passed < len(acks) and acks[passed][0] < call["t0"]:
                bid, passed = acks[passed][1], passed + 1
                if name in ("all", bids[bid]["ask"]["x"]):
                    rule("A1 a download has every acknowledged win", bid in got, (name, call["node"], call["t0"], bid))
        rule("M37 cursors reach the end", +have == {c: len(r) for c, r in want.items() if r}, name)


class Day:
    """The sums of each start of one campaign's lines for a day, and which of them a read may show."""

    def __init__(self):
        self.sums, self.known, self.earliest, self.bids = [NOTHING], [], [], []
        self.earlier = [0]

    def add(self, row, bid):
        win = "correction" not in row["flags"]
        self.sums.append(
            tuple(a + b for a, b in zip(self.sums[-1], (win, win and "late" in row["flags"], *row["n"][1:])))
        )
        self.earlier.append(self.earlier[-1] + row["n"][1] * ("after_final_day" in row["flags"]))
        self.earliest.append(max(self.earliest[-1:] + [min((e["sent"] for e in bid["effects"].values()), default=0)]))
        acks = [
            n["t1"]
            for n in bid["notices"]
            if n["status"] == 204 and n["effect"] and (win or (n["effect"][0] == "whole" and row["n"][0]))
        ]
        self.known.append((min(acks + [row.get("seen", INF)]), len(self.sums) - 1))

    def may_show(self, read):
        return self.sums[self.known_by.before(read["t0"]) : bisect_right(self.earliest, read["t1"]) + 1]

    def may_have_used(self, read):
        """Of its budget, which gains nothing by a credit for a final day."""
        first = self.known_by.before(read["t0"])
        return [sums[2] - min(0, earlier) for sums, earlier in zip(self.may_show(read), self.earlier[first:])]

    def surely_open(self, read, only_long=False):
        first, last = (bisect_left(self.bids, t, key=lambda b: b["ask"]["t1"]) for t in (read["t1"] - 45, read["t0"]))
        return sum(b["reserve"] for b in self.bids[first:last] if b["freed"] > read["t1"] and b["long"] >= only_long)


def totals(line):
    return line["wins"], line["late_wins"], *(nanos(line[k]) for k in ("charged", "written_off", "fees"))


def check_spend(log, rows, bids, objects, faults, setup):
    days = defaultdict(Day)
    for row in rows:
        days[row["campaign"], row["day"]].add(row, bids[row["bid_id"]])
    for bid in sorted(bids.values(), key=lambda b: b["ask"]["t1"]):
        bid["freed"] = min([bid["lost"], bid["until"]] + [n["t0"] for n in bid["notices"] if n["effect"]])
        if len(bid["days"]) == 1 and not bid["ask"]["test"]:
            days[bid["cid"], min(bid["days"])].bids.append(bid)
    reads = [(r, r["reply"]) for r in log["spend"] if r["reply"]]
    reads += [(r, line) for r in log["spends"] + log["end-spends"] if r["reply"] for line in r["reply"]]
    for read, line in reads:
        day = days[line["campaign"], line["day"]]
        if rule("M35 spend is the sum of a start of the win log", totals(line) in day.sums, (brief(read)["t0"], line)):
            day.known.append((read["t1"], day.sums.index(totals(line))))
    dates = sorted({date for _, date in days})
    names = [path[10:] for path in objects.states if path.startswith("campaigns/")]
    for key in itertools.product(names, dates):
        days[key].known_by = Steps(days[key].known)
    finals, last = {}, {}

    def adds_up(line, what):
        v = {
            k: nanos(line[k])
            for k in line
            if k in ("budget", "limit", "held", "held_long", "charged", "refused") or k.startswith("written_off")
        }
        rule(
            "M33 W14 limit, write-offs and held money add up",
            v["limit"] >= max(v["budget"], v["charged"] + v["held"])
            and 0 <= v["held_long"] <= v["held"]
            and v["written_off"] == sum(v[k] for k in v if k.startswith("written_off_")),
            what,
        )
        return v

    for read, line in sorted(reads, key=lambda each: each[0]["t1"]):
        key, path = (line["campaign"], line["day"]), "campaigns/" + line["campaign"]
        what = lambda: (
            read["node"],
            round(read["t0"], 2),
            round(read["t1"], 2),
            {k: v for k, v in line.items() if v != "0.00"},
            faults.story(read["t0"] - 30, read["t1"]),
        )
        day, v = days[key], adds_up(line, what)
        rule("A1 spend has every acknowledged win, and none from the future", totals(line) in day.may_show(read), what)
        rule(
            "B6 B11 W9 open bids are still held",
            v["held"] >= day.surely_open(read),
            lambda: (day.surely_open(read), what()),
        )
        rule("W14 open long bids are in `held_long`", v["held_long"] >= day.surely_open(read, True), what)
        if read["k"] == "spend":
            rule(
                "A1 spend shows the latest budget",
                v["budget"] in [s["daily_budget"] for s in objects.shown(path, read) if s],
                what,
            )
        if read["k"] == "end-spends":
            rule("M35 the win log sums to the spend", totals(line) == day.sums[-1], what)
            rule("B4 nothing is held at the end", not v["held"], what)
        if key in finals and finals[key][0] < read["t0"]:
            rule("M32 a final day never changes", line == finals[key][1], lambda: (finals[key], what()))
        if line["final"]:
            finals.setdefault(key, (read["t1"], line))
            rule(
                "M32 a final day holds nothing, and has all its wins",
                not v["held"] and totals(line) == day.sums[-1],
                what,
            )
        if key in last and last[key][0]["t1"] < read["t0"]:
            before, b, its_totals = last[key]
            room = max(
                min(max(s["daily_budget"], b["budget"]), s.get("total_budget", INF))
                for s in objects.shown(path, {"t0": before["t0"], "t1": read["t1"]})
                if s
            )
            if v["charged"] + v["held"] > b["charged"] + b["held"]:
                rule(
                    "B2 R11 committed money rises only within the budget",
                    v["charged"] + v["held"] <= room,
                    lambda: (b, what()),
                )
                if its_totals == totals(line) and v["refused"] == b["refused"]:
                    late = v["written_off_after_loss"] + v["written_off_after_window"] + v["refused"]
                    rule(
                        "R15 M49 a grant leaves room for write-offs and refusals",
                        v["charged"] + v["held"] + late <= room,
                        lambda: (b, what()),
                    )
        last[key] = read, v, totals(line)
    sums, ends = defaultdict(Counter), log["end-spends"][-1]["reply"]
    for line in ends:
        sums[line["campaign"]].update(
            {k: nanos(v) for k, v in line.items() if k.startswith(("written_off_", "refused"))}
        )
    for bid in bids.values():
        own = sums[bid["cid"]]
        if bid["lines"]:
            own["above"] += sum(r["n"][2] for r in bid["lines"]) - bid["uncovered"]
            own["loss" if "after_loss" in bid["lines"][0]["flags"] else "window"] += bid["uncovered"]
        elif prices := [
            terms.counted(n["effect"])
            for n in bid["notices"]
            for terms in bid["terms"]
            if n["effect"] and n["status"] != 204
        ]:
            own["least"] += min(prices) * any(n["status"] == 410 and n["effect"] for n in bid["notices"])
            own["most"] += max(prices)
    for name, own in sums.items():
        rule(
            "R13 M33 each kind of write-off sums the win log",
            [own[k] for k in ("above", "loss", "window")]
            == [own["written_off_" + k] for k in ("above_bid", "after_loss", "after_window")],
            (name, own),
        )
        rule(
            "M49 M50 `refused` is the price of the refused wins that are not on record",
            own["least"] <= own["refused"] + own["refused_earlier"] <= own["most"],
            (name, own),
        )
    listed = {(line["campaign"], line["day"]) for line in log["end-spends"][-1]["reply"]}
    for key, day in days.items():
        rule("M35 F18 every day with wins has a line", key in listed or len(day.sums) == 1, key)
    for read in log["money"] + log["funnel"]:
        if reply := read["reply"]:
            shown = days[read["c"], reply["day"]].may_show(read)
            holds = (
                nanos(reply["charged"]) in days[read["c"], reply["day"]].may_have_used(read)
                if read["k"] == "money"
                else reply["won"] in [s[0] for s in shown]
            )
            rule(f"A1 A25 /{read['k']} has every acknowledged win", holds, lambda: brief(read))

    def members(group, read):
        """Those that it surely has, and those that it may have."""
        shown = {name: [s for s in objects.shown("campaigns/" + name, read) if s] for name in names}
        has = {name: [group in objects.groups_of([s]) for s in states] for name, states in shown.items()}
        return [n for n in names if all(has[n])], [n for n in names if any(has[n])]

    def within(amount, field, keys, maybe, read):
        ranges = {key: [s[field] for s in days[key].may_show(read)] or [0] for key in maybe}
        return (
            sum(min(r) if k in keys else min(0, *r) for k, r in ranges.items())
            <= amount
            <= sum(max(0, *r) if k not in keys else max(r) for k, r in ranges.items())
        )

    for read in log["group-spend"] + log["end-group-spend"]:
        if line := read["reply"]:
            group, (sure, maybe) = read["c"], members(read["c"], read)
            what = lambda: (
                group,
                read["node"],
                round(read["t0"], 2),
                round(read["t1"], 2),
                {k: v for k, v in line.items() if v != "0.00"},
                faults.story(read["t0"] - 10, read["t1"]),
            )
            v, on = adds_up(line, what), lambda some, its=[line["day"]]: list(itertools.product(some, its))
            rule(
                "G19 A1 a group's day is the sum of its members' wins",
                all(within(amount, i, on(sure), on(maybe), read) for i, amount in enumerate(totals(line))),
                what,
            )
            rule(
                "G19 A1 a group's total is the sum of its members' wins",
                within(nanos(line["total_charged"]), 2, on(sure, dates), on(maybe, dates), read),
                what,
            )
            rule(
                "G19 B11 a group holds its members' open bids",
                v["held"] >= sum(days[k].surely_open(read) for k in on(sure))
                and nanos(line["total_held"]) >= sum(days[k].surely_open(read) for k in on(sure, dates)),
                what,
            )
            states = objects.shown(group, read)
            rule(
                "G2 G19 a group's spend shows its latest budgets",
                nanos(line["total_budget"]) in [s.get("total_budget") for s in states]
                and any(s.get("daily_budget", v["budget"]) == v["budget"] for s in states),
                what,
            )
            if group in objects.states and "/j" not in group and "late" not in group:
                ever = [
                    s for s, op in zip(objects.states[group][1:], objects.makers[group][1:]) if op["t"] <= read["t1"]
                ]
                rule(
                    "G4 a group's charged and held money is within its highest budgets",
                    v["charged"] + v["held"] <= max(s.get("daily_budget", INF) for s in ever)
                    and nanos(line["total_charged"]) + nanos(line["total_held"])
                    <= max(s.get("total_budget", INF) for s in ever),
                    what,
                )
    for read in log["report"]:
        if read["reply"] is not None:
            everything = list(itertools.product(names, dates))
            sums = [sum(totals(line)[i] for line in read["reply"]) for i in range(5)]
            rule(
                "A1 M34 a grouped report has every acknowledged win",
                all(within(sums[i], i, set(everything), everything, read) for i in range(5)),
                lambda: (read["c"], read["node"], read["t0"], sums),
            )
    for read in log["end-report"]:
        query = dict(term.split("=") for term in read["c"].split("&"))
        by, want = query["group_by"].split(","), defaultdict(lambda: NOTHING)
        period = "month" if "month" in by else "day"
        field = next((f for f in by if f not in ("day", "month")), None)
        for row in rows:
            state, win = (
                objects.states["campaigns/" + row["campaign"]][-1] | {"exchange": row["exchange"]},
                "correction" not in row["flags"],
            )
            date = (
                datetime.fromisoformat(row["bid_time"]).astimezone(ZoneInfo(query["time_zone"])).date().isoformat()
                if "time_zone" in query
                else row["day"]
            )
            key = state.get(field), date[: 7 if period == "month" else 10]
            want[key] = tuple(a + b for a, b in zip(want[key], (win, win and "late" in row["flags"], *row["n"][1:])))
        got = {(line.get(field), line[period]): totals(line) for line in read["reply"]}
        for key in {*got, *want}:
            rule(
                "M34 M60 F1 F6 G20 grouped, monthly and zoned reports sum the win log",
                got.get(key, NOTHING) == want[key],
                (read["c"], key, got.get(key), want[key]),
            )
    for call in log["delete"]:
        rule("A50 a deletion gets only the documented statuses", call["status"] in (0, 204, 404, 409, 503), call)
        figures["deletions"] += call["status"] == 204
    return reads


def check_budgets(bids, objects, faults, reads):
    """At each bid, what the exchange's own books show as surely charged or open must fit every budget over it."""
    events = []
    for bid in bids.values():
        ask, its = bid["ask"], bid["lines"]
        if ask["test"]:
            continue
        charges = list(itertools.accumulate(r["n"][1] for r in its))
        freed = min(
            [bid["lost"], bid["until"]] + [n["t0"] for n in bid["notices"] if n["effect"] and n["effect"][0] == "whole"]
        )
        in_time = its and "late" not in its[0]["flags"]
        levels = [(ask["t1"], bid["reserve"]), (max(freed, ask["t1"] + 1e-9), min(charges) if in_time else 0)]
        levels += [
            (max(row.get("seen", INF), levels[1][0] + 1e-9 * (i + 1)), min(charges[i:])) for i, row in enumerate(its)
        ]
        day = min(bid["days"]) if len(bid["days"]) == 1 else its[0]["day"] if in_time else None
        if any("after_final_day" in r["flags"] for r in its):
            levels = levels[:1] + [(levels[1][0], min(0, *charges))]
        events += [(t, level - (levels[i - 1][1] if i else 0), day, bid, not i) for i, (t, level) in enumerate(levels)]
    moves = defaultdict(lambda: ([], []))
    for t, change, day, bid, _ in sorted(events, key=lambda e: e[0]):
        side = moves[bid["cid"], day][change < 0]
        side.append((t, change + (side[-1][1] if side else 0)))
    credits = Counter()
    for row in (row for bid in bids.values() for row in bid["lines"] if "after_final_day" in row["flags"]):
        credits[row["campaign"], row["day"]] += min(0, row["n"][1])
    for read, line in reads:
        until = lambda side, t: side[i - 1][1] if (i := bisect_left(side, (t,))) else 0
        up, down = moves[line["campaign"], line["day"]]
        least = until(up, read["t0"]) + until(down, read["t1"]) + credits[line["campaign"], line["day"]]
        rule(
            "B6 M12 R16 charged and held money covers the exchange's books",
            nanos(line["charged"]) + nanos(line["held"]) >= least,
            lambda: (read["node"], read["t0"], least, line, faults.story(read["t0"] - 40, read["t1"])),
        )
    sums, names = Counter(), [path[10:] for path in objects.states if path.startswith("campaigns/")]
    ever = defaultdict(list)
    for name in names:
        for group in objects.groups_of(objects.states["campaigns/" + name][-1:]):
            ever[group].append(name)
    for t, change, day, bid, is_bid in sorted(events, key=lambda e: e[:2]):
        sums[bid["cid"], day] += change
        sums[bid["cid"]] += change
        if not is_bid:
            continue
        t0, path = bid["ask"]["t0"], "campaigns/" + bid["cid"]
        for scope in [path, *objects.groups_of(objects.in_force(path, t0, t))]:
            states = objects.in_force(scope, t0, t)
            daily, whole = (max(s.get(field, INF) for s in states) for field in ("daily_budget", "total_budget"))
            if min(daily, whole) == INF:
                continue
            own = (
                [bid["cid"]]
                if scope == path
                else [
                    n
                    for n in ever[scope]
                    if n[0] != "j" or scope in objects.groups_of(objects.in_force("campaigns/" + n, t0, t))
                ]
            )
            tag = "B2 B5 B6 M1 a campaign's" if scope == path else "R27 G4 G5 G8 G10 G17 a group's"
            for name, amount, most in [("total", sum(sums[n] for n in own), whole)] + [
                ("daily", sum(sums[n, day] for n in own), daily)
            ] * bool(day):
                if most < INF:
                    rule(
                        f"{tag} charges and open bids fit its {name} budget",
                        amount <= most,
                        lambda: (
                            scope,
                            bid["cid"],
                            bid["ask"]["node"],
                            round(t, 2),
                            bid["id"],
                            amount,
                            most,
                            faults.story(t - 10, t),
                        ),
                    )
                    nearest[scope, name] = max(nearest[scope, name], amount / max(1, most))
                    figures[
                        "bids in the last 5% of a " + ("campaign's budget" if scope == path else "group's budget")
                    ] += (amount > 0.95 * most)


def check_users(log, asks, bids, objects, faults):
    erasures, wins = defaultdict(list), defaultdict(list)
    for e in log["erase"]:
        rule("U37 an erasure gets only 200 or 503", e["status"] in (0, 200, 503), e)
        erasures[e["user"]].append((e["t0"], e["t1"] if e["status"] == 200 else INF))
        figures["erasures"] += e["status"] == 200
    scopes = lambda name: [
        (p, objects.states[p][1]["frequency_caps"][0])
        for p in ["campaigns/" + name, *objects.groups_of(objects.states["campaigns/" + name][1:2])]
        if "frequency_caps" in objects.states.get(p, [{}, {}])[1]
    ]
    for bid in bids.values():
        if bid["cid"][0] == "u" and bid["effects"]:
            for scope, _ in scopes(bid["cid"]):
                wins[scope, bid["ask"]["user"]].append(bid)
    uploads, sizes = log["upload"], {u["size"]: u for u in log["upload"]}
    for upload in uploads:
        upload["done"] = upload["t1"] if upload["status"] in (200, 409) else INF
        figures["audience uploads"] += 1
    for read in log["audience"]:
        if read["reply"]:
            upload = sizes.get(read["reply"]["members"] // 20)
            later = [
                u for u in uploads if upload and u["t0"] > upload["t1"] and u["status"] == 200 and u["t1"] < read["t0"]
            ]
            what = lambda: (
                brief(read),
                upload and {k: v for k, v in brief(upload).items() if k != "users"},
                [(round(u["t0"], 1), u["size"]) for u in later],
                faults.story(upload["t0"], upload["t1"]) if upload else None,
            )
            if rule("U29 an audience shows a list that was sent", upload and upload["t0"] < read["t1"], what):
                rule(
                    "U36 A1 a read of an audience is fresh"
                    if upload["done"] < INF
                    else "U36 R29 an upload that was given up undoes no later one",
                    not later,
                    what,
                )
                upload["seen"] = True
                if read["reply"]["ready"]:
                    upload["ready"] = min(upload.get("ready", INF), read["t1"])
    streaks = Counter()
    for ask in (a for a in asks if a["c"][0] == "u" and a["status"]):
        user, t0, t1, room = ask["user"], ask["t0"], ask["t1"], True
        what = lambda: (brief(ask), erasures[user], faults.story(t0 - 10, t1))
        if ask["bids"]:
            rule("U13 U14 no bid for an unknown user", user, what)
        for scope, cap in scopes(ask["c"]) if user else []:
            per = int(cap["per"][:-1]) * {"s": 1, "m": 60, "h": 3600, "d": 86400}[cap["per"][-1]]
            sure, maybe = [], 0
            allowed = [s["frequency_caps"][0]["impressions"] for s in objects.in_force(scope, t0, t1) if s]
            for win in wins[scope, user]:
                sent, acked = (min(e[k] for e in win["effects"].values()) for k in ("sent", "acked"))
                acked = min([acked] + [r.get("seen", INF) for r in win["lines"]])
                if (
                    acked + 2 < t0
                    and sent + per > t1 + 0.05
                    and not any(e0 < t1 and e1 > win["ask"]["t0"] - 0.5 for e0, e1 in erasures[user])
                ):
                    sure.append((win["id"], round(acked, 2)))
                maybe += (
                    bool(win["lines"])
                    and sent < t1
                    and acked + per > t0 - 1
                    and not any(e0 > win["ask"]["t1"] and e1 + 5 < t0 for e0, e1 in erasures[user])
                )
            room = room and maybe < min(allowed)
            if ask["bids"]:
                rule(
                    "R36 U16 U17 U19 U23 a cap holds 2 s after its last win",
                    len(sure) + len(ask["bids"]) <= max(allowed),
                    lambda: (scope, sure, len(ask["bids"]), what()),
                )
            figures["requests at a full cap"] += len(sure) >= max(allowed)
        if (
            scopes(ask["c"])
            and user
            and room
            and not faults.during(t0 - 5, t1)
            and not ask["stopped"]
            and t0 < log["probing"][0]["t"]
        ):
            streaks[ask["c"], user] = 0 if ask["bids"] else streaks[ask["c"], user] + 1
            rule("U16 U18 U38 a user under the cap gets bids?", streaks[ask["c"], user] < 8, what)
        if ask["bids"] and user and ask["c"] in ("ui0", "ub0"):
            since = max((u["t0"] for u in uploads if u.get("ready", INF) < t0), default=0)
            lists = [
                u
                for u in uploads
                if u["t0"] < t1 and (u["t1"] >= since or (u["done"] == INF and (u.get("seen") or u["t0"] > t0 - 60)))
            ]
            if ask["c"] == "ui0":
                rule(
                    "U29 U33 only a member of the list in force gets a bid",
                    any(user in u["users"] for u in lists),
                    what,
                )
                rule(
                    "U37 U39 an erased user is in no list",
                    any(
                        user not in u["users"] or not any(e0 > u["done"] and e1 + 2 < t0 for e0, e1 in erasures[user])
                        for u in lists
                        if user in u["users"]
                    )
                    or not any(user in u["users"] for u in lists),
                    what,
                )
            else:
                rule(
                    "U29 U33 a member of a blocked list gets no bid",
                    any(
                        user not in u["users"] or any(e0 < t1 and e1 > u["t0"] for e0, e1 in erasures[user])
                        for u in lists
                    ),
                    what,
                )


def check_switches(log, asks, faults):
    turns = {}
    for call in log["switch"]:
        turn = turns.setdefault(call["op"], {"body": call["body"], "t0": call["t0"], "done": INF, "arrived": INF})
        if call["status"] == 200:
            turn |= {"done": call["t1"], "arrived": min(faults.arrival(call), call["t1"])}
    turns = sorted(turns.values(), key=lambda turn: turn["t0"])
    stops = list(zip(turns[::2], turns[1::2] + [{"t0": INF, "done": INF}]))
    figures["stops"] = len(stops)
    for ask in asks:
        its = [
            (s, e)
            for s, e in stops
            if s["body"].get("region", faults.nodes[ask["node"]]["region"]) == faults.nodes[ask["node"]]["region"]
            and s["body"].get("exchange", ask["x"]) == ask["x"]
        ]
        ask["stopped"] = any(s["t0"] - 1 < ask["t1"] < e["done"] + 3 for s, e in its)
        if any(s["arrived"] + 2 < ask["t0"] and ask["t1"] < e["t0"] for s, e in its):
            rule("A23 a stop holds within 2 s", not ask["bids"], lambda: brief(ask))
    for read in log["bidding"]:
        if reply := read["reply"]:
            is_stopped = not reply["enabled"] or reply["stopped_regions"] or reply["stopped_exchanges"]
            may, must = (
                any(s[a] < read[c] and read[d] < e[b] for s, e in stops)
                for a, b, c, d in (("t0", "done", "t1", "t0"), ("done", "t0", "t0", "t1"))
            )
            rule("A23 reads of the switch are linearizable", may if is_stopped else not must, lambda: brief(read))


def check_gaps(log, asks, faults):
    """Campaigns with ample money, and no fault but of profiles nodes, one ledger node or one link."""
    runs, end = {}, log["probing"][0]["t"]
    for ask in (
        a for a in asks if re.fullmatch(r"g?a\d", a["c"]) and a["status"] and a["x"] != "slow" and a["t0"] < end
    ):
        spans = [s for s in faults.during(ask["t0"] - 6, ask["t1"]) if not all("profiles" in n for n in s["nodes"])]
        mild = len(spans) < 2 and all(
            s["how"] == "link" or (len(s["nodes"]) == 1 and "ledger" in min(s["nodes"])) for s in spans
        )
        key = ask["node"], ask["c"]
        if ask["bids"] or ask["stopped"] or not mild:
            runs.pop(key, None)
        else:
            runs.setdefault(key, []).append(ask["t0"])
        if mild:
            its = runs.get(key, [])
            rule(
                f"L3 L4 L5 U22 {'members of an order' if ask['c'][0] == 'g' else 'campaigns'} bid "
                "on through one ledger node's fault or one broken link?",
                len(its) < 5 or its[-1] - its[0] < 2,
                lambda: (key, round(its[0], 1), round(its[-1], 1), len(its), faults.story(its[0] - 6, its[-1])),
            )
    for call in log["try"] + log["notice"] + log["get"] + log["group-spend"] + log["spend"]:
        if not faults.during(call["t0"] - 8, call["t1"]) and not faults.changing and call["t0"] > log["setup"][0]["t"]:
            rule("A9 M4 no 503 without a fault?", call["status"] != 503, lambda: brief(call))


def check_return(log, reads, objects, faults, setup):
    window = max([setup["options"]["window"]] + [s["seconds"] for s in log["setting"] if s["name"] == "win_window"])
    longest = max(s["seconds"] for s in log["setting"] if s["name"] == "max_billing_window")
    last = defaultdict(float)
    for read, line in reads:
        for kind, amount in (
            ("ordinary", nanos(line["held"]) - nanos(line["held_long"])),
            ("long", nanos(line["held_long"])),
        ):
            if amount:
                last[line["campaign"], kind] = max(last[line["campaign"], kind], read["t0"])
    for (name, kind), t in last.items():
        stops = []
        for path in ["campaigns/" + name, *objects.groups_of(objects.states["campaigns/" + name][-1:])]:
            states = objects.states.get(path, [{}, {"status": "active"}])
            version = max((v for v in range(1, len(states)) if states[v]["status"] == "active"), default=0) + 1
            stops += [objects.makers[path][version]["done"]] if version < len(states) else []
        if stops:
            took = t - min(stops) - faults.outage(min(stops), t) - window - longest * (kind == "long")
            worst(f"{kind} money back, past its window", took)
            rule(
                f"B4 R4 W11 W13 {kind} money returns in time?",
                took <= 42,
                lambda: (name, round(min(stops), 1), round(t, 1), round(took, 1), faults.story(min(stops) - 10, t)),
            )


def judge(log, folder=None):
    (setup,), ledgers = log["setup"], log["end"][0]["ledgers"]
    errors = [
        f"{path.name} {line[:300]}"
        for path in (folder.glob("cluster/logs/*.log") if folder else [])
        for line in open(path, errors="replace")
        if " ERROR " in line
        and not re.search(
            "Failed appendEntries|No space left"
            + "|not a member|no longer a member|leader-watch" * bool(log["listed"])
            + "|Cannot write" * any(sick["how"] == "full" for sick in log["sick"]),
            line,
        )
    ]
    rule("L17 no node logs an error?", not errors, (len(errors), errors[:3]))
    for kept in (
        {path.name for path in folder.glob(f"cluster/data/{ledgers[0]}/*") if path.name.startswith(("history", "win"))}
        if folder
        else []
    ):
        copies = [
            b"".join(
                path.read_bytes() for path in sorted(folder.glob(f"cluster/data/{name}/{kept}/*")) if path.is_file()
            )
            for name in ledgers
        ]
        rule(
            "L14 every replica has the same win log and history, byte for byte",
            len(set(copies)) == 1,
            (kept, list(map(len, copies))),
        )
    rule("L1 no node ends by itself", not log["died"], log["died"])
    rule(
        "L1 L37 every node is ready in the end, and every change of members ends",
        not log["mended"][0]["unready"] + log["mended"][0]["stuck"],
        (log["readiness"], log["members"][-2:]),
    )
    rule("R19 the spools empty", not log["settled"][0]["waiting"])
    for kind in [k for k in log if k.startswith("end-")]:
        log[kind] = [r for r in log[kind] if r["reply"] is not None]
        for name in {r["c"] for r in log[kind]}:
            same = [
                [
                    {k: v for k, v in line.items() if k != "final"}
                    for line in (r["reply"] if isinstance(r["reply"], list) else [r["reply"]])
                ]
                for r in log[kind]
                if r["c"] == name
            ]
            rule(
                "L14 every replica reads the same",
                len(same) == len(ledgers) and all(each == same[0] for each in same),
                (kind, name, len(same)),
            )
    deleted = {call["c"] for call in log["delete"]}
    for kind in (
        "get",
        "spend",
        "spends",
        "group-spend",
        "report",
        "list",
        "bidding",
        "money",
        "funnel",
        "audience",
        "live",
        "details",
    ):
        for read in log[kind]:
            figures["reads"] += 1
            excused = read["status"] == 404 and (read["c"] in deleted or read["c"] == "advertisers/late")
            rule("A4 a read gets only 200 or 503", read["status"] in (0, 200, 503) or excused, lambda: brief(read))
    faults, asks = Faults(log, setup), sorted(log["ask"], key=lambda a: a["t0"])
    ops = gather_ops(log, faults)
    objects = Objects(log, ops, faults)
    rates = check_table(log, "rates", ops["rates"], faults, lambda body: Decimal(body["rates"]["EUR"]))
    models = check_table(log, "models/shade", ops["models/shade"], faults, lambda body: Decimal(body["default"]))
    check_switches(log, asks, faults)
    bids = check_bids(log, asks, objects, faults, rates, models, setup)
    rows = check_wins(log, faults, bids, objects, setup)
    check_tails(log, rows, bids)
    reads = check_spend(log, rows, bids, objects, faults, setup)
    check_budgets(bids, objects, faults, reads)
    check_users(log, asks, bids, objects, faults)
    check_agency(log)
    check_events(log, bids, rows, reads, objects, faults)
    check_live(log, asks, faults)
    check_leaders(log)
    check_return(log, reads, objects, faults, setup)
    check_gaps(log, asks, faults)
    figures.update({f"fault {how}": count for how, count in Counter(s["how"] for s in faults.spans).items()})
    figures.update({"bids": len(bids), "elections": len(log["leader"]), "changes of members": len(log["changed"])})
    worst("longest stall of the load", max((s["t1"] - s["t0"] for s in log["stall"]), default=0))


def read_log(folder):
    log = defaultdict(list)
    for line in open(folder / "record.jsonl"):
        entry = json.loads(line)
        log[entry["k"]].append(entry)
    return log


def main():
    folder, show = Path(sys.argv[1]), int(sys.argv[sys.argv.index("--show") + 1]) if "--show" in sys.argv else 2
    judge(read_log(folder), folder)
    verdict = {"judged": judged, "broken": {k: len(v) for k, v in broken.items()}, "figures": figures}
    (folder / "verdict.json").write_text(json.dumps(verdict))
    for name in sorted(judged):
        if name in broken or "--all" in sys.argv:
            print(f"{len(broken.get(name, [])):6} of {judged[name]:7}  {name}")
        for case in broken.get(name, [])[: 1 if name.startswith("R6") and "--show" not in sys.argv else show]:
            print("         ", str(case)[:1300])
    print(
        dict(sorted(figures.items()))
        if "--all" in sys.argv
        else {
            k: v for k, v in sorted(figures.items()) if re.match("bids|wins|fault|last|late a|.*back|chang|elec|del", k)
        }
    )
    print("nearest to a budget:", {f"{k[0]} {k[1]}": round(v, 3) for k, v in nearest.items() if v > 0.3})
    failed = [name for name in broken if not name.endswith("?")]
    print(f"{len(judged) - len(broken)} of {len(judged)} rules held" + "".join(f"; not {name}" for name in failed))
    return bool(failed)


if __name__ == "__main__":
    sys.exit(main())
