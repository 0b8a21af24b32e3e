"""Starves a bidder under short deadlines, and times every bid by its packets. See tracing-late-bids.md.

Run it as root in a built checkout, with: BIDDER_CPU CLIENT_CPU OTHER_CPU [--https] [--single-packets] CASE...
A case is HOW,TMAX,AD_BYTES,SECONDS[,READ_AFTER_MS[,RECEIVE_BUFFER]], where HOW is a key of STARVERS.
With --single-packets, the case none,20,40000,2,100,50000 shows a client that holds back the end of a bid.
"""

import multiprocessing
import os
import random
import signal
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

sys.path[:0] = ["lab/bug-scripts", "lab/fleet"]

from capture import Capture, Packet  # noqa: E402
from lib.check import child, require, run  # noqa: E402
from lib.cluster import Cluster, local_cluster  # noqa: E402
from lib.fixtures import banner, campaign  # noqa: E402
from lib.wire import Wire, bid_request, get_bids, port_of  # noqa: E402
from lib.wire_network import leave_the_machines_network  # noqa: E402

ALLOWANCE_MS = 10
CONNECTIONS = 32
# More than a no-bid that carries a session's tickets.
LEAST_BID_BYTES = 600
HTTPS = "--https" in sys.argv
WORDS = [word for word in sys.argv[1:] if not word.startswith("--")]
BIDDER_CPU, CLIENT_CPU, OTHER_CPU = map(int, WORDS[:3])


def spin(seconds: float) -> None:
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        pass


def busy(_pid: int, limit_s: float) -> None:
    spin(limit_s)


def thief(_pid: int, limit_s: float) -> None:
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    time.sleep(random.uniform(0.005, 0.015))
    spin(limit_s * random.uniform(0.6, 1.4))


def stop(pid: int, limit_s: float) -> None:
    os.sched_setaffinity(0, {OTHER_CPU})
    time.sleep(random.uniform(0.005, 0.015))
    os.kill(pid, signal.SIGSTOP)
    time.sleep(limit_s * random.uniform(0.6, 1.4))
    os.kill(pid, signal.SIGCONT)


STARVERS: dict[str, list[Callable[[int, float], None]]] = {
    "none": [],
    "quota": [],
    "busy": [busy] * 3,
    "thief": [thief],
    "stop": [stop],
}


def repeat(step: Callable[[int, float], None], pid: int, limit_s: float, until: float) -> None:
    os.sched_setaffinity(0, {BIDDER_CPU})
    while time.monotonic() < until:
        step(pid, limit_s)


@contextmanager
def quota(pid: int, period_s: float, wanted: bool) -> Iterator[None]:
    if not wanted:
        yield
        return
    group = Path(f"/sys/fs/cgroup/cpu/starve-{pid}")
    group.mkdir()
    try:
        (group / "cpu.cfs_period_us").write_text(str(int(period_s * 1e6)))
        (group / "cpu.cfs_quota_us").write_text(str(max(1000, int(period_s * 1e5))))
        (group / "cgroup.procs").write_text(str(pid))
        yield
    finally:
        (group.parent / "cgroup.procs").write_text(str(pid))
        group.rmdir()


def load(cluster: Cluster, size: int, tmax: int, seconds: float, read_after_ms: int = 0, buffer: int = 0) -> None:
    (bidder,) = cluster.bidders
    request = bid_request(bidder, f"ad{size}", tmax=tmax)
    wires = [Wire(port_of(bidder.bid_url), HTTPS, receive_bytes=buffer) for _ in range(CONNECTIONS)]
    until = time.monotonic() + seconds
    for wire in wires:
        wire.send(request)
    while time.monotonic() < until:
        time.sleep(read_after_ms / 1000)
        for wire in wires:
            require(wire.answer().status in (200, 204), "a request got no answer")
            wire.send(request)
    for wire in wires:
        wire.answer()
    for wire in wires:
        wire.close()


def exchanges(capture: Capture) -> Iterator[list[Packet]]:
    """Each request's packet, and the first transmissions of its answer."""
    by_connection: dict[object, list[list[Packet]]] = defaultdict(list)
    for packet in capture.read(dict.fromkeys(capture.files(), "tcp")):
        seen = by_connection[packet.connection]
        if packet.is_inbound:
            if not seen or packet.sequence == seen[-1][0].end:
                seen.append([packet])
        elif seen and packet.sequence == (seen[-1][-1].end if seen[-1][1:] else seen[-1][0].ack):
            seen[-1].append(packet)
    for seen in by_connection.values():
        yield from seen[3:-1] if HTTPS else seen  # Without the handshake, and the farewell.


def play(cluster: Cluster, case: str) -> None:
    how, *numbers = case.split(",")
    tmax, size, seconds, *reader = map(int, numbers)
    (bidder,) = cluster.bidders
    pid, port, limit_s = bidder.process.pid, port_of(bidder.bid_url), (tmax - ALLOWANCE_MS) / 1000
    capture = Capture(cluster.scratch / str(time.time_ns()), range(port, port + 1))
    capture.folder.mkdir()
    with child("taskset", "-c", str(OTHER_CPU), *capture.command(), stderr=subprocess.PIPE) as tcpdump:
        time.sleep(0.5)
        until = time.monotonic() + seconds
        starvers = [multiprocessing.Process(target=repeat, args=(s, pid, limit_s, until)) for s in STARVERS[how]]
        for starver in starvers:
            starver.start()
        with quota(pid, 1.1 * limit_s, how == "quota"):
            load(cluster, size, tmax, seconds, *reader)
        for starver in starvers:
            starver.join()
        time.sleep(1.2)
        tcpdump.terminate()
        dropped = tcpdump.communicate()[1].decode().splitlines()[-1]
    answers = list(exchanges(capture))
    bids = [packets for packets in answers if sum(packet.size for packet in packets[1:]) >= LEAST_BID_BYTES]
    bids.sort(key=lambda packets: packets[0].micros - packets[-1].micros)
    took = [(packets[-1].micros - packets[0].micros) / 1000 for packets in bids]
    late = sum(ms > 1000 * limit_s for ms in took)
    print(
        f"{case}: {len(answers):,} answers, {len(bids):,} bids, {late} past the deadline,"
        f" {sum(ms > tmax for ms in took)} past tmax, slowest {max(took, default=0)} ms; {dropped}"
    )
    for packets in bids[: min(late, 4)]:
        print(f"  in at {packets[0].micros}, out:", [(p.micros - packets[0].micros, p.size) for p in packets[1:]][-6:])
    sys.stdout.flush()


def check() -> str:
    subprocess.run("ip link set lo up mtu 1500".split(), check=True)
    if "--single-packets" in sys.argv:
        subprocess.run("ip link set lo gso_max_segs 1".split(), check=True)
    options = ["--ledgers", "1", "--bidder-threads", "1", *(["--https"] if HTTPS else [])]
    with local_cluster(1, 1, "0", 300, options) as cluster:
        sizes = {100} | {int(case.split(",")[2]) for case in WORDS[3:]}
        cluster.create([campaign(f"ad{size}", cpm="0.1", creatives=[banner(markup="x" * size)]) for size in sizes])
        for size in sizes:
            get_bids(cluster.bidders[0], f"ad{size}", 2000)
        load(cluster, 100, 500, 10)
        for node in cluster.nodes:
            cpu = BIDDER_CPU if node.role == "bidder" else OTHER_CPU
            subprocess.run(f"taskset -acp {cpu} {node.process.pid}".split(), capture_output=True)
        os.sched_setaffinity(0, {CLIENT_CPU})
        print(f"The bidder is process {cluster.bidders[0].process.pid}.", flush=True)
        for case in WORDS[3:]:
            play(cluster, case)
        logs = "".join(file.read_text() for file in cluster.dir.rglob("*.log") if "bidder" in str(file))
        stalls = [line for line in logs.splitlines() if "stalled while sending" in line]
        Path(os.environ.get("STALLS", os.devnull)).write_text("\n".join(stalls))
    return f"The bidder warned of {len(stalls)} stalled sends."


leave_the_machines_network()
run(check)
