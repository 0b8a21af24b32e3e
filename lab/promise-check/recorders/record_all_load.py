#!/usr/bin/env python3
"""Uses every feature at once on a small cluster, under seeded faults, and records each call for record_all_check.py.

    record_all_load.py --seed 1 --out DIR [--shards 3 --regions 3] [--midnight 60] [--members] [--redis]
    record_all_check.py DIR

It has what record_load.py lacks: orders and advertisers, joinings, deletions, long windows, feedback, euros and
changing rates, protobuf, caps, audiences and erasures, modifiers, models and `lowest_cost`, and changes of members.
The parts that README.md lists add fees, clicks and conversions, live audiences, and moves of the leaders.
`--midnight` ends a month. Each write carries a tag, so that every version can be traced to its request.
"""

import argparse
import asyncio
import calendar
import itertools
import json
import random
import resource
import shutil
import signal
import struct
import subprocess
import time
from collections import deque
from decimal import ROUND_DOWN, Decimal
from pathlib import Path

import record_load
from record_events_load import Events, ad
from record_fees_load import Fees, some_fees
from record_lead_load import Leaders
from record_live_load import SYNC_URL, TTLS, LiveAudiences
from record_load import NANO, Fleet, Http, now, shifted_clock
from record_ports import free_ports
from record_stores import Store

EXCHANGES = """
- {name: euro, currency: EUR, bid_feedback: true, sync_url: "SYNC_URL"}
- {name: slow, billing_window: 25s, bid_feedback: true, final_losses: true}
"""
AMPLE, BID = 10**4 * NANO, 2 * 10**6
USERS = [f"aaaaaaaa-0000-4000-8000-{number:012d}" for number in range(1, 25)]
MODIFIERS = [
    {"targeting": {"countries": ["CAN"]}, "factor": "0.5"},
    {"targeting": {"device_types": ["tablet"]}, "factor": "0.8"},
]
NDJSON = {"Content-Type": "application/x-ndjson"}


def varint(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + varint(value >> 7)


def encode(message):
    out = b""
    for number, values in message.items():
        for value in values if isinstance(values, list) else [] if values is None else [values]:
            if isinstance(value, int):
                out += varint(number << 3) + varint(value)
            elif isinstance(value, float):
                out += varint(number << 3 | 1) + struct.pack("<d", value)
            else:
                body = encode(value) if isinstance(value, dict) else value.encode()
                out += varint(number << 3 | 2) + varint(len(body)) + body
    return out


def decode(data):
    at, fields = 0, {}

    def number():
        nonlocal at
        value = shift = 0
        while True:
            at += 1
            value, shift = value | (data[at - 1] & 127) << shift, shift + 7
            if data[at - 1] < 128:
                return value

    while at < len(data):
        key = number()
        value = {1: 8, 5: 4}.get(key & 7) or number()
        if key & 7:
            value, at = data[at : at + value], at + value
        fields.setdefault(key >> 3, []).append(value)
    return fields


def as_protobuf(r):
    imps = [
        {1: i["id"], 2: {1: 300, 2: 250}, 8: i.get("bidfloor"), 14: i.get("exp")}
        | ({20: {1: float(i["qty"]["multiplier"])}} if "qty" in i else {})
        for i in r["imp"]
    ]
    told = [
        {2: f["creative_status_code"], 4: {1: f["event_notification_token"]["payload"]}}
        for f in r.get("ext", {}).get("bid_feedback", [])
    ]
    device = {4: {3: r["device"]["geo"]["country"]}, 18: r["device"]["devicetype"], 20: r["device"].get("ifa")}
    message = {1: r["id"], 2: imps, 3: {3: r["site"]["domain"]}, 5: device, 7: r["at"], 8: r["tmax"], 15: r["test"]}
    message |= {6: {2: r["user"]["buyeruid"]}} if "user" in r else {}
    return encode(message | {1018: {1: told} if told else None})


def from_protobuf(body):
    answer, bids = decode(body), []
    for fields in (decode(bid) for seat in answer[2] for bid in decode(seat)[1]):
        names = {"id": 1, "impid": 2, "adm": 6, "cid": 9, "burl": 22, "lurl": 23}
        bid = {name: fields[number][0].decode() for name, number in names.items() if number in fields}
        bid |= {"price": repr(struct.unpack("<d", fields[3][0])[0]), "exp": fields[21][0]}
        if token := decode(fields.get(1014, [b""])[0]).get(8):
            bid["ext"] = {"event_notification_token": {"payload": decode(token[0])[1][0].decode()}}
        bids.append(bid)
    return {"cur": answer.get(4, [b"USD"])[0].decode(), "seatbid": [{"bid": bids}]}


class Members(Fleet):
    gone = frozenset()

    def named(self, role=None, region=None):
        return [name for name in super().named(role, region) if name not in self.gone]


class Run(record_load.Run):
    def __init__(self, o):
        self.o, self.http, self.serial, self.out = o, Http(), itertools.count(1), Path(o.out).resolve()
        self.orders = self.out / "orders"
        self.orders.mkdir(parents=True)
        self.record = open(self.out / "record.jsonl", "w")
        self.rng, self.fault_rng = random.Random(o.seed), random.Random(f"faults {o.seed}")
        snapshots = f" -Dtamberlane.snapshot-every-bytes={o.snapshot}" if o.snapshot else ""
        env = {"TAMBERLANE_JAVA_OPTS": "-Xmx500m -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2" + snapshots}
        self.shift = 0
        if o.midnight:
            year, month = time.gmtime()[:2]
            first = calendar.timegm((year + month // 12, month % 12 + 1, 1, 0, 0, 0))
            self.shift = int(first - time.time()) - o.midnight - 30
            env |= shifted_clock(self.shift)
        if {"slow", "hang", "full"} & set(o.faults.split(",")):
            source, library = record_load.DISK_SHIM, self.out / "disk.so"
            subprocess.run(["gcc", "-O2", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
            env |= {"LD_PRELOAD": f"{library} {env.get('LD_PRELOAD', '')}".strip(), "DISK_FAULTS": str(self.orders)}
        self.fleet = Members(self.out / "cluster", env)
        self.tasks, self.loading, self.editing, self.reading = set(), True, True, True
        self.weights, self.version, self.rows, self.bills = {}, {}, {}, {}
        self.busy, self.bad_disk, self.cuts, self.leaders, self.recent = set(), None, 0, {}, []
        self.models = itertools.count(1)
        self.feedback = {"euro": deque(), "slow": deque()}
        self.last_notice = self.fault_end = float("inf")
        together = [("gd", "k"), ("gt", "k"), ("gn", "go"), ("gp", "gq"), ("gj", "gk", "j"), ("gl",)]
        self.sharp = {kind for kinds in self.rng.sample(together, 4) for kind in kinds}
        self.fees, self.events, self.live, self.lead = Fees(self), Events(self), LiveAudiences(self), Leaders(self)

    def tag(self):
        return next(self.serial) % 10**6

    # Campaigns and groups. The first letter of a name says what is done to it.

    async def create(self):
        rng, groups, rows = self.rng, {}, self.rows
        hours = (9 - time.gmtime(time.time() + self.shift).tm_hour + 11) % 24 - 11
        self.zone = "UTC" if self.o.midnight or not hours else f"Etc/GMT{-hours:+d}"
        tight = lambda: self.tagged(BID * rng.randint(30, 300))

        def group(path, advertiser=None, **fields):
            owner = {"advertiser": advertiser} if advertiser else {}
            groups[path] = {"status": "active", "time_zone": self.zone} | owner | fields

        def add(kind, count, weight, features=True, **fields):
            for number in range(count):
                name, cpm = f"{kind}{number}", rng.choice(["0.75", "2.00", "3.333333", "6.50"])
                row = record_load.campaign(name, self.tagged(AMPLE), cpm, time_zone=self.zone, creatives=[ad(name)])
                row |= some_fees(rng) if rng.random() < 0.6 else {}
                if features and rng.random() < 0.4:
                    row["bid_modifiers"] = MODIFIERS
                if features and rng.random() < 0.25:
                    row["bid_model"] = "shade"
                if features and rng.random() < 0.2:
                    row |= {"bid_strategy": "lowest_cost", "min_bid_cpm": "0.60"}
                for field, value in fields.items():
                    value = value() if callable(value) else value
                    row[field] = row[field] | value if field == "targeting" else value
                rows[name], self.weights[name] = row, weight * rng.choice([0.3, 1, 1, 3])

        group("advertisers/total", total_budget=tight())
        group("advertisers/daily", daily_budget=tight())
        group("advertisers/capped", frequency_caps=[{"impressions": 4, "per": "20s"}])
        group("advertisers/toggled")
        group("advertisers/raced", daily_budget=self.tagged(AMPLE))
        group("orders/d0", "acme", daily_budget=tight())
        group("orders/t0", "acme", total_budget=tight())
        group("orders/d1", "total", daily_budget=tight())
        group("orders/t1", "daily", total_budget=tight(), daily_budget=tight())
        group("orders/j0", "acme", total_budget=tight())
        group("orders/j1", "acme", daily_budget=tight())
        group("orders/x0", "acme")
        group("orders/x1", "acme", daily_budget=self.tagged(AMPLE))
        group("orders/r0", "acme", daily_budget=self.tagged(AMPLE))
        group("orders/c0", "capped", frequency_caps=[{"impressions": 2, "per": "10s"}])
        group("orders/ample", "acme", daily_budget=self.tagged(AMPLE), total_budget=self.tagged(AMPLE))
        add("d", 4, 2, daily_budget=tight)
        add("t", 3, 2, total_budget=tight)
        add("a", 3, 2, features=False)
        add("e", 2, 1, daily_budget="300.00", pacing="even", bid_strategy="lowest_cost", min_bid_cpm="0.10")
        add("p", 6, 1)
        add("c", 2, 2)
        add("r", 2, 2, features=False)
        add("j", 8, 1)
        add("k", 4, 0.7, order=lambda: rng.choice(["ample", "t0", "d0"]))
        add("gd", 4, 1.5, order="d0")
        add("gt", 4, 1.5, order="t0", daily_budget=lambda: self.tagged(BID * rng.choice([200, 10**6])))
        add("gn", 3, 1.5, order="d1", advertiser="total")
        add("go", 3, 1.5, advertiser="total")
        add("gp", 3, 1.5, order="t1", advertiser="daily")
        add("gq", 2, 1.5, advertiser="daily")
        add("gj", 2, 1.5, order="j0")
        add("gk", 2, 1.5, order="j1")
        add("gx", 3, 1.5, order="x0")
        add("gy", 3, 1.5, order="x1")
        add("gz", 3, 1.5, advertiser="toggled")
        add("gr", 2, 1, order="r0")
        add("gs", 2, 1, advertiser="raced")
        add("ga", 3, 1, order="ample")
        add("gl", 3, 1, advertiser="late")
        add("uo", 2, 2, order="c0", advertiser="capped")
        add("ua", 2, 2, advertiser="capped", frequency_caps=[{"impressions": 3, "per": "15s"}])
        add("ud", 2, 1.5, frequency_caps=[{"impressions": 6, "per": "24h"}])
        add("ui", 1, 4, targeting={"audiences": ["list"]})
        add("ub", 1, 4, targeting={"blocked_audiences": ["list"]})
        add("f", 1, 2, features=False)
        add("m", 1, 1, features=False)
        for kind, field in (("vi", "audiences"), ("vb", "blocked_audiences")):
            names = iter(TTLS)
            add(kind, len(TTLS), 0.2, targeting=lambda: {field: [next(names)]})
        await asyncio.gather(self.fees.prepare(), self.live.prepare())
        await asyncio.gather(self.set_rates(patient=True), self.set_model(patient=True), self.set_audience())
        await asyncio.gather(*(self.edit(path, "PUT", body, patient=True) for path, body in groups.items()))
        await asyncio.gather(*(self.edit(f"campaigns/{n}", "PUT", row, patient=True) for n, row in rows.items()))
        self.groups = groups

    async def edit(
        self, path, method, body, if_match=None, keyed=True, patient=False, read=None, raw=None, query="", token=None
    ):
        """With a key it also goes to other nodes after a refusal or silence, and at times much later."""
        op, rng = next(self.serial), self.rng
        headers = {"Idempotency-Key": f"k{op}"} if keyed else {}
        headers |= {} if if_match is None else {"If-Match": f'"{if_match}"'}
        headers |= {"Tamberlane-Fence": read["position"]} if read else {}
        headers |= {"Content-Type": "text/csv"} if raw else {}
        headers |= {"Authorization": f"Bearer {token}"} if token else {}
        terms = {"if_match": if_match, "keyed": keyed, "read": read, "limited": bool(token)}
        self.note("op", op=op, t=now(), c=path, method=method, body=body, **terms)

        async def attempt():
            node, wait = self.ledger(), 12 if patient else rng.choice([0.05, 0.7, 3, 12, 12])
            answer = await self.admin(node, method, f"/v1/{path}{query}", raw or body, headers, wait)
            reply = answer.json() if answer.status and not answer.error else None
            if reply and answer.status < 300:
                self.version[path] = max(self.version.get(path, 0), reply["version"])
            self.note("try", op=op, node=node, reply=reply, **answer.times())
            return reply is not None and answer.status != 503

        async def again():
            await asyncio.sleep(rng.uniform(0.5, 25))
            if self.editing:
                await attempt()

        tries = set()
        for turn in range(300 if patient else 4 if keyed else 1):
            tries.add(self.spawn(attempt()))
            done, tries = await asyncio.wait(tries, timeout=0.6 if keyed else None, return_when="FIRST_COMPLETED")
            if any(task.result() for task in done):
                if keyed and rng.random() < 0.2:
                    self.spawn(again())
                return
            await asyncio.sleep(min(2, 0.2 * (turn + 1)))

    async def rest(self, least, most):
        await asyncio.sleep(self.rng.uniform(least, most))
        return self.editing

    async def refill(self, path, field):
        """Keeps a small budget running out: sets it a little above or below what is taken, and seldom lifts it."""
        rng, is_group = self.rng, not path.startswith("camp")
        while await self.rest(3, 14):
            line = await self.read(*(("group-spend", path) if is_group else ("spend", path[10:])), f"/v1/{path}/spend")
            if not line:
                continue
            prefix = "total_" if is_group and field == "total_budget" else ""
            charged, held = (int(Decimal(line[prefix + k]) * NANO) for k in ("charged", "held"))
            if field == "total_budget" and not is_group:
                money = await self.read("money", path[10:], f"/v1/{path}/money")
                charged = int(Decimal(money["charged_all_days"]) * NANO) if money else charged
            more = rng.randint(5, 60) * BID * (1 + 2 * is_group)
            amount = charged + int(held * rng.choice([0, 0.3, 0.6, 1])) + more * (rng.random() < 0.85)
            if rng.random() < 0.06 and is_group:
                await self.edit(path, "PATCH", {field: None, "name": f"n{self.tag()}"})
                await asyncio.sleep(rng.choice([0, 0, 1]))
            await self.edit(path, "PATCH", {field: self.tagged(amount)}, patient=True)

    async def toggle(self, path):
        while await self.rest(1, 5):
            ways = [
                ({"status": "paused"}, {"status": "active"}),
                ({"status": "archived"}, {"status": "active"}),
                ({"daily_budget": self.tagged(0)}, {"daily_budget": self.tagged(AMPLE)}),
                ({"total_budget": self.tagged(0)}, {"total_budget": None}),
                ({"total_budget": self.tagged(20 * BID)}, {"total_budget": self.tagged(AMPLE)}),
            ] + [({"end_time": "2020-01-01T00:00:00Z"}, {"end_time": None})] * (not path.startswith("adv"))
            stop, start = self.rng.choice(ways)
            await self.edit(path, "PATCH", stop, patient=True)
            await asyncio.sleep(self.rng.uniform(2.5, 6))
            await self.edit(path, "PATCH", start, patient=True)

    async def move_cap(self, path, per):
        while await self.rest(3, 12):
            cap = {"impressions": self.rng.randint(1, 5), "per": per}
            await self.edit(path, "PATCH", {"frequency_caps": [cap], "name": f"n{self.tag()}"}, patient=True)

    async def look(self, path):
        """Reads an object, for a fence."""
        node = self.ledger()
        answer = await self.admin(node, "GET", f"/v1/{path}", timeout=3)
        reply = answer.json() if answer.status == 200 and not answer.error else None
        self.note("get", c=path, node=node, reply=reply, **answer.times())
        if reply:
            self.version[path] = max(self.version.get(path, 0), reply.get("version", 0))
            position = answer.headers.get("tamberlane-position")
            return {"version": reply.get("version"), "position": position, "t1": answer.t1}

    async def conditions(self, path):
        way, read = self.rng.random(), None
        if way < 0.45:
            read = await self.look(path)
            await asyncio.sleep(self.rng.choice([0, 0, 0.3, 2]))
        return {
            "read": read,
            "if_match": self.version.get(path) if way > 0.8 else None,
            "keyed": self.rng.random() < 0.6,
        }

    async def race(self, path):
        """One of several writers, with and without fences, versions and keys."""
        rng, is_campaign = self.rng, path.startswith("camp")
        while await self.rest(0, 5):
            budget = lambda: self.tagged(AMPLE * rng.randint(1, 9))
            changes = [
                {"daily_budget": budget()},
                {"total_budget": budget()},
                {"daily_budget": budget(), "total_budget": None},
                {"daily_budget": budget(), "status": rng.choice(["paused", "active", "active"])},
                {"name": f"n{self.tag()}"},
                {"name": f"n{self.tag()}", "status": "active"},
            ]
            if is_campaign:
                factor = {
                    "targeting": {"countries": ["CAN"]},
                    "factor": f"0.{rng.randint(3, 9)}{self.tag() % 9999:04d}1",
                }
                changes += [{"bid_cpm": f"{rng.randint(1, 4)}.{self.tag():06d}"}, {"bid_modifiers": [factor]}] * 2
            if not is_campaign and rng.random() < 0.12:
                await self.edit(
                    path, "PUT", self.groups[path] | {"daily_budget": budget()}, **await self.conditions(path)
                )
            else:
                await self.edit(path, "PATCH", rng.choice(changes), **await self.conditions(path))

    async def set_rates(self, patient=False):
        how = {"patient": True} if patient else await self.conditions("rates")
        await self.edit("rates", "PUT", {"rates": {"EUR": f"1.{self.rng.randint(10, 17)}{self.tag():06d}1"}}, **how)

    async def set_model(self, patient=False):
        """The default is the tag, and a row has half of it."""
        factor = Decimal(f"0.{self.rng.randint(5, 9)}{next(self.models):03d}2")
        table = f"country,factor\nMEX,{factor / 2}\n".encode()
        how = {"patient": True} if patient else await self.conditions("models/shade")
        await self.edit("models/shade", "PUT", {"default": str(factor)}, raw=table, query=f"?default={factor}", **how)

    async def every(self, least, most, job):
        while await self.rest(least, most):
            await job()

    async def set_audience(self):
        """The number of members tells the lists apart. An upload that is not confirmed is followed by another list."""
        for _ in range(100):
            self.uploads = getattr(self, "uploads", 0) + 1
            users = self.rng.sample(USERS, 12)
            body = "\n".join(users + [f"filler-{number}" for number in range(20 * self.uploads)]).encode()
            node, kind = self.ledger(), {"Content-Type": "text/plain"}
            answer = await self.admin(node, "PUT", "/v1/audiences/list/members", body, kind, self.rng.choice([1.5, 12]))
            self.note("upload", users=users, size=self.uploads, node=node, **answer.times())
            if answer.status == 200:
                self.listed = users
                return
            await asyncio.sleep(1)

    async def erase(self, user=None):
        user, node = user or self.rng.choice(USERS), self.ledger()
        answer = await self.admin(node, "DELETE", f"/v1/users/{user}")
        self.note("erase", user=user, node=node, **answer.times())

    async def join(self, name):
        if await self.rest(5, self.o.seconds):
            await self.edit(f"campaigns/{name}", "PATCH", {"order": self.rng.choice(["j0", "j1"])}, patient=True)

    async def late_record(self):
        """An advertiser that has spent for a while gets its first budget."""
        if await self.rest(10, self.o.seconds * 0.7):
            body = {"status": "active", "time_zone": self.zone, "total_budget": self.tagged(200 * BID)}
            self.groups["advertisers/late"] = body
            await self.edit("advertisers/late", "PUT", body, patient=True)
            await self.refill("advertisers/late", "total_budget")

    async def drain(self, name):
        """Stops a busy campaign for good, times its held money down to zero, and deletes it if it can."""
        deletes = name[0] == "k"
        await asyncio.sleep(
            self.rng.uniform(8, self.o.midnight - 10 if deletes and self.o.midnight else self.o.seconds)
        )
        self.weights[name] = 0.05
        await self.edit(f"campaigns/{name}", "PATCH", {"status": "archived" if deletes else "paused"}, patient=True)
        while self.reading:
            await self.read("spend", name, f"/v1/campaigns/{name}/spend")
            if deletes and self.o.midnight:
                node = self.ledger()
                answer = await self.admin(node, "DELETE", f"/v1/campaigns/{name}")
                self.note("delete", c=name, node=node, **answer.times())
                if answer.status in (204, 404):
                    return
            await asyncio.sleep(1.5)

    async def switches(self):
        while await self.rest(20, 60):
            scope = self.rng.choice([{}, {"exchange": "euro"}, *({"region": r} for r in self.regions)])
            for enabled in (False, True):
                op = next(self.serial)
                while True:
                    node, body = self.ledger(), {"enabled": enabled, **scope}
                    answer = await self.admin(node, "PUT", "/v1/bidding", body, {"Idempotency-Key": f"k{op}"}, 3)
                    self.note("switch", op=op, body=body, node=node, **answer.times())
                    if answer.status == 200:
                        break
                    await asyncio.sleep(0.2)
                await asyncio.sleep(3)

    def set_setting(self, name, value):
        path = self.fleet.dir / "fleet.yaml"
        lines = [line for line in path.read_text().split("\n") if not line.startswith(name + ":")]
        path.with_suffix(".new").write_text("\n".join(lines + [f'{name}: "{value}s"', ""]))
        path.with_suffix(".new").replace(path)
        self.note("setting", t=now(), name=name, seconds=value)

    async def change_windows(self):
        while await self.rest(4, 25):
            choices = [("max_billing_window", [30, 40, 50]), ("win_window", [6, 10, 16])]
            name, values = self.fault_rng.choice(choices)
            self.set_setting(name, self.fault_rng.choice(values))

    # Reads.

    async def read(self, kind, name, path, node=None, lines=False):
        node = node or self.ledger()
        answer, reply = await self.admin(node, "GET", path, timeout=30 if lines else 12), None
        if answer.status == 200 and not answer.error:
            reply = answer.lines() if lines else answer.json()
        problem = {} if answer.status in (0, 200) else {"problem": answer.body.decode()[:300]}
        self.note(kind, c=name, node=node, path=path, reply=reply, **answer.times(), **problem)
        return reply

    def reports(self):
        kinds = ["order", "advertiser", "exchange", "month", "day", "order,month", "advertiser,month", "exchange,month"]
        zoned = ["exchange", "order,month", "advertiser"]
        return [f"group_by={k}" for k in kinds] + [
            f"group_by={k}&time_zone={z}" for k in zoned for z in ("UTC", "America/New_York")
        ]

    async def reads(self):
        rng, names = self.rng, list(self.weights)
        raced = ["orders/r0", "advertisers/raced", "campaigns/r0", "campaigns/r1", "rates", "models/shade"]
        while self.reading:
            await asyncio.sleep(rng.expovariate(30 if self.loading else 6))
            way, name, group = rng.random(), rng.choice(names), rng.choice(list(self.groups))
            if self.recent and rng.random() < 0.5:
                name = self.recent[-1]
                group = f"orders/{self.rows[name]['order']}" if "order" in self.rows[name] else group
            if way < 0.3:
                self.spawn(self.read("spend", name, f"/v1/campaigns/{name}/spend"))
            elif way < 0.6:
                self.spawn(self.read("group-spend", group, f"/v1/{group}/spend"))
            elif way < 0.82:
                self.spawn(self.look(rng.choice(raced * 3 + [group] * 6)))
            elif way < 0.88:
                self.spawn(self.read("audience", None, "/v1/audiences/list"))
            elif way < 0.90:
                kind = rng.choice(["orders", "advertisers"])
                self.spawn(self.read("list", kind, f"/v1/{kind}"))
            elif way < 0.92:
                self.spawn(self.read("bidding", None, "/v1/bidding"))
            elif way < 0.94:
                self.spawn(self.read("money", name, f"/v1/campaigns/{name}/money"))
            elif way < 0.955:
                self.spawn(self.read("funnel", name, f"/v1/campaigns/{name}/funnel"))
            elif way < 0.985:
                query = rng.choice(self.reports())
                self.spawn(self.read("report", query, f"/v1/spend?{query}&{self.days}", lines=True))
            else:
                self.spawn(self.read("spends", None, "/v1/spend?" + self.days, lines=True))

    # The exchanges.

    async def traffic(self):
        rng, bidders, due = self.rng, self.fleet.named("bidder"), now()
        while self.loading:
            shares, until = [rng.random() ** 2 + 0.05 for _ in bidders], now() + rng.uniform(3, 12)
            rate, names = self.o.rate * rng.choice([0.4, 1, 1, 1.6]), list(self.weights)
            weights = list(itertools.accumulate(self.weights[n] * rng.choice([0, 0.2, 1, 1, 5]) for n in names))
            while self.loading and now() < until:
                due = max(due + 3 / rate, now() - 0.1)
                await asyncio.sleep(due - now())
                for name in rng.choices(names, cum_weights=weights, k=3):
                    self.spawn(self.auction(rng.choices(bidders, shares)[0], name))

    async def auction(self, bidder, name, probe=None):
        rng, node = self.rng, self.fleet.nodes[bidder]
        exchange = probe["x"] if probe else rng.choices(["default", "final-losses", "euro", "slow"], [4, 2, 4, 1.5])[0]
        imps = [
            {"id": str(n), "banner": {"w": 300, "h": 250}} for n in range(1 if probe else rng.choice([1, 1, 1, 2, 4]))
        ]
        for imp in [] if probe else imps:
            imp |= {"qty": {"multiplier": rng.choice([0.5, 2, 2.5, 7])}} if rng.random() < 0.1 else {}
            imp |= {"bidfloor": 0.1} if rng.random() < 0.2 else {}
            imp |= {"exp": rng.choice([20, 28])} if rng.random() < 0.15 else {}
        user = probe["user"] if probe else rng.choice(USERS + [None])
        device = {"geo": {"country": rng.choice(["USA", "CAN", "MEX"])}, "devicetype": rng.choice([2, 4, 5])}
        request = {
            "id": f"q{next(self.serial)}",
            "tmax": 300 if probe else rng.choice([80, 120, 300]),
            "at": rng.choice([1, 2, 2]),
            "imp": imps,
            "site": {"domain": f"{name}.example"},
            "device": device | ({"ifa": user.upper() if rng.random() < 0.2 else user} if user else {}),
            "test": int(not probe and rng.random() < 0.01),
        }
        if probe and probe.get("is_browser"):
            request |= {"device": device, "user": {"buyeruid": user}}
        binary, opted_out = rng.random() < 0.3, bool(probe and probe.get("opted_out"))
        regs = {} if binary else rng.choice([{}, {"gdpr": 0}, {"us_privacy": "1YNN"}])
        binary, regs = (False, {"us_privacy": "1YYN"}) if opted_out else (binary, regs)
        request |= {"regs": regs} if regs else {}
        queue, told = self.feedback.get(exchange), []
        while queue and len(told) < 20:
            told.append(queue.popleft())
        if told:
            entries = [{"creative_status_code": c, "event_notification_token": {"payload": p}} for _, c, p, _ in told]
            request["ext"] = {"bid_feedback": entries}
        body = as_protobuf(request) if binary else json.dumps(request).encode()
        kind = {"Content-Type": "application/x-protobuf" if binary else "application/json"}
        answer = await self.http.call(node["bid_port"], "POST", node["paths"][exchange], body, kind, timeout=2)
        for bid, code, _, frees in told:
            self.note("feedback", bid=bid, code=code, frees=frees, node=bidder, **answer.times())
        bids, currency = [], None
        if answer.status == 200 and not answer.error:
            reply = from_protobuf(answer.body) if binary else answer.json()
            currency = reply.get("cur", "USD")
            for made in reply["seatbid"][0]["bid"]:
                imp = imps[int(made["impid"])]
                bid = {"id": made["id"], "cid": made["cid"], "imp": made["impid"], "cpm": str(made["price"])}
                bid |= {"exp": made["exp"], "asked_exp": imp.get("exp", 0), "floor": imp.get("bidfloor", 0)}
                bids.append(bid | {"qty": imp.get("qty", {}).get("multiplier", 1)})
                if not probe:
                    self.outcome(bids[-1], made, bidder, exchange, request["test"])
                    self.events.served(bids[-1], made["adm"])
        facts = {k: request[k] for k in ("id", "tmax", "at", "test")} | {
            "user": user,
            "binary": binary,
            "cur": currency,
            "regs": regs,
            "opted_out": opted_out,
        }
        facts |= {"country": device["geo"]["country"], "device": device["devicetype"], "probe": bool(probe)}
        self.note("ask", node=bidder, c=name, x=exchange, bids=bids, imps=len(imps), **facts, **answer.times())
        return bool(bids)

    def outcome(self, bid, made, bidder, exchange, is_test):
        rng, is_long = self.rng, bid["exp"] >= 20
        window = bid["exp"] + 6 if is_long else 2 * bid["exp"]
        horizon = self.o.horizon + (30 if is_long else 0)
        token = made.get("ext", {}).get("event_notification_token", {}).get("payload")
        # These always win at their own price, so any money that is lent twice shows in their bill.
        always_wins = bid["cid"].rstrip("0123456789") in self.sharp or bid["cid"] in ("d0", "d1", "t0")
        share = 100 if always_wins else rng.choice([100, 100, 95, 60, 30])
        price = f"{(Decimal(bid['cpm']) * share / 100).quantize(Decimal('1e-6'), ROUND_DOWN):f}"

        def later():
            way = rng.random()
            if way < (0.4 if is_long else 0.75):
                return rng.expovariate(2)
            if way < 0.92:
                return rng.uniform(0, window)
            return rng.uniform(window, window + 40) if way < 0.985 else rng.uniform(horizon - 5, horizon + 20)

        def win(delay, stated=price, qty=str(bid["qty"])):
            url = made["burl"].replace("${AUCTION_PRICE}", stated).replace("${AUCTION_MULTIPLIER}", qty)
            self.spawn(self.notice(bid, bidder, delay, url, {"price": stated, "qty": qty if ";qty=" in url else None}))
            if not is_test:
                self.bills[bid["id"]] = exchange, Decimal(price) * Decimal(str(bid["qty"])) / 1000

        def tell(delay, code, payload=token, where=exchange, frees=False):
            asyncio.get_running_loop().call_later(delay, self.feedback[where].append, (bid["id"], code, payload, frees))

        def loss(delay):
            if token and (rng.random() < 0.6 or "lurl" not in made):
                for _ in range(rng.choice([1, 1, 2])):
                    tell(delay, rng.choice([79, 79, 10]), frees=True)
            elif "lurl" in made:
                url = made["lurl"].replace("${AUCTION_LOSS}", "102")
                self.spawn(self.notice(bid, bidder, delay, url, {"loss": True}))

        way, first = rng.random(), later()
        if token and rng.random() < 0.2:
            other = "slow" if exchange == "euro" else "euro"
            changed = token[:20] + ("A" if token[20] != "A" else "B") + token[21:]
            tell(0, *rng.choice([(1,), (83,), (3,), (79, changed), (79, token, other)]))
        if always_wins:
            win(min(first, window * 0.7) if way < 0.97 else first)
        elif way < 0.3:
            if way < 0.22:
                loss(first)
                if way < self.o.after_loss:
                    win(first + later())
        elif way < 0.8:
            win(first)
            for _ in range(rng.choice([0, 0, 0, 1, 2])):
                win(first + rng.choice([0, later()]))
            if rng.random() < 0.02:
                loss(first + 3 + later())
        else:
            odd = ["0", "0", "", "${AUCTION_PRICE}", "junk", "AUDIT", price, f"{Decimal(bid['cpm']) * 2:f}"]
            win(first, rng.choice(odd), rng.choice([str(bid["qty"]), "${AUCTION_MULTIPLIER}", "1"]))
            for _ in range(rng.choice([0, 1, 1, 2])):
                stated = price if rng.random() < 0.75 else rng.choice(odd)
                win(
                    rng.choice([first, 0]) + later(),
                    stated,
                    rng.choice([str(bid["qty"])] * 3 + ["${AUCTION_MULTIPLIER}"]),
                )

    async def notice(self, bid, home, delay, url, what):
        await asyncio.sleep(delay)
        await super().notice(bid, home, 0, url, what)

    async def probe(self):
        """With ample money and no fault, every campaign must bid at every bidder, in both kinds of window."""
        ample = lambda: {"status": "active", "daily_budget": self.tagged(AMPLE), "total_budget": self.tagged(AMPLE)}
        names = [name for name in self.weights if name[0] not in "pke" and name[:2] != "vi"]
        paths = [*self.groups, *(f"campaigns/{name}" for name in names if name[0] in "dtcr" or name[:2] == "gt")]
        await asyncio.gather(*(self.edit(path, "PATCH", ample(), patient=True) for path in paths))
        await self.set_audience()
        await asyncio.sleep(3)

        async def one(name, bidder, exchange):
            await asyncio.sleep(self.rng.uniform(0, 2))
            for tries in range(1, 16):
                user = self.rng.choice(self.listed) if name == "ui0" else f"probe-{next(self.serial)}"
                if has_bid := await self.auction(bidder, name, {"x": exchange, "user": user}):
                    break
                await asyncio.sleep(0.4)
            self.note("probe", t=now(), c=name, node=bidder, x=exchange, tries=tries, bid=has_bid)
            if not has_bid:
                await self.read("why", name, f"/v1/campaigns/{name}/funnel")

        await asyncio.gather(
            *(one(n, b, x) for n in names for b in self.fleet.named("bidder") for x in ("euro", "slow"))
        )

    # Faults.

    async def ready(self, name):
        while name not in self.fleet.gone:
            if (await self.http.call(self.fleet.nodes[name]["port"], "GET", "/readyz", timeout=2)).status == 200:
                return
            await asyncio.sleep(0.3)

    async def vouch(self):
        """With three nodes, one that restarts beside a lost disk waits for an operator (L10). Its own disk is sound."""
        since = {}
        while self.reading:
            await asyncio.sleep(2)
            for name in self.fleet.named("ledger"):
                answer = await self.http.call(self.fleet.nodes[name]["port"], "GET", "/readyz", timeout=1)
                if self.bad_disk in (None, name) or b"waiting for its peers" not in answer.body:
                    since.pop(name, None)
                elif now() - since.setdefault(name, now()) > 15:
                    answer = await self.admin(name, "POST", f"/v1/ledger/vouch?node={name}", timeout=5)
                    self.note("vouch", node=name, **answer.times())

    def leader(self):
        names = [name for _, name in self.leaders.values() if name not in self.fleet.gone]
        return self.fault_rng.choice(names or self.fleet.named("ledger"))

    def victims(self):
        rng, fleet = self.fault_rng, self.fleet
        if self.o.aim and rng.random() < 0.8:
            aim = rng.choice(self.o.aim.split(","))
            if aim.startswith("all-"):
                return fleet.named(aim[4:])
            return [self.leader() if aim == "leader" else rng.choice(fleet.named(aim))]
        role, region = rng.choice(["ledger", "broker", "bidder", "profiles"]), rng.choice(self.regions)
        sets = [[self.leader()], [rng.choice(fleet.named(role))], fleet.named(region=region), fleet.named(role)]
        return rng.choices(sets + [rng.sample(fleet.named("ledger"), 2)], [5, 10, 0.7, 0.7, 0.7])[0]

    async def fault(self):
        rng, fleet = self.fault_rng, self.fleet
        kind = rng.choice(self.o.faults.split(","))
        length = rng.choice([0.3, 0.5, 1, 2, 3, 3, 5, 8, 12, 16, self.o.longest]) * rng.uniform(0.8, 1.2)
        length = max(0.1, min(length, self.o.longest * 1.2, self.fault_end - now()))
        if kind in ("slow", "hang", "full"):
            ledgers, bidder = fleet.named("ledger"), rng.choice(fleet.named("bidder"))
            names, order = {
                "slow": (
                    rng.choice([[self.leader()], rng.sample(ledgers, 2), ledgers, [bidder]]),
                    f"s /data/ slow:{rng.choice([60, 120, 200, 300, 450])}",
                ),
                "hang": ([rng.choice([self.leader(), self.leader(), rng.choice(ledgers), bidder])], "ws /data/ hang"),
                "full": ([bidder], "w /data/ error:28"),
            }[kind]
            names = [name for name in names if not (self.orders / name).exists()]
            self.note("sick", t0=now(), t1=now() + length, nodes=names, how=kind, order=order)
            for name in names:
                (self.orders / name).write_text(order)
            await asyncio.sleep(length)
            for name in names:
                (self.orders / name).unlink()
        elif kind in ("partition", "cut", "oneway", "link"):
            one = fleet.named(region=rng.choice(self.regions)) if kind == "partition" else self.victims()
            other = (
                fleet.named()
                if kind == "partition"
                else rng.choice([fleet.named(), fleet.named("ledger"), self.victims()])
            )
            if kind == "link":
                if self.cuts:
                    return
                pairs = [fleet.named(region=r) for r in self.regions], [[name] for name in fleet.named("ledger")]
                one, other = rng.sample(rng.choice(pairs), 2)
                length = max(0.1, min(rng.uniform(8, self.o.longest), self.fault_end - now()))
            if other := [name for name in other if name not in one]:
                one, other = (one, other) if rng.random() < 0.5 else (other, one)
                self.cuts, began = self.cuts + 1, now()
                failed = await fleet.cli("cut", ",".join(one), ",".join(other), *["--one-way"] * (kind == "oneway"))
                if not failed:
                    self.note("cut", t0=began, t1=now(), a=one, b=other, how=kind)
                await asyncio.sleep(length)
                self.cuts -= 1
                if not self.cuts or rng.random() < 0.5:
                    began = now()
                    await fleet.cli("heal")
                    self.note("heal", t0=began, t1=now())
        else:
            names = [name for name in self.victims() if name not in self.busy]
            if kind in ("empty", "old"):
                names = [n for n in names if fleet.nodes[n]["role"] != "ledger" or not self.bad_disk][:1]
                if names and fleet.nodes[names[0]]["role"] == "ledger":
                    self.bad_disk = names[0]
            self.busy.update(names)
            await asyncio.gather(*(self.stop_node(name, kind, length) for name in names))

    async def fault_at_midnight(self):
        await asyncio.sleep(-(time.time() + self.shift) % 86400 - self.fault_rng.uniform(-1, 12))
        await self.fault()

    async def change_members(self):
        """Adds a node and removes another, or replaces one, again and again, whatever else goes on."""
        fleet, rng, path = self.fleet, self.fault_rng, self.fleet.dir / "fleet.yaml"

        def rewrite(text):
            path.with_suffix(".new").write_text(text)
            path.with_suffix(".new").replace(path)

        async def until_done(query, avoid, holds):
            while True:
                node = rng.choice([name for name in fleet.named("ledger") if name not in avoid])
                answer = await self.admin(node, "POST", f"/v1/ledger/{query}", timeout=25)
                self.note("members", query=query, node=node, text=answer.body.decode()[-300:], **answer.times())
                seen = await self.admin(node, "GET", "/v1/ledger/members", timeout=2)
                last = answer.body.strip().split(b"\n")[-1]
                if (
                    answer.status == seen.status == 200
                    and not answer.error
                    and not seen.error
                    and b'"status"' not in last
                ):
                    if all(holds(shard["members"]) for shard in seen.json()["shards"]):
                        return self.note("changed", t=now(), query=query)
                await asyncio.sleep(1)

        for number in itertools.count(1):
            await asyncio.sleep(rng.uniform(3, 10))
            if now() > self.fault_end - 20:
                return
            new = f"added-{number}"
            ports = ", ".join(f"{k}_port: {port}" for k, port in zip(("http", "link", "raft"), free_ports(3)))
            entry = f"- {{name: {new}, region: {rng.choice(self.regions)}, host: 127.0.0.1, {ports}}}\n"
            rewrite(path.read_text().replace("\nbrokers:", f"\n{entry}brokers:"))
            self.note("listed", t=now(), node=new)
            self.busy.add(new)
            await fleet.cli("start", new)
            await asyncio.sleep(3)
            self.busy.discard(new)
            old = rng.choice([self.leader(), rng.choice(fleet.named("ledger"))])
            old = old if old != new else fleet.named("ledger")[0]
            if rng.random() < 0.35:
                self.leaving = old
                await until_done(f"replace?old={old}&new={new}", [old, new], lambda m: new in m and old not in m)
            else:
                await until_done(f"add?node={new}", [new], lambda m: new in m)
                await asyncio.sleep(rng.uniform(0, 8))
                await until_done(f"remove?node={old}", [old], lambda m: old not in m)
            fleet.gone |= {old}
            await asyncio.sleep(10)
            while old in self.busy:
                await asyncio.sleep(0.2)
            fleet.signal(old, signal.SIGKILL)
            head, rest = path.read_text().split("\nledgers:\n")
            listed, tail = rest.split("\nbrokers:")
            entries = ("\n" + listed).split("\n- ")[1:]
            kept = [e for e in entries if f'name: "{old}"' not in e and f"name: {old}," not in e]
            rewrite(head + "\nledgers:" + "".join("\n- " + e for e in kept) + "\nbrokers:" + tail)
            self.note("unlisted", t=now(), node=old)

    async def main(self):
        o, fleet = self.o, self.fleet
        (self.out / "exchanges.yaml").write_text(EXCHANGES.replace("SYNC_URL", SYNC_URL))
        shape = {k: getattr(o, k) for k in ("regions", "ledgers", "shards", "brokers", "bidders", "rtt")}
        shape |= {"bidder-threads": o.threads, "win-window": f"{o.window}s", "horizon": f"{o.horizon}s"}
        words = [word for k, v in shape.items() for word in (f"--{k}", v)]
        stores = [Store(self, number) for number in range(o.regions * o.redis)]
        words += ["--profile-store", ",".join(f"127.0.0.1:{store.port}" for store in stores)] * o.redis
        try:
            if await fleet.cli("up", *words, "--profiles", "--exchanges", self.out / "exchanges.yaml"):
                raise SystemExit("the cluster did not start")
            self.regions = list(dict.fromkeys(node["region"] for node in fleet.nodes.values()))
            wall = time.time() + self.shift - now()
            self.days = "from={}&to={}".format(*(time.strftime("%F", time.gmtime(wall + d * 86400)) for d in (-2, 2)))
            nodes = {n: {"role": v["role"], "region": v["region"]} for n, v in fleet.nodes.items()}
            self.set_setting("max_billing_window", 30)
            self.spawn(self.watch())
            self.spawn(self.vouch())
            await self.create()
            await asyncio.sleep(2)
            self.note("setup", options=vars(o), wall=wall, t=now(), nodes=nodes, zone=self.zone)
            self.fault_end = now() + o.seconds
            jobs = [
                self.switches(),
                self.late_record(),
                self.every(2, 8, self.erase),
                self.every(5, 15, self.set_audience),
            ]
            jobs += [self.every(1, 9, job) for job in (self.set_rates, self.set_model) * 2]
            jobs += [
                self.toggle(p)
                for p in ("orders/x0", "orders/x1", "advertisers/toggled", "campaigns/c0", "campaigns/c1")
            ]
            jobs += [self.race(p) for p in ("orders/r0", "advertisers/raced", "campaigns/r0", "campaigns/r1") * 3]
            jobs += [
                self.move_cap("orders/c0", "10s"),
                self.move_cap("advertisers/capped", "20s"),
                self.move_cap("campaigns/ua0", "15s"),
            ]
            jobs += [self.join(name) for name in self.rows if name[0] == "j"] + [
                self.change_windows() for _ in range(o.windows)
            ]
            for path, body in [
                *self.groups.items(),
                *((f"campaigns/{n}", r) for n, r in self.rows.items() if n[0] in "dt"),
            ]:
                jobs += [self.refill(path, f) for f in ("daily_budget", "total_budget") if Decimal(body.get(f, 99)) < 9]
            jobs += [*self.fees.jobs(), *self.events.jobs(), *self.live.jobs(), self.every(8, 30, self.lead.move)]
            editors = [self.spawn(job) for job in jobs]
            for job in [self.traffic(), self.reads(), *(self.drain(name) for name in self.rows if name[0] in "pk")]:
                self.spawn(job)
            tails = [self.spawn(self.tail(*each)) for each in (("all", ""), ("euro", "exchange=euro"))]
            tails.append(self.spawn(self.events.tail()))
            changing = [self.spawn(self.change_members())] if o.members else []
            upsets = [self.spawn(self.fault_at_midnight()) for _ in range(2 * bool(o.midnight and o.faults))]
            upsets += [self.spawn(store.upset()) for store in stores if o.faults]
            await self.faults()
            await asyncio.gather(*upsets)
            await asyncio.sleep(self.fault_end - now())
            _, stuck = await asyncio.wait(changing, timeout=70) if changing else ((), ())
            for name in fleet.named():
                if not fleet.alive(name) and name not in self.busy:
                    self.note("died", t=now(), node=name)
                    await fleet.cli("start", name)
            _, late = await asyncio.wait([self.spawn(self.ready(name)) for name in fleet.named()], timeout=60)
            self.note("mended", t=now(), unready=len(late), stuck=len(stuck))
            for name in fleet.named() if late or stuck else []:
                answer = await self.http.call(fleet.nodes[name]["port"], "GET", "/readyz", timeout=2)
                self.note("readiness", node=name, text=answer.body.decode(), **answer.times())
            self.editing, self.last_notice = False, now() + 40
            await asyncio.sleep(7)
            await asyncio.wait(editors, timeout=6)
            self.loading = False
            self.note("probing", t=now())
            await self.probe()
            await asyncio.gather(self.settle(), self.lead.last_move())
            self.reading = False
            await asyncio.wait(tails, timeout=30)
            await self.last_reads()
            self.note("end", t=now(), ledgers=fleet.named("ledger"))
        finally:
            self.record.flush()
            for store in stores:
                store.kill()
            await fleet.destroy()
            shutil.rmtree(self.out / "old", ignore_errors=True)

    async def settle(self):
        """Stops half by their groups and half by themselves, and waits until nothing is held or spooled."""
        paths = list(self.groups) + [f"campaigns/{n}" for n in self.rows if n[0] not in "pkg" or n[:2] == "gl"]
        await asyncio.gather(*(self.edit(path, "PATCH", {"status": "paused"}, patient=True) for path in paths))
        self.note("paused", t=now())
        self.record.flush()
        limit = now() + 125
        while now() < limit:
            rows, waiting = await self.read("spends", None, "/v1/spend?" + self.days, lines=True), 0
            for name in self.fleet.named("bidder"):
                lines = (
                    (await self.http.call(self.fleet.nodes[name]["port"], "GET", "/metrics")).body.decode().splitlines()
                )
                gauges = ("tamberlane_bidder_spool_bytes", "tamberlane_bidder_notices_in_memory")
                waiting += sum(float(line.split()[-1]) for line in lines if line.startswith(gauges))
            if rows and not waiting and now() > self.last_notice + 10 and not any(Decimal(r["held"]) for r in rows):
                break
            await asyncio.sleep(1.5)
        self.note("settled", t=now(), waiting=waiting)

    async def last_reads(self):
        async def at(node):
            for kind in ("wins", "changes", "refused-notices"):
                await self.read(f"end-{kind}", None, f"/v1/{kind}", node, lines=True)
            await self.read("end-spends", None, "/v1/spend?" + self.days, node, lines=True)
            await self.events.last_reads(node)
            for query in self.reports():
                await self.read("end-report", query, f"/v1/spend?{query}&{self.days}", node, lines=True)
            for group in self.groups:
                await self.read("end-group-spend", group, f"/v1/{group}/spend", node)

        await asyncio.gather(*map(at, self.fleet.named("ledger")))
        await asyncio.gather(*map(self.look, [*self.groups, "rates", "models/shade"]))
        url = self.fleet.nodes[self.ledger()]["url"]
        for exchange in ("euro", "default"):
            bill = {
                bid: f"{cost.quantize(Decimal('1e-9'), 'ROUND_UP'):f}"
                for bid, (x, cost) in self.bills.items()
                if x == exchange
            }
            (self.out / "bill.csv").write_text("bid_id,cost\n" + "".join(f"{k},{v}\n" for k, v in bill.items()))
            command = [
                "bin/tamberlane",
                "spend",
                "reconcile",
                self.out / "bill.csv",
                "--exchange",
                exchange,
                "--url",
                url,
            ]
            env = self.fleet.env | {"TAMBERLANE_TOKEN": self.fleet.token}
            done = subprocess.run(command, env=env, capture_output=True, text=True, timeout=60)
            self.note("reconcile", x=exchange, bill=bill, status=done.returncode, text=done.stdout, problem=done.stderr)


def arguments():
    parser = argparse.ArgumentParser(description=__doc__.split("\n")[0])
    parser.add_argument("--out", required=True, help="a new folder")
    defaults = dict(seed=1, seconds=120, rate=150, regions=2, ledgers=3, shards=3, brokers=1, bidders=1, threads=1)
    defaults |= dict(
        window=10, horizon=40, snapshot=300_000, midnight=0, windows=0, longest=40, every=7.0, after_loss=0.002
    )
    defaults |= dict(
        rtt="70-150", aim="", faults="kill,kill,term,freeze,freeze,partition,cut,oneway,empty,old,slow,hang"
    )
    for name, default in defaults.items():
        parser.add_argument("--" + name.replace("_", "-"), type=type(default), default=default)
    parser.add_argument("--members", action="store_true", help="keeps changing the ledger's members")
    parser.add_argument("--redis", action="store_true", help="keeps the profiles in servers that fail too")
    return parser.parse_args()


if __name__ == "__main__":
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)

    async def start():
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, asyncio.current_task().cancel)
        await Run(arguments()).main()

    asyncio.run(start())
