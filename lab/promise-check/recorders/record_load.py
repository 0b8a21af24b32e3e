#!/usr/bin/env python3
"""Runs a four-region cluster under uneven load and seeded faults, and records every request and answer.

    record_load.py --seed 1 --out DIR [--shards 2 --brokers 2 --bidders 2] [--midnight 60]
    record_check.py DIR

Run it from the root of a built checkout. DIR/record.jsonl has one line for each call and fault, with times in
seconds since the start. Answers carry the kernel's receive time. Budgets are tagged in their last digits, so that
every version of a campaign can be traced to the request that made it.
"""

import argparse
import asyncio
import glob
import itertools
import json
import os
import random
import resource
import shutil
import signal
import socket
import struct
import time
from collections import defaultdict
from contextlib import suppress
from decimal import Decimal
from pathlib import Path
from urllib.parse import urlsplit

SO_TIMESTAMPNS = 35
TCPI_LAST_DATA_RECV = 52
LONGEST_TICK_S = 0.01
DISK_SHIM = Path(__file__).resolve().parents[2] / "bug-scripts/lib/ledger_disk.c"
NANO = 10**9
START = time.monotonic()
FENCED = [f"idle-fenced{number}" for number in range(4)]


def now():
    return time.monotonic() - START


def dollars(nanos):
    return f"{nanos // NANO}.{nanos % NANO:09d}"


class Answer:
    """`t0` is before the first byte left, `ts` after the last, and `t1` when the answer began to arrive."""

    def __init__(self):
        self.t0, self.ts, self.t1, self.status, self.body, self.error = now(), None, None, 0, b"", None
        self.headers = {}

    def times(self):
        return {"t0": self.t0, "ts": self.ts, "t1": self.t1, "status": self.status, "error": self.error}

    def json(self):
        return json.loads(self.body, parse_float=str)

    def lines(self):
        """The whole lines, also of a download that broke off."""
        return [json.loads(line) for line in self.body.split(b"\n")[:-1] if line.strip()]


class Http:
    """HTTP/1.1 on loopback. It never repeats a request by itself."""

    def __init__(self):
        self.idle = defaultdict(list)

    async def call(self, port, method, path, body=b"", headers=None, timeout=15.0, pool=""):
        answer, sock = Answer(), None
        try:
            async with asyncio.timeout(timeout):
                sock = await self._socket(port, pool)
                fields = {"Host": "localhost", "Content-Length": len(body), **(headers or {})}
                head = f"{method} {path} HTTP/1.1\r\n" + "".join(f"{k}: {v}\r\n" for k, v in fields.items()) + "\r\n"
                await asyncio.get_running_loop().sock_sendall(sock, head.encode() + body)
                answer.ts = now()
                if await self._read(sock, answer):
                    self.idle[port, pool].append(sock)
                    sock = None
        except (OSError, EOFError, TimeoutError) as error:
            answer.error = type(error).__name__
        finally:
            if sock:
                sock.close()
        answer.t1 = answer.t1 or now()
        return answer

    async def _socket(self, port, pool):
        while self.idle[port, pool]:
            sock = self.idle[port, pool].pop()
            try:
                sock.recv(1, socket.MSG_PEEK)
            except BlockingIOError:
                return sock
            except OSError:
                pass
            sock.close()
        sock = socket.socket()
        sock.setblocking(False)
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        sock.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        try:
            await asyncio.get_running_loop().sock_connect(sock, ("127.0.0.1", port))
        except BaseException:
            sock.close()
            raise
        return sock

    async def _more(self, sock):
        loop = asyncio.get_running_loop()
        while True:
            try:
                data, stamps, _, _ = sock.recvmsg(1 << 18, socket.CMSG_SPACE(16))
            except BlockingIOError:
                ready = loop.create_future()
                loop.add_reader(sock.fileno(), lambda: ready.done() or ready.set_result(None))
                try:
                    await ready
                finally:
                    loop.remove_reader(sock.fileno())
                continue
            if not data:
                raise EOFError
            age = 0.0
            if stamps:
                seconds, nanos = struct.unpack("ll", stamps[0][2])
                age = time.time() - seconds - nanos / 1e9
            stamped = now() - age
            # A close that follows unread data gives that data its own stamp. TCP's time of the last data is coarser,
            # by up to one tick of the kernel, but stays.
            info = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 56)
            (since_data_ms,) = struct.unpack_from("I", info, TCPI_LAST_DATA_RECV)
            return data, min(stamped, now() - since_data_ms / 1000 + LONGEST_TICK_S)

    async def _read(self, sock, answer):
        data, arrived = await self._more(sock)
        while b"\r\n\r\n" not in data:
            data += (await self._more(sock))[0]
        head, _, rest = data.partition(b"\r\n\r\n")
        lines = head.decode("latin-1").split("\r\n")
        fields = answer.headers = {k.lower(): v for k, _, v in (line.partition(": ") for line in lines[1:])}
        answer.status, rest = int(lines[0][9:12]), bytearray(rest)
        if fields.get("transfer-encoding") == "chunked":
            parts = []
            try:
                while True:
                    while (end := rest.find(b"\r\n")) < 0 or len(rest) < end + int(rest[:end], 16) + 4:
                        rest += (await self._more(sock))[0]
                    size = int(rest[:end], 16)
                    parts.append(bytes(rest[end + 2 : end + 2 + size]))
                    del rest[: end + size + 4]
                    if not size:
                        break
            finally:
                answer.body = b"".join(parts)
        else:
            while len(rest) < int(fields.get("content-length", 0)):
                rest += (await self._more(sock))[0]
            answer.body, answer.t1 = bytes(rest), arrived
        return fields.get("connection") != "close"


class Fleet:
    """A local cluster, worked through `tamberlane cluster` and signals."""

    def __init__(self, folder, env=None):
        self.dir, self.env, self.lock = Path(folder), os.environ | (env or {}), asyncio.Lock()
        self.nodes, self.token = {}, ""

    async def cli(self, *args):
        async with self.lock:
            with open(self.dir.parent / "commands.log", "ab") as log:
                command = ["bin/tamberlane", "cluster", *map(str, args), "--dir", str(self.dir)]
                process = await asyncio.create_subprocess_exec(*command, stdout=log, stderr=log, env=self.env)
                status = await process.wait()
            with suppress(OSError):
                settings = json.loads((self.dir / "cluster.json").read_text())
                self.token = settings["admin_token"]
                for node in settings["nodes"]:
                    node["port"] = urlsplit(node["url"]).port
                    if "bid_urls" in node:
                        node["bid_port"] = urlsplit(node["bid_urls"]["default"]).port
                        node["paths"] = {k: "/" + v.split("/", 3)[3] for k, v in node["bid_urls"].items()}
                    self.nodes[node["name"]] = node
            return status

    def named(self, role=None, region=None):
        return [n for n, v in self.nodes.items() if role in (None, v["role"]) and region in (None, v["region"])]

    def alive(self, name):
        """Whether its pid is still a process of this cluster."""
        with suppress(OSError):
            return str(self.dir).encode() in Path(f"/proc/{self.nodes[name].get('pid')}/cmdline").read_bytes()
        return False

    def signal(self, name, number):
        if self.alive(name):
            with suppress(ProcessLookupError):
                os.kill(self.nodes[name]["pid"], number)

    async def ended(self, name):
        while self.alive(name):
            await asyncio.sleep(0.02)

    async def destroy(self):
        for name in self.nodes:
            self.signal(name, signal.SIGKILL)
        await self.cli("down")


def shifted_clock(seconds):
    """The environment that moves a process's wall clock, and leaves its monotonic one alone."""
    (library,) = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    return {
        "LD_PRELOAD": library,
        "FAKETIME": f"{seconds:+d}",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
    }


def creative(mark="0"):
    return {"id": "c1", "type": "banner", "sizes": ["300x250"], "markup": f"ad {mark}", "domain": "acme.example"}


def campaign(name, daily, cpm="2.00", **more):
    return {
        "advertiser": "acme",
        "daily_budget": daily,
        "bid_cpm": cpm,
        "pacing": "asap",
        "status": "active",
        "targeting": {"properties": [f"{name}.example"]},
        "creatives": [creative()],
    } | more


class Run:
    def __init__(self, options):
        self.o, self.http, self.serial = options, Http(), itertools.count(1)
        self.out = Path(options.out).resolve()
        self.out.mkdir(parents=True)
        self.record = open(self.out / "record.jsonl", "w")
        self.rng, self.fault_rng = random.Random(options.seed), random.Random(f"faults {options.seed}")
        self.shift = 0
        env = {
            "TAMBERLANE_JAVA_OPTS": (
                f"-Xmx512m -XX:ActiveProcessorCount=2 -Dtamberlane.snapshot-every-bytes={options.snapshot}"
            )
        }
        if options.midnight:
            self.shift = int(-time.time() % 86400) - options.midnight - 25
            env |= shifted_clock(self.shift)
        self.fleet = Fleet(self.out / "cluster", env)
        self.tasks, self.loading, self.reading, self.faulting = set(), True, True, True
        self.weights, self.version, self.budget, self.cpm = {}, {}, {}, {}
        self.busy, self.bad_disk, self.cuts, self.old_disks = set(), None, 0, {}
        self.leaders, self.recent, self.newborn = {}, [], None

    def note(self, kind, **fields):
        self.record.write(json.dumps({"k": kind, **fields}) + "\n")

    def spawn(self, coroutine):
        task = asyncio.create_task(coroutine)
        self.tasks.add(task)
        task.add_done_callback(self._done)
        return task

    def _done(self, task):
        self.tasks.discard(task)
        if not task.cancelled() and task.exception():
            task.print_stack()

    async def admin(self, node, method, path, body=b"", headers=None, timeout=12.0):
        fields = {"Authorization": f"Bearer {self.fleet.token}", "Content-Type": "application/json", **(headers or {})}
        body = body if isinstance(body, bytes) else json.dumps(body).encode()
        return await self.http.call(self.fleet.nodes[node]["port"], method, path, body, fields, timeout)

    def ledger(self):
        return self.rng.choice(self.fleet.named("ledger"))

    def tagged(self, nanos):
        return dollars(nanos // 10**6 * 10**6 + next(self.serial) % 10**6)

    # Campaigns. The first letter says what is done to one.

    async def create(self):
        rng, rows = self.rng, {}
        hours = (9 - time.gmtime(time.time() + self.shift).tm_hour + 11) % 24 - 11
        quiet_zone = f"Etc/GMT{-hours:+d}" if hours else "UTC"

        def add(kind, count, weight, make):
            for number in range(count):
                name, cpm = f"{kind}{number}", rng.choice(["0.75", "2.00", "3.333333", "12.50"])
                rows[name] = make(name, cpm)
                rows[name]["time_zone"] = "UTC" if self.o.midnight and rng.random() < 0.8 else quiet_zone
                self.weights[name], self.cpm[name] = weight(number), cpm

        def worth(name, cpm, least, most):
            self.budget[name] = int(Decimal(cpm) * 10**6) * rng.randint(least, most)
            return self.tagged(self.budget[name])

        ample = lambda name, cpm: campaign(name, self.tagged(10**4 * NANO), cpm)
        add("d", 24, lambda n: 12 / (n + 1) + 0.5, lambda n, c: campaign(n, worth(n, c, 5, 400), c))
        add("t", 12, lambda n: 6 / (n + 1) + 0.5, lambda n, c: ample(n, c) | {"total_budget": worth(n, c, 5, 400)})
        add("f", 10, lambda n: 0.7, lambda n, c: campaign(n, worth(n, c, 20, 300), c))
        add("e", 3, lambda n: 0.5, lambda n, c: campaign(n, worth(n, c, 2000, 90000), c, pacing="even"))
        add("c", 6, lambda n: 3, ample)
        add("r", 4, lambda n: 2, ample)
        add("x", 16, lambda n: 0.6, ample)
        add("a", 3, lambda n: 3, ample)
        if self.o.midnight:
            add("z", 12, lambda n: 1, lambda n, c: campaign(n, worth(n, c, 30, 600), c))
        await asyncio.gather(*(self.edit(name, "PUT", row, patient=True) for name, row in rows.items()))
        self.quiet_zone = quiet_zone
        for name in FENCED:
            row = campaign(name, "5", advertiser="idle")
            while (await self.admin(self.ledger(), "PUT", f"/v1/campaigns/{name}", row)).status not in (200, 201):
                await asyncio.sleep(0.2)
        filler = "".join(
            json.dumps(campaign(f"idle{n}", "50", id=f"idle{n}", advertiser="idle")) + "\n" for n in range(self.o.idle)
        )
        while (
            filler
            and (
                await self.admin(
                    self.ledger(),
                    "POST",
                    "/v1/campaigns",
                    filler.encode(),
                    {"Content-Type": "application/x-ndjson"},
                    60,
                )
            ).status
            != 200
        ):
            await asyncio.sleep(1)

    async def move_zone(self, name):
        """Edits a campaign's zone, status and budget around midnight."""
        rng = self.rng
        await asyncio.sleep(max(0, -(time.time() + self.shift) % 86400 - rng.uniform(0, 25)) % 3600)
        for _ in range(rng.randint(1, 8)):
            self.budget[name] = self.budget[name] * rng.choice([5, 10, 10, 15]) // 10
            change = rng.choice(
                [
                    {"time_zone": zone}
                    for zone in ("UTC", "UTC", "Europe/London", "Etc/GMT+1", "Etc/GMT-1", "Etc/GMT-14")
                ]
                + [{"status": "paused"}, {"status": "active"}, {"status": "active"}]
            )
            if self.loading:
                await self.edit(name, "PATCH", change | {"daily_budget": self.tagged(self.budget[name])}, patient=True)
            await asyncio.sleep(rng.uniform(0, 6))

    async def newborns(self):
        """Creates campaigns, and pauses each soon after at whichever node, which may not have heard of it."""
        for number in itertools.count():
            await asyncio.sleep(self.rng.uniform(1, 5))
            if not self.loading:
                return
            name = f"n{number}"
            await self.edit(
                name, "PUT", campaign(name, self.tagged(10**4 * NANO), time_zone=self.quiet_zone), patient=True
            )
            self.newborn = name
            await asyncio.sleep(self.rng.choice([0, 0.3, 1, 2]))
            await self.edit(name, "PATCH", {"status": "paused"}, patient=True)
            await asyncio.sleep(2.5)

    async def change_window(self):
        """Each bid's `exp` says which window it was made under."""
        path = self.fleet.dir / "fleet.yaml"
        while self.loading:
            await asyncio.sleep(self.fault_rng.uniform(2, 25))
            window = self.fault_rng.choice(self.o.windows.split(","))
            lines = [
                f'win_window: "{window}s"' if line.startswith("win_window") else line
                for line in path.read_text().split("\n")
            ]
            path.with_suffix(".new").write_text("\n".join(lines))
            path.with_suffix(".new").replace(path)
            self.note("window", t=now(), seconds=int(window))

    async def edit(self, name, method, body, if_match=None, keyed=True, patient=False):
        """One edit. With a key it also goes to other nodes after a refusal or silence, and at times much later."""
        op = next(self.serial)
        headers = {"Idempotency-Key": f"k{op}"} if keyed else {}
        if if_match is not None:
            headers["If-Match"] = f'"{if_match}"'
        self.note("op", op=op, t=now(), c=name, method=method, body=body, if_match=if_match, keyed=keyed)

        async def attempt():
            node = self.ledger()
            answer = await self.admin(node, method, f"/v1/campaigns/{name}", body, headers)
            reply = answer.json() if answer.status and not answer.error else None
            if reply and "version" in reply:
                reply.pop("warnings", None)
                self.version[name] = max(self.version.get(name, 0), reply["version"])
            self.note("try", op=op, node=node, reply=reply, **answer.times())
            return answer.status not in (0, 503) and not answer.error

        async def again():
            await asyncio.sleep(self.rng.uniform(0.5, 25))
            if self.loading:
                await attempt()

        tries = set()
        for _ in range(400 if patient else 4 if keyed else 1):
            tries.add(self.spawn(attempt()))
            done, tries = await asyncio.wait(tries, timeout=0.5 if keyed else None, return_when="FIRST_COMPLETED")
            if any(task.result() for task in done):
                if keyed and self.rng.random() < 0.2:
                    self.spawn(again())
                return
            await asyncio.sleep(0.1)

    async def raise_budget(self, name):
        """Keeps a small budget running out: mostly raises it a little, and sometimes cuts it."""
        field = "total_budget" if name[0] == "t" else "daily_budget"
        while self.loading:
            await asyncio.sleep(self.rng.uniform(2, 16))
            bids = self.rng.randint(3, 20) * (1 + int(self.weights[name] * 3)) * self.rng.choice([1, 1, 1, 1, -1])
            self.budget[name] = max(0, self.budget[name] + bids * int(Decimal(self.cpm[name]) * 10**6))
            if self.loading:
                await self.edit(name, "PATCH", {field: self.tagged(self.budget[name])})

    async def toggle(self, name):
        """The only writer of a campaign, which stops it in one of five ways and starts it again."""
        rng, site = self.rng, {"properties": [f"{name}.example"]}
        while self.loading:
            await asyncio.sleep(rng.uniform(1, 4))
            stop, start = rng.choice(
                [
                    ({"status": "paused"}, {"status": "active"}),
                    ({"daily_budget": self.tagged(0)}, {"daily_budget": self.tagged(10**4 * NANO)}),
                    ({"total_budget": self.tagged(0)}, {"total_budget": None}),
                    ({"targeting": {"properties": [f"n{next(self.serial)}.example"]}}, {"targeting": site}),
                    ({"end_time": "2020-01-01T00:00:00Z"}, {"end_time": None}),
                ]
            )
            if rng.random() < 0.3:
                stop, start = {"daily_budget": self.tagged(0)}, {"daily_budget": self.tagged(10**4 * NANO)}
                while not await self.bulk({name: stop, "r0": {"total_budget": self.tagged(10**5 * NANO)}}):
                    await asyncio.sleep(0.5)
            else:
                await self.edit(name, "PATCH", stop, patient=True)
            await asyncio.sleep(rng.uniform(2.5, 6))
            await self.edit(name, "PATCH", start, patient=True)

    async def race(self):
        """One of several writers of the same few campaigns."""
        rng = self.rng
        while self.loading:
            await asyncio.sleep(rng.expovariate(1 / 1.5))
            name, mark = f"r{rng.randrange(4)}", next(self.serial)
            price = f"{rng.randint(1, 4)}.{mark % 10**6:06d}"
            changes = [
                {"daily_budget": self.tagged(10**4 * NANO)},
                {"total_budget": self.tagged(10**5 * NANO)},
                {"bid_cpm": price},
                {"bid_cpm": price, "status": rng.choice(["paused", "active", "active"])},
                {"daily_budget": self.tagged(10**4 * NANO), "total_budget": None},
                {"creatives": [creative(mark)]},
                {"targeting": {"blocked_properties": [f"b{mark}.example"]}},
            ]
            way = rng.random()
            if way < 0.1:
                await self.edit(
                    name,
                    "PUT",
                    campaign(name, self.tagged(10**4 * NANO), price, time_zone=self.zones[name]),
                    keyed=rng.random() < 0.6,
                )
            elif way < 0.2:
                await self.bulk(
                    {f"r{n}": {"daily_budget": self.tagged(10**4 * NANO)} for n in rng.sample(range(4), 3)},
                    versions=rng.random() < 0.5,
                )
            else:
                await self.edit(
                    name, "PATCH", rng.choice(changes), self.version[name] if way < 0.45 else None, rng.random() < 0.6
                )

    async def fenced(self, name):
        """One of several writers that read, wait, and write with or without a fence. Some give up at once."""
        rng, path = self.rng, f"/v1/campaigns/{name}"
        while self.loading:
            await asyncio.sleep(rng.expovariate(1))
            read = await self.admin(self.ledger(), "GET", path, timeout=1)
            if read.status != 200 or read.error:
                continue
            await asyncio.sleep(rng.choice([0, 0, 0.2, 2]))
            op, node, way = next(self.serial), self.ledger(), rng.random()
            body = {"daily_budget": self.tagged(rng.randint(1, 9) * NANO)}
            body |= rng.choice([{}, {}, {"status": "paused"}, {"status": "active"}])
            headers = {"Tamberlane-Fence": read.headers["tamberlane-position"]} if way < 0.7 else {}
            call = path, body, headers
            if way < 0.15:
                row = json.dumps({"id": name, **body}).encode() + b"\n"
                call = "/v1/campaigns", row, headers | {"Content-Type": "application/x-ndjson"}
            answer = await self.admin(node, "PATCH", *call, timeout=rng.choice([0.05, 0.5, 3]))
            facts = {"op": op, "c": name, "node": node, "body": body, "read": read.json()["version"]}
            self.note("fenced", fence=bool(headers), bulk=way < 0.15, **facts, **answer.times())

    async def bulk(self, rows, versions=False):
        ops, node, lines = {}, self.ledger(), ""
        for name, body in rows.items():
            ops[name], version = next(self.serial), self.version[name] if versions else None
            self.note("op", op=ops[name], t=now(), c=name, method="BULK", body=body, if_match=version, keyed=False)
            lines += json.dumps({"id": name, **body, **({"version": version} if versions else {})}) + "\n"
        answer = await self.admin(
            node, "PATCH", "/v1/campaigns", lines.encode(), {"Content-Type": "application/x-ndjson"}
        )
        for op in ops.values():
            self.note(
                "try",
                op=op,
                node=node,
                reply=answer.json() if answer.status and not answer.error else None,
                **answer.times(),
            )
        return answer.status == 200

    async def drain(self, name):
        """Pauses a busy campaign for good, so that its held money can be timed down to zero."""
        await asyncio.sleep(self.rng.uniform(8, self.o.seconds))
        await self.edit(name, "PATCH", {"status": "paused"}, patient=True)
        self.weights[name] = 0.05
        while self.reading:
            spend = await self.read("spend", name, f"/v1/campaigns/{name}/spend")
            if spend and not Decimal(spend["held"]):
                return
            await asyncio.sleep(1)

    async def switches(self):
        rng = self.rng
        while self.loading:
            await asyncio.sleep(rng.uniform(10, 30))
            scope = rng.choice(
                [{}, {"exchange": "default"}, {"exchange": "final-losses"}, *({"region": r} for r in self.regions)]
            )
            for enabled in (False, True):
                op = next(self.serial)

                async def attempt(delay=0.0, op=op, body={"enabled": enabled, **scope}):
                    await asyncio.sleep(delay)
                    node = self.ledger()
                    answer = await self.admin(
                        node, "PUT", "/v1/bidding", body, {"Idempotency-Key": f"k{op}"}, rng.choice([1, 12])
                    )
                    reply = answer.json() if answer.status == 200 and not answer.error else None
                    self.note("switch", op=op, body=body, node=node, reply=reply, **answer.times())
                    return reply

                while not await attempt():
                    await asyncio.sleep(0.1)
                self.spawn(attempt(rng.uniform(1, 10)))
                await asyncio.sleep(3.5)

    # Reads.

    async def read(self, kind, name, path, node=None, lines=False):
        node = node or self.ledger()
        answer, reply = await self.admin(node, "GET", path, timeout=30 if lines else 12), None
        if answer.status == 200 and (lines or not answer.error):
            reply = answer.lines() if lines else answer.json()
            if kind.endswith("changes"):
                reply = [line for line in reply if not line["campaign"].startswith("idle")]
            if kind == "get":
                reply.pop("warnings", None)
                self.version[name] = max(self.version.get(name, 0), reply["version"])
        self.note(
            kind,
            c=name,
            node=node,
            path=path,
            reply=reply,
            **answer.times(),
            **({} if answer.status in (0, 200) else {"problem": answer.body.decode()[:300]}),
        )
        return reply if not answer.error or kind == "tail" else None

    async def reads(self):
        rng, names = self.rng, list(self.weights)
        while self.reading:
            await asyncio.sleep(rng.expovariate(40))
            way, name = rng.random(), rng.choice(names)
            if way < 0.5:
                name = self.recent[-1] if self.recent and way < 0.3 else name
                self.spawn(self.read("spend", name, f"/v1/campaigns/{name}/spend"))
            elif way < 0.85:
                name = f"r{rng.randrange(4)}" if way < 0.8 else name
                self.spawn(self.read("get", name, f"/v1/campaigns/{name}"))
            elif way < 0.93:
                self.spawn(self.read("bidding", None, "/v1/bidding"))
            elif way < 0.96:
                name = rng.choice("rc") + str(rng.randrange(4))
                self.spawn(self.read("changes", name, f"/v1/changes?campaign={name}", lines=True))
            elif way < 0.98:
                self.spawn(self.read("money", name, f"/v1/campaigns/{name}/money"))
            else:
                self.spawn(self.read("spends", None, "/v1/spend?" + self.days, lines=True))

    async def tail(self, name, query):
        """Follows the win log from node to node, and sometimes keeps only the start of a download."""
        cursor = None
        while True:
            last = not self.reading
            path = "/v1/wins?" + "&".join(filter(None, [query, cursor and f"after={cursor}"]))
            node = self.ledger()
            answer = await self.admin(node, "GET", path, timeout=6)
            rows = answer.lines() if answer.status == 200 else []
            whole = answer.status == 200 and not answer.error
            if rows and not last and self.rng.random() < 0.3:
                rows, whole = rows[: self.rng.randrange(len(rows))], False
            cursor = rows[-1]["cursor"] if rows else cursor
            self.note(
                "tail",
                c=name,
                query=query,
                node=node,
                whole=whole,
                **answer.times(),
                rows=[[r["bid_id"], r["cost"], r["charged"], r["flags"]] for r in rows],
            )
            if last and whole:
                return
            await asyncio.sleep(self.rng.uniform(0.2, 2))

    # The exchanges.

    async def traffic(self):
        rng, bidders, due = self.rng, self.fleet.named("bidder"), now()
        while self.loading:
            shares, until = [rng.random() ** 2 + 0.05 for _ in bidders], now() + rng.uniform(3, 12)
            rate = self.o.rate * rng.choice([0.5, 1, 1, 1.5])
            names = list(self.weights)
            weights = list(itertools.accumulate(self.weights[n] * rng.choice([0.2, 1, 1, 3]) for n in names))
            while self.loading and now() < until:
                due = max(due + 5 / rate, now() - 0.1)
                await asyncio.sleep(due - now())
                for name in rng.choices(names, cum_weights=weights, k=5):
                    self.spawn(self.auction(rng.choices(bidders, shares)[0], name))
                if self.newborn and rng.random() < 0.3:
                    self.spawn(self.auction(rng.choice(bidders), self.newborn))

    async def auction(self, bidder, name):
        rng, node = self.rng, self.fleet.nodes[bidder]
        exchange = "final-losses" if rng.random() < 0.35 else "default"
        imps = [{"id": str(n), "banner": {"w": 300, "h": 250}} for n in range(rng.choice([1, 1, 1, 1, 2, 4]))]
        for imp in imps:
            if rng.random() < 0.12:
                imp["qty"] = {"multiplier": rng.choice([0.5, 2, 2.5, 7])}
            if rng.random() < 0.2:
                imp["bidfloor"] = 0.2
        request = {
            "id": f"q{next(self.serial)}",
            "tmax": rng.choice([80, 80, 150]),
            "at": rng.choice([1, 2, 2]),
            "imp": imps,
            "site": {"domain": f"{name}.example"},
            "test": int(rng.random() < 0.01),
        }
        answer = await self.http.call(
            node["bid_port"], "POST", node["paths"][exchange], json.dumps(request).encode(), timeout=2
        )
        bids = []
        if answer.status == 200 and not answer.error:
            for made in answer.json()["seatbid"][0]["bid"]:
                imp = imps[int(made["impid"])]
                bid = {
                    "id": made["id"],
                    "cid": made["cid"],
                    "imp": made["impid"],
                    "cpm": str(made["price"]),
                    "adm": made["adm"],
                    "exp": made["exp"],
                    "qty": imp.get("qty", {}).get("multiplier", 1),
                    "floor": imp.get("bidfloor", 0),
                }
                bids.append(bid)
                self.spawn(self.outcome(bid, made, bidder))
        self.note(
            "ask",
            node=bidder,
            c=name,
            x=exchange,
            id=request["id"],
            tmax=request["tmax"],
            at=request["at"],
            test=request["test"],
            bids=bids,
            **answer.times(),
        )

    def a_price(self, bid):
        return f"{Decimal(bid['cpm']) * self.rng.choice([100, 100, 100, 95, 60, 30]) / 100:f}"

    async def outcome(self, bid, made, bidder):
        rng, window, horizon = self.rng, 2 * bid["exp"], self.o.horizon

        def later():
            way = rng.random()
            if way < 0.72:
                return rng.expovariate(2)
            if way < 0.88:
                return rng.uniform(0, window)
            return rng.uniform(window, window + 40) if way < 0.98 else rng.uniform(horizon - 5, horizon + 20)

        def win(delay, price, qty=None):
            qty = qty or rng.choice([str(bid["qty"])] * 3 + ["1", "${AUCTION_MULTIPLIER}", "9"])
            url = made["burl"].replace("${AUCTION_PRICE}", price).replace("${AUCTION_MULTIPLIER}", qty)
            self.spawn(self.notice(bid, bidder, delay, url, {"price": price, "qty": qty if ";qty=" in url else None}))

        def loss(delay):
            self.spawn(self.notice(bid, bidder, delay, made["lurl"].replace("${AUCTION_LOSS}", "102"), {"loss": True}))

        way, first = rng.random(), later()
        if bid["cid"][0] in "dtfz" and int(bid["cid"][1:]) % 3:
            # These always win at their own price, so any money that is lent twice shows in their bill.
            return win(first if int(bid["cid"][1:]) % 3 == 1 else min(first, window * 0.7), bid["cpm"], str(bid["qty"]))
        if way < 0.3:
            if "lurl" in made and way < 0.25:
                loss(first)
                if way < 0.02:
                    win(first + later(), self.a_price(bid))
            return
        if way < 0.75:
            price = self.a_price(bid)
            win(first, price, str(bid["qty"]))
            for _ in range(rng.choice([0, 0, 0, 1, 2])):
                win(first + rng.choice([0, later()]), price, str(bid["qty"]))
            if "lurl" in made and rng.random() < 0.03:
                loss(first + later())
            return
        odd = [
            "0",
            "0",
            "",
            "${AUCTION_PRICE}",
            "junk",
            "-1",
            "AUDIT",
            "0.1",
            f"{Decimal(bid['cpm']) * 2:f}",
            "900000",
            "2000000",
        ]
        win(first, rng.choice(odd))
        for _ in range(rng.choice([0, 1, 1, 2, 3])):
            win(rng.choice([first, 0]) + later(), self.a_price(bid) if rng.random() < 0.7 else rng.choice(odd))

    async def notice(self, bid, home, delay, url, what):
        """Three senders in ten never retry, and one in ten leaves without waiting for the answer."""
        if now() + delay > self.last_notice:
            return
        await asyncio.sleep(delay)
        rng, path, style = self.rng, "/" + url.split("/", 3)[3], self.rng.random()
        for attempt in range(1 if style < 0.3 else 6):
            node = home if rng.random() < 0.6 and not attempt else rng.choice(self.fleet.named("bidder"))
            answer = await self.http.call(
                self.fleet.nodes[node]["bid_port"],
                rng.choice(["GET", "POST"]),
                path,
                timeout=0.02 if style < 0.1 else 10,
                pool="notices",
            )
            self.note("notice", bid=bid["id"], node=node, **what, **answer.times())
            if answer.status == 204:
                self.recent = [bid["cid"]]
            if answer.status not in (0, 503) or now() > self.last_notice:
                return
            await asyncio.sleep(rng.uniform(0.1, 3))

    # Faults.

    async def watch(self):
        """Notes who leads, and how long this process itself stalls."""

        async def ask():
            answer = await self.admin(self.ledger(), "GET", "/v1/ledger/members", timeout=1)
            if answer.status == 200 and not answer.error:
                for shard in answer.json()["shards"]:
                    if shard.get("leader") and shard["term"] > self.leaders.get(shard["shard"], (0,))[0]:
                        self.leaders[shard["shard"]] = shard["term"], shard["leader"]
                        self.note("leader", t=now(), shard=shard["shard"], term=shard["term"], node=shard["leader"])

        for turn in itertools.count():
            before = now()
            await asyncio.sleep(0.01)
            if now() - before > 0.06:
                self.note("stall", t0=before, t1=now())
            if turn % 40 == 0:
                self.spawn(ask())
            if not self.reading:
                return

    async def ready(self, name):
        while (await self.http.call(self.fleet.nodes[name]["port"], "GET", "/readyz", timeout=2)).status != 200:
            await asyncio.sleep(0.3)

    def victims(self):
        rng, fleet = self.fault_rng, self.fleet
        if self.o.aim and rng.random() < 0.8:
            aim = rng.choice(self.o.aim.split(","))
            return [rng.choice([name for _, name in self.leaders.values()] if aim == "leader" else fleet.named(aim))]
        leader = rng.choice([name for _, name in self.leaders.values()])
        role, region = rng.choice(["ledger", "broker", "bidder"]), rng.choice(self.regions)
        return rng.choices(
            [
                [leader],
                [rng.choice(fleet.named(role))],
                fleet.named(region=region),
                fleet.named(role, region),
                rng.sample(fleet.named("ledger"), rng.choice([2, 2, 3])),
                fleet.named(role),
                fleet.named(),
            ],
            [5, 9, 1.5, 1.5, 2, 0.7, 0.2],
        )[0]

    async def fault(self):
        rng, fleet = self.fault_rng, self.fleet
        kind = rng.choice(self.o.faults.split(","))
        length = rng.choice([0.2, 0.5, 1, 2, 3, 5, 8, 9.5, 12, 16, 25, 45]) * rng.uniform(0.8, 1.2)
        length = max(0.1, min(length, self.fault_end - now()))
        if kind in ("partition", "cut", "oneway"):
            if kind == "partition":
                region = rng.choice(self.regions)
                one, other = fleet.named(region=region), [
                    n for n in fleet.named() if fleet.nodes[n]["region"] != region
                ]
            else:
                one = self.victims()[:6]
                other = rng.choice([fleet.named(), fleet.named("ledger"), fleet.named("broker"), self.victims()])
                other = [name for name in other if name not in one]
                if not other:
                    return
                one, other = (one, other) if rng.random() < 0.5 else (other, one)
            self.cuts += 1
            began = now()
            await fleet.cli("cut", ",".join(one), ",".join(other), *(["--one-way"] if kind == "oneway" else []))
            self.note("cut", t0=began, t1=now(), a=one, b=other, oneway=kind == "oneway")
            await asyncio.sleep(length)
            self.cuts -= 1
            if not self.cuts or rng.random() < 0.5:
                began = now()
                await fleet.cli("heal")
                self.note("heal", t0=began, t1=now())
            return
        names = [name for name in self.victims() if name not in self.busy]
        if kind in ("empty", "old"):
            names = [n for n in names if fleet.nodes[n]["role"] != "ledger" or not self.bad_disk][:1]
            if names and fleet.nodes[names[0]]["role"] == "ledger":
                self.bad_disk = names[0]
        self.busy.update(names)
        await asyncio.gather(*(self.stop_node(name, kind, length) for name in names))

    async def stop_node(self, name, kind, length):
        fleet, folder = self.fleet, Path(self.fleet.nodes[name]["data_dir"])
        if not fleet.alive(name):
            self.note("died", t=now(), node=name)
        self.note("down", t=now(), node=name, how=kind)
        fleet.signal(name, {"freeze": signal.SIGSTOP, "term": signal.SIGTERM}.get(kind, signal.SIGKILL))
        if kind == "freeze":
            await asyncio.sleep(length)
            fleet.signal(name, signal.SIGCONT)
            self.note("up", t=now(), node=name)
            self.busy.discard(name)
            return
        await fleet.ended(name)
        self.note("ended", t=now(), node=name)
        old = self.out / "old" / name
        if kind == "empty" or (kind == "old" and old.exists()):
            shutil.rmtree(folder, ignore_errors=True)
            shutil.copytree(old, folder) if kind == "old" else folder.mkdir()
        elif not old.exists() or self.fault_rng.random() < 0.5:
            shutil.rmtree(old, ignore_errors=True)
            shutil.copytree(folder, old)
        await asyncio.sleep(length / 2)
        await fleet.cli("start", name)
        self.note("up", t=now(), node=name)
        self.busy.discard(name)
        await self.ready(name)
        self.note("ready", t=now(), node=name)
        if self.bad_disk == name and kind in ("empty", "old"):
            self.bad_disk = None

    async def first_copies(self):
        """Gives every ledger node an old disk to come back with, copied while it is frozen."""
        for name in self.fleet.named("ledger"):
            self.note("down", t=now(), node=name, how="freeze")
            self.fleet.signal(name, signal.SIGSTOP)
            await asyncio.sleep(0.05)
            shutil.copytree(self.fleet.nodes[name]["data_dir"], self.out / "old" / name)
            self.fleet.signal(name, signal.SIGCONT)
            self.note("up", t=now(), node=name)

    async def faults(self):
        await asyncio.sleep(6)
        if not self.o.faults:
            return
        if "old" in self.o.faults:
            await self.first_copies()
        running = []
        while now() < self.fault_end - 1:
            running.append(self.spawn(self.fault()))
            await asyncio.sleep(min(self.fault_rng.expovariate(1 / self.o.every), max(0, self.fault_end - now())))
        await asyncio.wait(running, timeout=60)
        began = now()
        await self.fleet.cli("heal")
        self.note("heal", t0=began, t1=now())

    async def main(self):
        o, fleet = self.o, self.fleet
        try:
            if await fleet.cli(
                "up",
                "--shards",
                o.shards,
                "--brokers",
                o.brokers,
                "--bidders",
                o.bidders,
                "--bidder-threads",
                o.threads,
                "--win-window",
                f"{o.window}s",
                "--horizon",
                f"{o.horizon}s",
            ):
                raise SystemExit("the cluster did not start")
            self.regions = list(dict.fromkeys(node["region"] for node in fleet.nodes.values()))
            wall = time.time() + self.shift - now()
            self.days = "advertiser=acme&from={}&to={}".format(
                *(time.strftime("%F", time.gmtime(wall + d * 86400)) for d in (-2, 2))
            )
            self.note(
                "setup",
                options=vars(o),
                wall=wall,
                t=now(),
                nodes={n: {"role": v["role"], "region": v["region"]} for n, v in fleet.nodes.items()},
            )
            self.spawn(self.watch())
            await self.create()
            self.zones = {
                f"r{n}": (await self.read("get", f"r{n}", f"/v1/campaigns/r{n}"))["time_zone"] for n in range(4)
            }
            self.fault_end = now() + o.seconds
            self.last_notice = self.fault_end + 30
            self.note("load", t=now())
            by_kind = {
                "d": self.raise_budget,
                "t": self.raise_budget,
                "c": self.toggle,
                "x": self.drain,
                "z": self.move_zone,
            }
            for name in self.weights:
                if name[0] in by_kind:
                    self.spawn(by_kind[name[0]](name))
            for job in (
                self.traffic(),
                self.reads(),
                self.switches(),
                self.newborns(),
                *(self.race() for _ in range(5)),
                *(self.fenced(name) for name in FENCED * 4),
            ):
                self.spawn(job)
            if o.windows:
                self.spawn(self.change_window())
            tails = [
                self.spawn(self.tail(*each))
                for each in (
                    ("all", ""),
                    ("all2", ""),
                    ("d0", "campaign=d0"),
                    ("final-losses", "exchange=final-losses"),
                )
            ]
            await self.faults()
            for name in fleet.nodes:
                if not fleet.alive(name) and name not in self.busy:
                    self.note("died", t=now(), node=name)
                    await fleet.cli("start", name)
            _, late = await asyncio.wait([self.spawn(self.ready(name)) for name in fleet.nodes], timeout=90)
            self.note("mended", t=now(), unready=len(late))
            await asyncio.sleep(max(8, self.fault_end - now()))
            self.loading = False
            await self.settle()
            self.reading = False
            await asyncio.wait(tails, timeout=60)
            for node in fleet.named("ledger"):
                for kind, path in (
                    ("wins", "/v1/wins"),
                    ("spends", "/v1/spend?" + self.days),
                    ("changes", "/v1/changes"),
                    ("budget-changes", "/v1/budget-changes"),
                    ("refused", "/v1/refused-notices"),
                    ("by-exchange", "/v1/spend?group_by=exchange&" + self.days),
                    ("campaigns", "/v1/campaigns?format=jsonl&advertiser=acme"),
                ):
                    for _ in range(5):
                        if await self.read("end-" + kind, None, path, node, lines=True) is not None:
                            break
            for name in FENCED:
                await self.read("fenced-history", name, f"/v1/changes?campaign={name}", lines=True)
            self.note("end", t=now())
        finally:
            self.record.flush()
            await fleet.destroy()
            shutil.rmtree(self.out / "old", ignore_errors=True)

    async def settle(self):
        """Pauses everything, and waits until nothing is held and no bidder has a win on its disk."""
        await asyncio.sleep(7)
        for _ in range(30):
            if await self.bulk({name: {"status": "archived"} for name in self.weights}):
                break
        self.note("paused", t=now())
        limit = now() + max(map(int, [self.o.window, *filter(None, self.o.windows.split(","))])) + 75
        while now() < limit:
            rows = await self.read("spends", None, "/v1/spend?" + self.days, lines=True)
            waiting = 0
            for name in self.fleet.named("bidder"):
                metrics = (await self.http.call(self.fleet.nodes[name]["port"], "GET", "/metrics")).body.decode()
                waiting += sum(
                    float(line.split()[-1])
                    for line in metrics.splitlines()
                    if line.startswith(("tamberlane_bidder_spool_bytes", "tamberlane_bidder_notices_in_memory"))
                )
            if rows and not waiting and now() > self.last_notice + 10 and not any(Decimal(row["held"]) for row in rows):
                break
            await asyncio.sleep(1)
        self.note("settled", t=now(), waiting=waiting)


def arguments():
    parser = argparse.ArgumentParser(description=__doc__.split("\n")[0])
    parser.add_argument("--out", required=True, help="a new folder")
    for name, default in (
        ("seed", 1),
        ("seconds", 120),
        ("rate", 300),
        ("shards", 1),
        ("brokers", 1),
        ("bidders", 1),
        ("window", 10),
        ("horizon", 50),
        ("snapshot", 300_000),
        ("idle", 0),
        ("threads", 1),
    ):
        parser.add_argument("--" + name, type=int, default=default)
    parser.add_argument(
        "--midnight",
        type=int,
        default=0,
        help="shifts every wall clock so that a day ends about this far into the load",
    )
    parser.add_argument(
        "--windows", default="", help="even numbers of seconds under 120, between which `win_window` keeps changing"
    )
    parser.add_argument("--aim", default="", help="roles, or `leader`, that get four faults in five")
    parser.add_argument("--every", type=float, default=7, help="mean seconds between faults")
    parser.add_argument("--faults", default="kill,kill,term,freeze,freeze,partition,cut,oneway,empty,old")
    return parser.parse_args()


if __name__ == "__main__":
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)

    async def start():
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, asyncio.current_task().cancel)
        await Run(arguments()).main()

    asyncio.run(start())
