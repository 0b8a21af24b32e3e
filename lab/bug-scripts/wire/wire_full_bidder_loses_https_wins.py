# Expected to fail: wins are on record, and their senders saw
"""A bidder that is full of bid requests must still take the wins that browsers send, each on a new HTTPS connection.

The bidder has one processor, one request thread and an RSA 2048 certificate.
The control leaves the bid requests out. It needs three processors.
"""

import gzip
import json
import multiprocessing
import os
import selectors
import socket
import ssl
import subprocess
import time
from collections import Counter

from lib.check import command, eventually, require, run
from lib.client import path_and_query
from lib.cluster import Cluster, Node, local_cluster
from lib.fixtures import campaign, request
from lib.wire import CONTROL, Wire, bid_request, metric, notice_request, on_record, port_of

# The manual gives a core 20,000 requests a second over HTTPS, so this is one win for each 100. The job has one for 60.
WINS_A_SECOND, SECONDS, PATIENCE_S = 200, 30, 30
CONNECTIONS = 128


def use_rsa(cluster: Cluster, bidder: Node) -> None:
    cert, key, fleet = cluster.scratch / "rsa.pem", cluster.scratch / "rsa.key", cluster.dir / "fleet.yaml"
    command("openssl", *"req -x509 -nodes -subj /CN=localhost -newkey rsa:2048 -keyout".split(), key, "-out", cert)
    before, _, after = fleet.read_text().partition("bid_https:")
    after = after.replace("secrets/node.pem", str(cert), 1).replace("secrets/node.key", str(key), 1)
    fleet.with_suffix(".new").write_text(f"{before}bid_https:{after}")
    fleet.with_suffix(".new").replace(fleet)
    shown = lambda: Wire(port_of(bidder.bid_url), tls=True).socket.getpeercert(binary_form=True)
    require(eventually(lambda: shown() == ssl.PEM_cert_to_DER_cert(cert.read_text()), 30), "set-up: no new certificate")


def collect_bids(bidder: Node, count: int) -> list[dict]:
    imps = [{"id": str(number), "banner": {"w": 300, "h": 250}} for number in range(16)]
    bids, until = [], time.monotonic() + 90
    while len(bids) < count:
        require(time.monotonic() < until, f"set-up: only {len(bids)} bids")
        wire = Wire(port_of(bidder.bid_url), tls=True)
        for _ in range(50):
            bids += wire.ask(bid_request(bidder, "c", imps=imps, tmax=5000)).bids()
        wire.close()
    return bids[:count]


def keep_full(bidder: Node, until: float) -> None:
    """One request at a time on each connection. They are large, so that this slow client can fill a processor."""
    segments = [{"id": f"s{number}", "name": "a segment", "value": "1"} for number in range(2000)]
    body = gzip.compress(json.dumps(request("other", user={"data": [{"id": "d", "segment": segments}]})).encode())
    head = f"POST {path_and_query(bidder.bid_url)} HTTP/1.1\r\nHost: x\r\nContent-Encoding: gzip\r\n"
    ask = f"{head}Content-Length: {len(body)}\r\n\r\n".encode() + body
    ready = selectors.DefaultSelector()
    wires = [Wire(port_of(bidder.bid_url), tls=True) for _ in range(CONNECTIONS)]
    for wire in wires:
        ready.register(wire.socket, selectors.EVENT_READ, wire)
        wire.send(ask)
    while time.monotonic() < until:
        for key, _ in ready.select(0.1):
            if key.data.answer().status == 0:
                ready.unregister(key.fileobj)
            else:
                key.data.send(ask)


def send_wins(port: int, bids: list[dict]) -> Counter:
    """Each goes at its time, whatever becomes of the others, and waits for as long as the bidder lets it."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    outcomes, ready, began, started = Counter(), selectors.DefaultSelector(), time.monotonic(), 0

    def go_on(link: ssl.SSLSocket, unsent: list[bytes]) -> None:
        try:
            if unsent:
                link.do_handshake()
                link.send(unsent.pop())
            outcome = link.recv(12)[9:].decode() or "closed"
        except ssl.SSLWantReadError:
            return
        except OSError:
            outcome = "closed in the handshake" if unsent else "closed"
        outcomes[outcome] += 1
        ready.unregister(link)
        link.close()

    while (started < len(bids) or ready.get_map()) and time.monotonic() < began + SECONDS + PATIENCE_S:
        while started < len(bids) and (late_s := time.monotonic() - began - started / WINS_A_SECOND) >= 0:
            require(late_s < 4, f"set-up: the senders fell behind after {started} wins")
            link = context.wrap_socket(socket.create_connection(("127.0.0.1", port)), do_handshake_on_connect=False)
            link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            link.setblocking(False)
            go_on(link, ready.register(link, selectors.EVENT_READ, [notice_request(bids[started])]).data)
            started += 1
        for key, _ in ready.select(0.001):
            go_on(key.fileobj, key.data)
    return outcomes + Counter({"no answer": len(ready.get_map())})


def check() -> str:
    own, *others = sorted(os.sched_getaffinity(0))
    require(len(others) >= 2, "set-up: this needs three processors")
    with local_cluster(1, 1, "0", 300, ["--ledgers", "1", "--bidder-threads", "1", "--https"]) as cluster:
        (bidder,) = cluster.bidders
        cluster.create([campaign("c")])
        use_rsa(cluster, bidder)
        bids = collect_bids(bidder, WINS_A_SECOND * SECONDS)
        for node in cluster.nodes:
            processors = str(own) if node == bidder else ",".join(map(str, others))
            subprocess.run(["taskset", "-apc", processors, str(node.process.pid)], capture_output=True)
        os.sched_setaffinity(0, others)
        until = time.monotonic() + SECONDS + 15
        if not CONTROL:
            multiprocessing.get_context("fork").Process(target=keep_full, args=(bidder, until), daemon=True).start()
        time.sleep(8)
        outcomes = send_wins(port_of(bidder.bid_url), bids)
        saved = on_record(cluster, "c", bids)
        served = metric(cluster, bidder, "no_bids_total.*no_funded_match")
        shed = metric(cluster, bidder, "no_bids_total.*overload")
    figure = f"{saved} of {len(bids)} wins are on record, and their senders saw {dict(outcomes)}"
    figure += f"; meanwhile {served:.0f} bid requests were served in full and {shed:.0f} were shed"
    require(saved == len(bids), figure)
    return figure


if __name__ == "__main__":
    run(check)
