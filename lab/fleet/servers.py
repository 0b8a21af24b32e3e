"""Writes a plan's fleet file, starts a machine's nodes as in production, and loads the campaigns."""

import json
import subprocess
import sys
import tarfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from pathlib import Path

import load
from machine import Machine, get_when_ready
from plan import ALLOWANCE_MILLIS, EXCHANGES, FILES_PORT, Node, Plan
from sampling import machine_times

SENTINEL_SIZES = ("970x250", "160x600", "300x600", "336x280")
VICTIM_SIZE = "320x100"
USUAL_BID_PERCENT = 40
# docs/sizing.md asks for these between regions.
TCP_BUFFERS = {"tcp_wmem": "4096 16384 33554432", "tcp_rmem": "4096 131072 33554432"}


def prepare(plan: Plan, launcher: Path) -> None:
    fleet: dict[str, object] = {
        "version": 1,
        "shards": plan.shards,
        "win_window": f"{plan.win_window_seconds}s",
        "listen": "0.0.0.0",
        "data_dir": "data",
        "tls": {"ca_file": "secrets/ca.pem", "cert_file": "secrets/{role}.pem", "key_file": "secrets/{role}.key"},
        "regions": [{"name": r.name, "notice_url": f"https://{r.name}.notices.example"} for r in plan.regions],
        "ledgers": [{"name": n.name, "region": n.region, "host": n.host} for n in plan.nodes("ledger")],
        "brokers": [
            {"name": n.name, "region": n.region, "host": n.host, "http_port": n.status_port, "link_port": n.port}
            for n in plan.nodes("broker")
        ],
        "bidders": {"threads": plan.bidder_threads},
        "exchanges": [
            {
                "name": name,
                "key_files": [f"secrets/{name}"],
                "network_allowance": f"{ALLOWANCE_MILLIS}ms",
                "final_losses": name == "final-losses",
                "states_gdpr": True,
            }
            for name in EXCHANGES
        ],
        "signing": {"sign_with": 1, "keys": [{"id": 1, "file": "secrets/signing"}]},
        "admin_tokens": [{"name": "lab", "role": "operate", "file": "secrets/token"}],
    }
    if plan.https:
        fleet["bid_https"] = {"cert_file": "https.pem", "key_file": "https.key"}
        make_certificate(plan)
    if profiles := plan.nodes("profiles"):
        fleet["profiles"] = [{"name": n.name, "region": n.region, "host": n.host} for n in profiles]
        fleet |= {"user_key_file": "secrets/user-key", "auction_log": {"dir": "data/auction-log"}}
    plan.workload_file.write_text(json.dumps(plan.workload))
    plan.fleet_file.write_text(json.dumps(fleet, indent=1))
    subprocess.run([launcher, "config", "keygen", plan.fleet_file], check=True, stdout=subprocess.DEVNULL)


def make_certificate(plan: Plan) -> None:
    names = ",".join(sorted({f"DNS:{node.host}" for node in plan.nodes("bidder")}))
    request = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=bidders".split()
    files = ["-keyout", "https.key", "-out", "https.pem", "-addext", f"subjectAltName={names}"]
    subprocess.run(request + files, cwd=plan.folder, check=True, stderr=subprocess.DEVNULL)


def up(machine: Machine) -> None:
    """Returns once this machine's nodes are ready. Bidders start after the campaigns are loaded."""
    plan = machine.plan
    machine.served.mkdir()
    machine.start("files", [sys.executable, "-m", "http.server", "-d", str(machine.served), str(FILES_PORT)])
    for setting, value in TCP_BUFFERS.items():
        Path("/proc/sys/net/ipv4", setting).write_text(value)
    if plan.floor:
        start_floors(machine)
        return
    # A ledger node's folder is named in the fleet file, relative to it.
    (plan.folder / "data").symlink_to(machine.data)
    servers = [node for node in machine.nodes() if node.role != "bidder"]
    for node in servers:
        if node.role == "ledger":
            machine.run_tamberlane("init", "ledger", "init", "--config", str(plan.fleet_file), "--name", node.name)
        start(machine, node)
    if machine.host == plan.auditor:
        load_campaigns(machine)
        (machine.served / "loaded").touch()
    for node in servers:
        get_when_ready(f"http://127.0.0.1:{node.status_port}/readyz")
    if machine.nodes("bidder"):
        start_bidders(machine)


def restart(machine: Machine) -> None:
    """Starts this machine's nodes on the data that they left, and returns once they are ready."""
    started = time.monotonic()
    for node in machine.nodes():
        start(machine, node)
    for node in machine.nodes():
        get_when_ready(f"http://127.0.0.1:{node.status_port}/readyz")
        print(f"{node.name} was ready after {time.monotonic() - started:.1f} s.")


def start(machine: Machine, node: Node) -> None:
    options = ["--config", str(machine.plan.fleet_file), "--name", node.name]
    if node.role == "ledger":
        options.append("--admin-plain-http")
    if node.role == "bidder":
        options += ["--bid-port", str(node.port), "--http-port", str(node.status_port)]
    machine.start_tamberlane(node.name, node.role, *options)


def start_bidders(machine: Machine) -> None:
    """All machines start theirs together, once the campaigns are loaded."""
    plan = machine.plan
    get_when_ready(f"http://{plan.auditor}:{FILES_PORT}/loaded")
    started, before = time.monotonic(), machine_times()
    for node in machine.nodes("bidder"):
        start(machine, node)

    def seconds_until_ready(node: Node) -> float:
        get_when_ready(f"http://127.0.0.1:{node.status_port}/readyz")
        return time.monotonic() - started

    with ThreadPoolExecutor(len(machine.nodes("bidder"))) as waiters:
        ready = list(waiters.map(seconds_until_ready, machine.nodes("bidder")))
    used = {name: seconds - before[name] for name, seconds in machine_times().items()}
    (machine.out / "ready.json").write_text(json.dumps({"seconds": ready, "machine": used}))
    print(f"The bidders on {machine.host} were ready after {max(ready):.1f} s.")


def start_floors(machine: Machine) -> None:
    plan = machine.plan
    tls = [str(plan.folder / "https.pem"), str(plan.folder / "https.key")] if plan.https else []
    for node in machine.nodes("bidder"):
        floor = [plan.floor, str(plan.bidder_threads), str(USUAL_BID_PERCENT), *tls]
        machine.start(node.name, ["env", f"FLOOR_PORT={node.port}", *floor])


def load_campaigns(machine: Machine) -> None:
    plan = machine.plan
    for url in plan.admin_urls():
        get_when_ready(f"{url}/readyz")
    sizes = {load.victim(number): VICTIM_SIZE for number in range(len(plan.cuts))}
    if plan.sentinels:
        sizes |= {sentinel(shard, plan.shards): size for shard, size in zip(range(plan.shards), SENTINEL_SIZES)}
    if sizes:
        lines = "".join(rich_campaign(name, size) + "\n" for name, size in sizes.items())
        headers = {"Authorization": f"Bearer {plan.secret('token')}", "Content-Type": "application/x-ndjson"}
        urllib.request.urlopen(urllib.request.Request(f"{plan.admin_urls()[0]}/v1/campaigns", lines.encode(), headers))
    # A run without requests loads the campaigns, and saves them for the audit.
    saved = machine.data / "saved"
    options = ["--load", "--rate", "0", "--duration", "1ms", "--connections", "1", "--record", str(saved)]
    options += ["--all-features"] if plan.nodes("profiles") else []
    bidder = load.bidder_options(plan, plan.nodes("bidder")[:1])
    machine.run_tamberlane("load", "exchange", *options, *load.workload_options(plan), *bidder, *plan.admin_options())
    with tarfile.open(machine.served / load.CAMPAIGNS_ARCHIVE, "w:gz", compresslevel=1) as archive:
        for file in saved.glob("*.jsonl"):
            archive.add(file, file.name)


def sentinel(shard: int, shards: int) -> str:
    names = (f"sentinel-{number}" for number in count())
    return next(name for name in names if crc32c(name) % shards == shard)


def crc32c(text: str) -> int:
    """The hash that shards campaigns, which Python's library lacks."""
    crc = 0xFFFFFFFF
    for byte in text.encode():
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0x82F63B78 if crc & 1 else 0)
    return crc ^ 0xFFFFFFFF


def rich_campaign(name: str, size: str) -> str:
    """It outbids the workload's campaigns for its size and never runs dry, so that a gap or a late cut shows."""
    creative = {"id": "c", "type": "banner", "sizes": [size], "markup": "<p>rich</p>", "domain": "rich.example"}
    money = {"daily_budget": "999000000", "bid_cpm": "30", "pacing": "asap"}
    return json.dumps({"id": name, "advertiser": "rich", **money, "creatives": [creative]})
