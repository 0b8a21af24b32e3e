"""A bidder that loses power must keep all but the newest of its unanswered wins, even while the ledger takes none.

It gets 2,000 wins and 2,000 bid requests a second, and nothing is sent twice. Each crash's figures are the wins that
were lost, the age of the oldest, and the wins that were sent after the kill but before the kernel had closed its
sockets. With --kill it is only killed, and its broker is well. With --mixed the wins share the connections of the bid
requests. ROUNDS and RATE vary it.
"""

import os
import random
import select
import signal
import sys
import tempfile
import time
from contextlib import ExitStack, suppress
from pathlib import Path

from ledger.ledger_power_loss import lose_power
from lib.check import LIB, command, eventually, require, run
from lib.cluster import Cluster, local_cluster
from lib.fixtures import campaign
from lib.wire import Wire, bid_request, get_bids, notice_request, port_of

KILL = "--kill" in sys.argv
MIXED = "--mixed" in sys.argv
ROUNDS = int(os.environ.get("ROUNDS", 1))
RATE = int(os.environ.get("RATE", 2000))
LOAD_S = 2.0  # less than a win waits before it is spooled
OLDEST_LOST_S = 1.0


def kill_at(pid: int, moment: float) -> int:
    """From another process, so that the kill does not fall in step with the sends."""
    if not (killer := os.fork()):
        time.sleep(moment - time.monotonic())
        os.kill(pid, signal.SIGKILL)
        os._exit(0)
    return killer


def has_ended(wire: Wire) -> bool:
    poll = select.poll()
    poll.register(wire.socket, select.POLLRDHUP)
    return bool(poll.poll(0))


def crash(cluster: Cluster, name: str) -> tuple[int, float, int]:
    cluster.create([campaign(name)])
    (bidder,), (broker,) = cluster.bidders, [node for node in cluster.nodes if node.role == "broker"]
    wins, request = get_bids(bidder, name, int(RATE * LOAD_S)), bid_request(bidder, "unknown", tmax=80)
    notices, sent = list(map(notice_request, wins)), {}
    for_wins, for_bids = ([Wire(port_of(bidder.bid_url)) for _ in range(count)] for count in (20, 200))
    if MIXED:
        for_wins = for_bids[100:] + for_bids[:100]
    with ExitStack() as stack:
        if not KILL:
            stack.enter_context(broker.frozen())
        began = time.monotonic()
        killer = kill_at(bidder.process.pid, crashed := began + LOAD_S * random.uniform(0.8, 0.95))
        for number, win in enumerate(wins):
            time.sleep(max(0, began + number / RATE - time.monotonic()))
            if has_ended(for_wins[number % len(for_wins)]):
                continue
            with suppress(OSError):
                for_wins[number % len(for_wins)].send(notices[number])
                sent[win["id"]] = time.monotonic()
                for_bids[number % len(for_bids)].send(request)
        os.waitpid(killer, 0)
        require(eventually(lambda: not bidder.process.is_running(), 10), "it outlived kill -9")
        if not KILL:
            lose_power(bidder.data_dir, "strict")
            cluster.kill(broker)  # with the wins that wait in its sockets
    for node in [bidder] if KILL else [broker, bidder]:
        cluster.start(node)
    spooled = lambda: list(bidder.data_dir.glob("notices-*/*.spool"))
    require(eventually(lambda: not spooled(), 60), "its spool was not forwarded")
    kept = {line["bid_id"] for line in cluster.wins(name)}
    ages = [crashed - at for win, at in sent.items() if at < crashed and win not in kept]
    return len(ages), max(ages, default=0), sum(at >= crashed for at in sent.values())


def check() -> str:
    with tempfile.TemporaryDirectory(prefix="tamberlane-durable-", dir="/dev/shm") as records:
        with tempfile.TemporaryDirectory() as built, local_cluster(1, 1, "0", options=["--ledgers", "1"]) as cluster:
            if not KILL:
                library = Path(built, "power.so")
                command("gcc", "-O2", "-shared", "-fPIC", "-o", library, LIB / "ledger_power.c")
                os.environ.update(LD_PRELOAD=str(library), DURABLE=records, DURABLE_ROLE="-bidder-", SYNC_MILLIS="0")
                cluster.kill(*cluster.bidders)
                cluster.start(*cluster.bidders)
            losses = [crash(cluster, f"c{number}") for number in range(ROUNDS)]
    figure = "; ".join(f"{count} lost, up to {1000 * age:.1f} ms old, and {late} after" for count, age, late in losses)
    require(all(age < OLDEST_LOST_S for _, age, _ in losses), figure)
    return figure


run(check)
