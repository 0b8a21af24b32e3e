"""Runs every step of a plan on this machine, at a small size, to find its faults before other machines are needed."""

import json
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Container
from pathlib import Path

import servers
from load import SECONDS_PER_CUT
from network import Network
from plan import Plan

# For generators to start, or nodes to start again.
START_SECONDS = 20


def isolate() -> None:
    """Starts this script again in new namespaces, so that its devices, mounts and processes all end with it."""
    if os.getpid() != 1:
        user = [] if os.geteuid() == 0 else ["--map-root-user"]
        unshare = ["unshare", *user, "--net", "--pid", "--mount-proc", "--kill-child"]
        os.execvp("unshare", [*unshare, sys.executable, *sys.argv])


def shrink(source: Path, folder: Path, share: float) -> Plan:
    """Each region keeps one bidder and one generator, with that share of its rates and of its new connections."""
    fields = json.loads(source.read_text())
    for region in fields["regions"]:
        region |= {"bidders": region["bidders"][:1], "generators": region["generators"][:1], "weights": []}
        for phase in region["phases"]:
            phase |= {name: round(phase.get(name, 0) * share) for name in ("rate", "replays", "new_connections")}
    fields |= {"bidder_threads": 1, "bidders_per_machine": 1, "processors": {}, "exchange_options": ["--threads", "1"]}
    folder.mkdir(parents=True)
    (folder / "plan.json").write_text(json.dumps(fields))
    return Plan.read(folder)


def rehearse(source: Path, folder: Path, share: float, launcher: Path) -> None:
    """Leaves each machine's --out in FOLDER/outs."""
    isolate()
    plan = shrink(source, folder / "run", share)
    servers.prepare(plan, launcher)
    network = Network(plan)
    for host in network.holders:
        shutil.copytree(plan.folder, folder / "runs" / host)

    def everywhere(step: str, *options: str, among: Container[str] = network.holders) -> None:
        print(f"{time.strftime('%X')} {step}", flush=True)
        running = []
        for host in filter(among.__contains__, network.holders):
            run, data, out = (str(folder / kind / host) for kind in ("runs", "data", "outs"))
            line = [sys.argv[0], step, run, "--data", data, "--out", out, "--tamberlane", str(launcher), *options]
            running.append(subprocess.Popen([*network.on(host), sys.executable, *line]))
        if any(process.wait() for process in running):
            raise SystemExit(f"{step} failed")

    everywhere("up")
    start = int(time.time()) + START_SECONDS + SECONDS_PER_CUT * len(plan.cuts)
    faults = []
    if outage := plan.outage:
        began, ended = start + outage.second, start + outage.second + outage.seconds
        for moment, region in (began, outage.region), (ended, ""):
            threading.Timer(moment - time.time(), setattr, (network, "lost_region", region)).start()
        faults = [f"--fault=partition:{outage.region}@{began}..{ended}"]
    if loss := plan.power_loss:  # Only a kill here, which keeps what was not synced.
        began, ended = start + loss.second, start + loss.second + loss.seconds
        lost = [node for node in plan.nodes() if node.host in loss.machines]
        for node in lost:
            pid = int((folder / "data" / node.host / f"{node.name}.pid").read_text())
            threading.Timer(began - time.time(), os.kill, (pid, signal.SIGKILL)).start()
        threading.Timer(ended - time.time(), everywhere, ["restart"], {"among": loss.machines}).start()
        names = ",".join(node.name for node in lost)
        faults.append(f"--fault=kill:{names}@{began}..{ended + START_SECONDS}")
    everywhere("play", "--start", str(start))
    everywhere("audit", *faults)
    everywhere("down")
