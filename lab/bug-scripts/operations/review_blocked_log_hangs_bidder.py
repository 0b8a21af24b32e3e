"""A bidder whose log is not being read still takes wins, and stops when it is told to (R19, M18, L2, O7, O8).

The bidder's output goes to a pipe whose reader has hung, so the pipe is full. The broker that it does not use is then
killed, which makes it log one line. With --control the pipe is read.
"""

import fcntl
import os
import signal
import threading
import time
from collections import Counter

from lib.check import eventually, in_parallel, require, run
from lib.exchange import Exchange
from lib.fixtures import campaign
from lib.small_cluster import CONTROL, await_ready, brokers, by_hand, metric, small_cluster, spool_files, won_ids

WINS = 20
STOP_LIMIT_S = 30


def fill(pipe: int) -> None:
    """Stands for all that was logged since the reader hung. Its descriptor is its own, so the bidder still blocks."""
    own = os.open(f"/proc/self/fd/{pipe}", os.O_WRONLY | os.O_NONBLOCK)
    try:
        while True:
            os.write(own, b"\n")
    except BlockingIOError:
        os.close(own)


def read_all(pipe: int) -> None:
    while os.read(pipe, 1 << 16):
        pass


def check() -> str:
    with small_cluster("--brokers", "2") as cluster:
        (bidder,) = cluster.bidders
        exchange = Exchange(cluster)
        cluster.create([campaign("shoes")])
        cluster.cli("cluster", "stop", bidder.name)
        reader, writer = os.pipe()
        fcntl.fcntl(writer, fcntl.F_SETPIPE_SZ, 1 << 16)
        if CONTROL:
            threading.Thread(target=read_all, args=(reader,), daemon=True).start()

        def unused() -> list:
            return [node for node in brokers(cluster) if not metric(cluster, node, "tamberlane_broker_bidder_leases")]

        with by_hand(cluster, bidder, writer) as process:
            await_ready(cluster, bidder)
            time.sleep(6)
            require(eventually(lambda: len(unused()) == 1, 20), "the bidder did not settle on one broker")
            bids = [exchange.get_bid("shoes") for _ in range(WINS)]
            if not CONTROL:
                fill(writer)
            cluster.kill(unused()[0])
            time.sleep(3)

            statuses = Counter(in_parallel(lambda bid: exchange.notify(bidder, bid.notice()).status, bids))
            bidding = bool(eventually(lambda: exchange.ask(bidder, "shoes").bids, 5))
            pages = ("/healthz", "/readyz/bids", "/readyz/notices")
            health = {page: cluster.client.call("GET", bidder.url + page).status for page in pages}
            process.send_signal(signal.SIGTERM)
            stopped = eventually(lambda: process.poll() is not None, STOP_LIMIT_S)
            figure = (
                f"wins got {dict(statuses)} (0 is no answer), {len(won_ids(cluster, 'shoes'))} are on record and"
                f" {len(spool_files(bidder))} files are spooled; bidding: {bidding}; {health};"
                f" stopped within {STOP_LIMIT_S} s of SIGTERM: {stopped}"
            )
        require(statuses == {204: WINS} and bidding and stopped, figure)
        return figure


run(check)
