"""R10, A11, A44: a command tries each --url, and its stop takes hold whenever a majority is in reach.

Each of three ledger nodes stands behind a small HTTP proxy, and the first node is killed. Its proxy then answers
502, as nginx does. With --control that proxy hangs up instead.
"""

import http.client
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from lib.check import require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, Node, fleet_folder


def proxy_for(node: Node) -> str:
    class Proxy(BaseHTTPRequestHandler):
        def forward(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            try:
                link = http.client.HTTPConnection("127.0.0.1", node.ports["http_port"], timeout=30)
                link.request(self.command, self.path, body, dict(self.headers))
                answer = link.getresponse()
                status, headers, body = answer.status, answer.getheaders(), answer.read()
            except OSError:
                if CONTROL:
                    return
                status, headers, body = 502, [("Content-Type", "text/html")], b"<h1>502 Bad Gateway</h1>"
            self.send_response_only(status)
            for name, value in headers:
                if name.lower() not in ("content-length", "transfer-encoding", "connection"):
                    self.send_header(name, value)
            self.send_header("Content-Length", str(len(body)))
            self.send_header("Connection", "close")
            self.end_headers()
            self.wfile.write(body)

        do_GET = do_PUT = forward

    server = ThreadingHTTPServer(("127.0.0.1", 0), Proxy)
    server.handle_error = lambda *_: None  # a command hangs up on the nodes that lose its race
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=3)
        urls = ",".join(map(proxy_for, fleet.ledgers))
        fleet.kill(fleet.ledgers[0])
        fleet.create(campaign("sale"))
        failed = missed = 0
        for _ in range(5):
            fleet.api("PUT", "/v1/bidding", {"enabled": True})
            fleet.bids("sale", 1)
            stop = fleet.cli(
                "bidding", "stop", "--url", urls, "--token-file", fleet.dir / "secrets/token", must_succeed=False
            )
            print((stop.stdout + stop.stderr).strip())
            time.sleep(2.5)
            failed += stop.returncode != 0
            missed += any(fleet.ask("sale") for _ in range(10))
        figure = f"{failed} of 5 stops failed with two of three nodes in reach, and bids went on after {missed}"
        require(failed == missed == 0, figure)
        return figure


run(check)
