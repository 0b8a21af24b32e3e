#!/usr/bin/env python3
"""HAProxy's last file against the nftables rules, on real bidders. Run it as root, from the repository's root."""

import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, "lab/bug-scripts")
import wire_kernel_balancer as shipped  # noqa: E402
from lib.check import child, run  # noqa: E402
from lib.cluster import Process  # noqa: E402
from lib.fixtures import campaign  # noqa: E402
from wire_network import (
    BIDS,
    FAR,
    NEAR,
    NOTICES,
    Network,
    enter,
    leave_the_machines_network,
    network,
    shell,
)  # noqa: E402
from wire_tools import Wire, get_bids, notice_request, on_record, port_of  # noqa: E402

PROXY = 8090
RATE, SECONDS = 8000, 8


def busy_seconds() -> float:
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    own = [row for row in rows if row[0] in {f"cpu{each}" for each in os.sched_getaffinity(0)}]
    return sum(int(row[column]) for row in own for column in (1, 2, 3, 6, 7)) / os.sysconf("SC_CLK_TCK")


def cpu(trial: shipped.Trial, wires: list[Wire], proxy: Process) -> str:
    request, bidders = trial.request(tmax=80), [each.process for each in trial.cluster.bidders[:2]]
    clocks = lambda: (busy_seconds(), proxy.cpu_seconds(), sum(each.cpu_seconds() for each in bidders))
    before, began, bids = clocks(), time.monotonic(), 0
    for number in range(RATE * SECONDS):
        if number % 8 == 0:
            time.sleep(max(0, began + number / RATE - time.monotonic()))
        wire = wires[number % len(wires)]
        if number >= len(wires):
            bids += wire.socket.recv(65536).startswith(b"HTTP/1.1 200")
        wire.socket.send(request)
    used = [1e6 * (after - start) / RATE / SECONDS for start, after in zip(before, clocks())]
    for wire in wires:
        wire.close()
    return "all {:.0f} us, proxy {:.0f}, bidders {:.0f}".format(*used) + f", {bids} bids"


def check() -> str:
    leave_the_machines_network()
    with network(3, "max_connection_age: 1h") as net:
        cluster, trial = net.cluster, shipped.Trial(net)
        cluster.create([campaign("c")])
        for bidder in cluster.bidders:
            get_bids(bidder, "c", 3000)
        text = Path("journal/proxies/haproxy.cfg").read_text().replace("deploy/load-balancer", "journal/proxies")
        for name, host, node in zip(("1.us-east", "2.us-east", "1.us-west"), (NEAR, NEAR, FAR), cluster.bidders):
            old, new = f"bidder-{name}.example.com:9103", f"{host}:{port_of(node.bid_url)}"
            text = text.replace(f"{old} check port 9003", f"{new} check port {port_of(node.url)}").replace(old, new)
        file = cluster.scratch / "haproxy.cfg"
        file.write_text(
            text.replace("bind :8080", f"bind :{PROXY}").replace("\nglobal\n", "\nglobal\n    nbthread 1\n")
        )
        haproxy = child(*enter(net.balancer), "haproxy", "-db", "-f", file)
        with net.steering(cluster.bidders[:2], cluster.bidders[2:]) as steering, haproxy as proxy:
            time.sleep(2)

            def lost(wins: list[dict]) -> str:
                return f"{len(wins) - on_record(cluster, 'c', wins, 4)} of {len(wins)}"

            def leave(how) -> str:
                wins = trial.fresh(200)
                for first in range(0, 200, 10):
                    (wire := net.dial(NOTICES)).ask(trial.request())
                    wire.send(b"".join(map(notice_request, wins[first : first + 10])))
                    how(wire)
                return lost(wins)

            def vanish() -> None:
                ports = f"{port_of(cluster.bidders[0].bid_url)}, {port_of(cluster.bidders[0].url)}"
                chain = "add table ip gone; add chain ip gone c { type filter hook input priority 0; }"
                shell(os.getpid(), f"nft '{chain}; add rule ip gone c tcp dport {{ {ports} }} drop'")
                time.sleep(0.05)
                cluster.bidders[0].signal(signal.SIGKILL)
                time.sleep(2.9)
                shell(os.getpid(), "nft delete table ip gone")

            def during(fault) -> str:
                hasty, pooled = trial.send_during(fault, 4, 200)
                trial.restart(0)
                time.sleep(2)
                return f"{lost(hasty)} on new connections, {lost(pooled)} on pooled ones"

            parts = {
                "cpu": lambda: cpu(trial, [net.dial(BIDS) for _ in range(400)], Process.of(proxy.pid)),
                "closed": lambda: leave(Wire.close),
                "reset": lambda: leave(Wire.reset),
                "kill": lambda: during(lambda: cluster.bidders[0].signal(signal.SIGKILL)),
                "vanish": lambda: during(vanish),
            }
            for name in [each for each in sys.argv[1:] if each in parts] or parts:
                for _ in range(4 if name == "cpu" else 3):
                    net.dial = lambda port: Network.dial(net, port)
                    print(name, "nftables", parts[name](), flush=True)
                    net.dial = lambda _: Network.dial(net, PROXY)
                    print(name, "HAProxy", parts[name](), flush=True)
            spent = Process.of(steering.pid).cpu_seconds()
    return f"steer.py took {spent:.1f} s of CPU"


run(check)
