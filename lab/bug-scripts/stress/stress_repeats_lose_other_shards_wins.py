"""While repeats of one shard's wins fill a bidder, another shard's new wins wait unread, and a kill loses them.

An exchange sends 1,000 wins of one shard again and again, on 60 connections. Another sends new wins of the other shard,
200 a second on one connection, and never retries. The bidder is killed and started again, three times. Only wins that
were sent over 50 ms before a kill are counted. The control repeats on 4 connections, which fills nothing.
"""

import socket
import threading
import time
from contextlib import suppress
from urllib.parse import urlsplit

from lib.check import require, run
from lib.fixtures import campaign
from lib.stress import CONTROL, many_bids, one_region, pipeline

CONNECTIONS, KILLS, NEW_WINS, MARGIN_S = 4 if CONTROL else 60, 3, 600, 0.05


def check() -> str:
    with one_region("--ledgers", "1", "--shards", "2", java="-Xmx1g") as cluster:
        names = [f"c{n}" for n in range(8)]
        cluster.create([campaign(name) for name in names])
        by_shard = {many_bids(cluster, name, 1)[0].id.split("-")[0]: name for name in names}
        repeated = [bid.notice() for bid in many_bids(cluster, by_shard["0"], 1000)[:1000]]
        new = iter(many_bids(cluster, by_shard["1"], KILLS * NEW_WINS))
        age_by_id = {}
        for _ in range(KILLS):
            (bidder,) = cluster.bidders
            pipeline(bidder, repeated)
            deadline = time.monotonic() + 30

            def repeat() -> None:
                while bidder.process.is_running() and time.monotonic() < deadline:
                    pipeline(bidder, repeated)

            def drain(link: socket.socket) -> None:
                with suppress(OSError):
                    while link.recv(1 << 16):
                        pass

            flood = [threading.Thread(target=repeat, daemon=True) for _ in range(CONNECTIONS)]
            for thread in flood:
                thread.start()
            time.sleep(6)
            address, sent = urlsplit(bidder.bid_url), {}
            with socket.create_connection((address.hostname, address.port)) as link:
                link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=drain, args=[link], daemon=True).start()
                for _, bid in zip(range(NEW_WINS), new):
                    link.sendall(f"GET {bid.notice()} HTTP/1.1\r\nHost: x\r\n\r\n".encode())
                    sent[bid.id] = time.monotonic()
                    time.sleep(0.005)
                killed = time.monotonic()
                cluster.kill(bidder)
            age_by_id |= {id: killed - at for id, at in sent.items() if killed - at > MARGIN_S}
            for thread in flood:
                thread.join()
            cluster.start(bidder)
        time.sleep(8)
        logged = {win["bid_id"] for win in cluster.wins(by_shard["1"])}
        lost = [age for id, age in age_by_id.items() if id not in logged]
        figure = f"{len(lost)} of the other shard's {len(age_by_id)} wins were lost in {KILLS} kills"
        require(not lost, f"{figure}; they had arrived up to {max(lost, default=0):.2f} s before")
        return figure


run(check)
