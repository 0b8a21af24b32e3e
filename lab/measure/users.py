#!/usr/bin/env python3
"""Measures frequency caps and audiences on a running local cluster that has profiles nodes."""

import argparse
import csv
import json
import os
import socket
import subprocess
import tempfile
import time
import urllib.parse
import urllib.request
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

TAMBERLANE = str(Path(__file__).resolve().parents[2] / "bin" / "tamberlane")
CREATIVE = {"id": "ad", "type": "banner", "sizes": ["1x1"], "markup": "<b>ad</b>", "domain": "shop.example"}


class Cluster:
    def __init__(self, folder: str) -> None:
        self.folder = folder
        self.file = json.loads(Path(folder, "cluster.json").read_text())

    def nodes(self, role: str) -> list[Any]:
        return [node for node in self.file["nodes"] if node["role"] == role]

    def run(self, *arguments: str) -> str:
        return subprocess.check_output([TAMBERLANE, *arguments, "--dir", self.folder], text=True)

    def call(self, method: str, path: str, body: str | None = None, kind: str = "application/json") -> bytes:
        headers = {"Authorization": "Bearer " + self.file["admin_token"], "Content-Type": kind}
        return send(method, self.nodes("ledger")[0]["admin_url"] + path, body, headers)


def send(method: str, url: str, body: str | None, headers: dict[str, str]) -> bytes:
    request = urllib.request.Request(url, body.encode() if body else None, headers, method=method)
    with urllib.request.urlopen(request) as answer:
        return bytes(answer.read())


def cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def cost(cluster: Cluster, options: argparse.Namespace, scratch: Path) -> None:
    """Bids on every request, in turn without caps and with a cap on every campaign. The first pair warms up."""
    workload = scratch / "workload.json"
    workload.write_text(json.dumps({"campaigns": 2000, "bid_on_everything": True, "max_notice_delay_seconds": 1}))
    pids = [node["pid"] for node in cluster.nodes("bidder") + cluster.nodes("profiles")] + options.store_pid
    for run in range(8):
        caps = {"frequency_caps": [{"impressions": 3, "per": "24h"}] * (run % 2), "unknown_users": "bid"}
        ids = [json.loads(line)["id"] for line in cluster.call("GET", "/v1/campaigns?format=jsonl").splitlines()]
        if ids:
            lines = "\n".join(json.dumps({"id": each, **caps}) for each in ids)
            cluster.call("PATCH", "/v1/campaigns", lines, "application/x-ndjson")
        before = [cpu_seconds(pid) for pid in pids]
        load = f"--workload={workload} --rate={options.rate} --duration={options.seconds}s --record={scratch}/{run}"
        summary = cluster.run("exchange", *load.split())
        micros = [1e6 * (cpu_seconds(pid) - was) / options.rate / options.seconds for pid, was in zip(pids, before)]
        print("capped" if run % 2 else "plain", "CPU microseconds an answer:", [round(each, 1) for each in micros])
        with (scratch / str(run) / "seconds-0.csv").open() as seconds:
            print("p99 of each second:", [row["p99_ms"] for row in csv.DictReader(seconds)])
        print(summary, flush=True)


def delay(cluster: Cluster, options: argparse.Namespace, scratch: Path) -> None:
    """From a win's 204 until the last bid for its user, in any region."""
    campaign = {"advertiser": "shop", "daily_budget": "10000", "bid_cpm": "1", "pacing": "asap"}
    caps = [{"impressions": 1, "per": "1h"}]
    cluster.call("PUT", "/v1/campaigns/once", json.dumps({**campaign, "creatives": [CREATIVE], "frequency_caps": caps}))
    urls = [node["bid_urls"]["default"] for node in cluster.nodes("bidder")]
    delays = []
    for win in range(20):
        imp = {"id": "1", "banner": {"w": 1, "h": 1}}
        device = {"ifa": str(uuid.uuid4()), "geo": {"country": "USA"}}
        request = json.dumps({"id": "r", "tmax": 500, "imp": [imp], "device": device})
        while not (answer := send("POST", urls[win % len(urls)], request, {})):
            time.sleep(0.1)
        notice = json.loads(answer)["seatbid"][0]["bid"][0]["burl"]
        send("GET", notice.replace("${AUCTION_PRICE}", "1").replace("${AUCTION_MULTIPLIER}", ""), None, {})
        won = last_bid = time.monotonic()
        while time.monotonic() < last_bid + 1:
            if any([send("POST", url, request, {}) for url in urls]):
                last_bid = time.monotonic()
            time.sleep(0.01)
        delays.append(round(last_bid - won, 2))
    print("seconds:", sorted(delays))


def upload(cluster: Cluster, options: argparse.Namespace, scratch: Path) -> None:
    """From the start of an upload until it is saved, and until it is in force in every region."""
    ids = "\n".join(str(uuid.uuid4()) for _ in range(options.ids))
    start = time.monotonic()
    cluster.call("PUT", "/v1/audiences/measured/members", ids, "text/plain")
    saved = time.monotonic() - start
    while not json.loads(cluster.call("GET", "/v1/audiences/measured"))["ready"]:
        time.sleep(0.1)
    print(f"{options.ids} ids: saved after {saved:.1f} s, ready after {time.monotonic() - start:.1f} s")


def call_pixel(bidder: str, path: str, rate: int, until: float) -> None:
    """As so many new browsers a second, on one connection."""
    address = urllib.parse.urlsplit(bidder)
    calls = max(1, rate // 100)
    with socket.create_connection((address.hostname, address.port or 80), 10) as line, line.makefile("rb") as answers:
        due = time.monotonic()
        while time.monotonic() < until:
            call = f"GET {path} HTTP/1.1\r\nHost: bidder\r\nCookie: tamberlane_id=%s\r\n\r\n"
            line.sendall("".join(call % uuid.uuid4().hex for _ in range(calls)).encode())
            for _ in range(calls):
                while answers.readline().strip():
                    pass
            due += calls / rate
            time.sleep(max(0, due - time.monotonic()))


def post_ids(cluster: Cluster, rate: int, until: float) -> None:
    due = time.monotonic()
    while time.monotonic() < until:
        ids = "\n".join(os.urandom(16).hex() for _ in range(rate))
        cluster.call("POST", "/v1/audiences/live/members", ids, "text/plain")
        due += 1
        time.sleep(max(0, due - time.monotonic()))


def seconds_until_retargeted(cluster: Cluster) -> float:
    """From the start of a call that adds one id, until every bidder has bid for it."""
    device = {"ifa": str(uuid.uuid4()), "geo": {"country": "USA"}}
    imp = {"id": "1", "banner": {"w": 1, "h": 1}}
    request = json.dumps({"id": "r", "tmax": 500, "imp": [imp], "device": device})
    start = time.monotonic()
    cluster.call("POST", "/v1/audiences/live/members", str(device["ifa"]), "text/plain")
    for node in cluster.nodes("bidder"):
        while b'"again"' not in send("POST", node["bid_urls"]["default"], request, {}):
            if time.monotonic() > start + 30:
                return float("inf")
            time.sleep(0.05)
    return round(time.monotonic() - start, 2)


def additions(cluster: Cluster, options: argparse.Namespace, scratch: Path) -> None:
    """Adds new users to a live audience beside an exchange's load: not at all, by calls, and by its pixel."""
    load = ["exchange", f"--rate={options.rate}", f"--duration={options.seconds}s"]
    cluster.run(*load, f"--record={scratch}/warm")
    made = cluster.call("PUT", "/v1/audiences/live", json.dumps({"advertiser": "shop", "member_ttl": "30d"}))
    path = urllib.parse.urlsplit(json.loads(made)["pixel_url"]).path
    campaign = {"advertiser": "shop", "daily_budget": "10000", "bid_cpm": "1", "pacing": "asap"}
    targeted = {**campaign, "creatives": [CREATIVE], "targeting": {"audiences": ["live"]}}
    cluster.call("PUT", "/v1/campaigns/again", json.dumps(targeted))
    bidders = [node["bid_urls"]["default"] for node in cluster.nodes("bidder")]
    for run, way in enumerate(["none", "calls", "pixel"] * 3):
        before = json.loads(cluster.call("GET", "/v1/audiences/live"))["additions"]
        until = time.monotonic() + options.seconds
        with ThreadPoolExecutor(len(bidders) + 1) as pool:
            exchange = pool.submit(cluster.run, *load, f"--record={scratch}/{run}")
            senders = [pool.submit(post_ids, cluster, options.additions, until)] if way == "calls" else []
            for url in bidders if way == "pixel" else []:
                senders.append(pool.submit(call_pixel, url, path, options.additions // len(bidders), until))
            delays = []
            while time.monotonic() < until:
                delays.append(seconds_until_retargeted(cluster))
                time.sleep(0.5)
            for sender in senders:
                sender.result()
        after = json.loads(cluster.call("GET", "/v1/audiences/live"))
        print(f"{way}: {(after['additions'] - before) / options.seconds:.0f} saved a second", end=", ")
        print(f"about {after['members']} members of {after['additions']}, the slowest in force after {max(delays)} s")
        print(exchange.result(), flush=True)


def main() -> None:
    measures = {each.__name__: each for each in (cost, delay, upload, additions)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measure", choices=measures)
    parser.add_argument("--dir", required=True, help="the cluster's folder")
    parser.add_argument("--store-pid", type=int, nargs="*", default=[], help="Valkey's processes, for their CPU time")
    parser.add_argument("--rate", type=int, default=20_000)
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument("--ids", type=int, default=1_000_000)
    parser.add_argument("--additions", type=int, default=20_000, help="a second")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        measures[options.measure](Cluster(options.dir), options, Path(scratch))


if __name__ == "__main__":
    main()
