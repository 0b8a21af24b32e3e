"""Group budgets, long windows, feedback, euros, protobuf, `lowest_cost` and caps keep their promises through faults.

    record_features.py [SEED [SECONDS]] [--control]

All are used at once, on two shards, while nodes are killed, frozen and cut off. Everything is judged from what the
clients sent and got back. With --control there are no faults.
"""

import json
import random
import struct
import sys
import tempfile
import threading
import time
from collections import Counter, defaultdict, deque
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from decimal import Decimal
from urllib.parse import urljoin

from lib.check import require, run
from lib.client import JSON
from lib.cluster import Cluster, local_cluster
from lib.exchange import Bid, bids_in
from lib.fixtures import TIME_ZONE, campaign, request

CONTROL = "--control" in sys.argv
NUMBERS = [int(word) for word in sys.argv[1:] if word.isdigit()]
SEED, SECONDS = NUMBERS + [1, 90][len(NUMBERS) :]
WINDOW_S, LONG_S, RATE, CPM, CAP, THREADS = 10, 45, Decimal("1.08"), Decimal(2), 3, 24
NANO = Decimal("1e-9")
EXCHANGES = "- {name: default}\n- {name: euro, currency: EUR, bid_feedback: true}\n"
BUDGET = Decimal(SECONDS) / 100
GROUPS = {
    "orders/daily": ({"advertiser": "acme", "daily_budget": str(BUDGET)}, {"order": "daily"}),
    "advertisers/total": ({"total_budget": str(BUDGET)}, {"advertiser": "total"}),
    "orders/cut": ({"advertiser": "acme", "daily_budget": "1000"}, {"order": "cut"}),
    "orders/capped": (
        {"advertiser": "acme", "frequency_caps": [{"impressions": CAP, "per": "24h"}]},
        {"order": "capped"},
    ),
}
MEMBERS = {group: [f"{group.split('/')[1]}{number}" for number in range(4)] for group in GROUPS}


@dataclass
class Made:
    """A bid, and what became of it."""

    bid: Bid
    asked: float
    exchange: str
    user: str
    is_long: bool
    is_protobuf: bool
    currency: str
    due: float = 0
    billed: bool = False
    saved: float | None = None

    @property
    def dollars(self) -> Decimal:
        return self.bid.cost * (RATE if self.exchange == "euro" else 1)


def varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + varint(value >> 7)


def encode(message: dict) -> bytes:
    out = b""
    for number, value in message.items():
        if isinstance(value, int):
            out += varint(number << 3) + varint(value)
        else:
            body = encode(value) if isinstance(value, dict) else value.encode()
            out += varint(number << 3 | 2) + varint(len(body)) + body
    return out


def decode(data: bytes) -> dict:
    stream, fields = iter(data), {}

    def number() -> int:
        byte = next(stream, 0)
        return byte if byte < 128 else byte & 127 | number() << 7

    while key := number():
        size = {1: 8, 5: 4}.get(key & 7) or number()
        fields[key >> 3] = size if key & 7 == 0 else bytes(next(stream) for _ in range(size))
    return fields


class Clients:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.stop = cluster, threading.Event()
        self.urls = [node["bid_urls"] for node in cluster.settings["nodes"] if node["role"] == "bidder"]
        self.made: list[Made] = []
        self.unbilled: deque[Made] = deque()
        self.lost: deque[str] = deque()
        self.cuts: list[tuple[float, float]] = []
        self.statuses: Counter[str] = Counter()

    def ask(self, rng: random.Random) -> None:
        name = rng.choice([*sum(MEMBERS.values(), []), "thrifty"])
        exchange, is_long, is_protobuf = rng.choice(["default", "euro"]), rng.random() < 0.4, rng.random() < 0.3
        user = f"aaaaaaaa-0000-4000-8000-{int(time.monotonic() / 2) - rng.randrange(6):012d}"
        body = request(name, {"exp": LONG_S} if is_long else None, device={"ifa": user})
        url = rng.choice(self.urls)[exchange]
        if is_protobuf:
            imp = {1: "1", 2: {1: 300, 2: 250}} | ({14: LONG_S} if is_long else {})
            message = encode({1: body["id"], 2: imp, 3: {3: f"{name}.example"}, 5: {20: user}, 8: 500})
            call = self.cluster.client.call("POST", url, message, {"Content-Type": "application/x-protobuf"})
        else:
            if exchange == "euro" and (payload := take(self.lost)):
                token = {"creative_status_code": 79, "event_notification_token": {"payload": payload}}
                body["ext"] = {"bid_feedback": [token]}
            call = self.cluster.client.call("POST", url, json.dumps(body).encode(), JSON)
        self.statuses[f"request {call.status}"] += 1
        if call.status != 200:
            return
        if is_protobuf:
            answer = decode(call.body)
            fields = decode(decode(answer[2])[1])
            price, currency = Decimal(repr(struct.unpack("<d", fields[3])[0])), answer.get(4, b"USD").decode()
            bid = Bid(fields[1].decode(), fields[9].decode(), price, {"burl": fields[22].decode(), "exp": fields[21]})
        else:
            (bid,), currency = bids_in(call), call.json().get("cur", "USD")
        made = Made(bid, call.sent, exchange, user, is_long, is_protobuf, currency)
        self.made.append(made)
        token = bid.fields.get("ext", {}).get("event_notification_token")
        if token and rng.random() < 0.5:
            self.lost.append(token["payload"])
        elif rng.random() < 0.9:
            made.billed = True
            made.due = call.sent + (rng.uniform(0, LONG_S - 10) if is_long and "capped" not in name else 0)
            self.unbilled.append(made)

    def bid(self, thread: int) -> None:
        rng = random.Random(f"{SEED} {thread}")
        while not self.stop.wait(0.1):
            self.ask(rng)

    def bill(self, _: int) -> None:
        while not self.stop.is_set() or self.unbilled:
            made = take(self.unbilled)
            if made and made.due < time.monotonic():
                url = urljoin(random.choice(self.urls)["default"], made.bid.notice())
                call = self.cluster.client.call("GET", url)
                self.statuses[f"notice {call.status}"] += 1
                made.saved = made.saved or (call.answered if call.status == 204 else None)
            if made and (not made.saved or random.random() < 0.1) and time.monotonic() < made.due + 60:
                self.unbilled.append(made)
            time.sleep(0.02)

    def cut(self, _: int) -> None:
        """The time of a cut is that of the call which was confirmed."""
        rng = random.Random(SEED)
        while not self.stop.wait(rng.uniform(2, 4)):
            call = self.cluster.api("PATCH", "/v1/orders/cut", rng.choice([{"status": "paused"}, {"daily_budget": 0}]))
            time.sleep(4)
            self.cuts.append((call.sent, time.monotonic()))
            self.cluster.api("PATCH", "/v1/orders/cut", {"status": "active", "daily_budget": 1000})


def take(queue: deque):
    try:
        return queue.popleft()
    except IndexError:
        return None


def upset(cluster: Cluster, rng: random.Random) -> str:
    """The node that takes the cuts is never frozen, as their 2 s would then run from its waking."""
    kind = rng.choice(["kill", "kill", "freeze", "partition"])
    node = rng.choice([each for each in cluster.nodes if kind != "freeze" or each != cluster.ledgers[0]])
    if kind == "kill":
        cluster.kill(node)
        cluster.start(node)
    elif kind == "freeze":
        with node.frozen():
            time.sleep(rng.uniform(1, 5))
    else:
        cluster.partition(node.region)
        time.sleep(rng.uniform(3, 12))
        cluster.heal()
    return f"{kind} {node.name}"


def judge(cluster: Cluster, clients: Clients) -> dict[str, list[bool]]:
    verdicts = defaultdict(list)

    def rule(name: str, holds: bool, about: object) -> None:
        if not holds and verdicts[name].count(False) < 3:
            print(f"{name}: {str(about)[:700]}")
        verdicts[name].append(holds)

    lines = defaultdict(list)
    for name in {made.bid.campaign for made in clients.made}:
        for line in cluster.wins(name):
            lines[line["bid_id"]].append(line)
    for made in clients.made:
        rule("a bid is at most bid_cpm", made.dollars * 1000 <= CPM, made)
        rule("a bid is in its exchange's currency", (made.currency == "EUR") == (made.exchange == "euro"), made)
        rule("a bill is saved, once", len(lines[made.bid.id]) == made.billed == bool(made.saved), made)
        if made.is_long:
            rule("a long bid's exp covers the request's", made.bid.fields["exp"] >= LONG_S, made)
        for line in lines[made.bid.id]:
            kind = f"{'long' if made.is_long else 'short'} {'protobuf' if made.is_protobuf else 'JSON'}"
            rule(f"a {kind} win is charged its cost", abs(line["charged"] - made.dollars) <= NANO, (line, made))

    bids = {group: [made for made in clients.made if made.bid.campaign in names] for group, names in MEMBERS.items()}
    for group, own in bids.items():
        charged = sum(line["charged"] for made in own for line in lines[made.bid.id])
        spend = cluster.api("GET", f"/v1/{group}/spend").json()
        rule("a group's spend is its wins'", Decimal(spend["charged"]) == charged, (spend, charged))
    for group in "orders/daily", "advertisers/total":
        bill = sum(made.dollars for made in bids[group] if made.billed)
        print(f"{group} was billed {bill:.4f} of {BUDGET}")
        rule("the bill is within the group's budget, and over half of it", BUDGET / 2 < bill <= BUDGET, group)
    for sent, until in clients.cuts:
        late = [made.asked - sent for made in bids["orders/cut"] if sent + 2 < made.asked < until - 0.5]
        rule("a group's cut holds within 2 s", not late, (sent, late))
    for made in bids["orders/capped"]:
        wins = [w for w in bids["orders/capped"] if w.user == made.user and w.saved and w.saved + 2 < made.asked]
        rule("a cap holds 2 s after its last win", len(wins) < CAP, ([made.asked - w.saved for w in wins], made))
    rule("every group bid", all(len(own) >= 20 for own in bids.values()), {g: len(own) for g, own in bids.items()})
    allowed = {"request 0", "request 200", "request 204", "notice 0", "notice 204", "notice 503"}
    rule("only the documented statuses", set(clients.statuses) <= allowed, clients.statuses)
    return verdicts


def check() -> str:
    with tempfile.NamedTemporaryFile("w", suffix=".yaml") as file:
        print(EXCHANGES, file=file, flush=True)
        options = ["--shards", "2", "--profiles", "--exchanges", file.name]
        with local_cluster(regions=3, window_s=WINDOW_S, options=options) as cluster:
            cluster.api("PUT", "/v1/rates", {"rates": {"EUR": str(RATE)}})
            for group, (settings, fields) in GROUPS.items():
                cluster.api("PUT", f"/v1/{group}", settings | {"time_zone": TIME_ZONE})
                cluster.create([campaign(name, **fields) for name in MEMBERS[group]])
            cluster.create([campaign("thrifty", budget="100", pacing="even", bid_strategy="lowest_cost")])
            clients, rng, until = Clients(cluster), random.Random(SEED), time.monotonic() + SECONDS
            with ThreadPoolExecutor(4 * THREADS) as pool:
                jobs = [clients.cut] + [clients.bid, clients.bill, clients.bill] * THREADS
                running = [pool.submit(job, number) for number, job in enumerate(jobs)]
                try:
                    while time.sleep(4) or time.monotonic() < until:
                        if not CONTROL:
                            print(f"{time.monotonic():.1f}", upset(cluster, rng), f"until {time.monotonic():.1f}")
                finally:
                    clients.stop.set()
            for job in running:
                job.result()
            verdicts = judge(cluster, clients)
    print({name: len(cases) for name, cases in verdicts.items()}, clients.statuses)
    broken = {name: cases.count(False) for name, cases in verdicts.items() if not all(cases)}
    require(not broken, f"broken: {broken}")
    return f"{len(verdicts)} rules held for {len(clients.made)} bids"


run(check)
