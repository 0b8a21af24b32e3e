"""Through the shipped load balancer, a full bidder's connections move to one with room, and stay if none has any.

The bidders, steer.py and nftables are real. Their checks pass through a relay that replaces each weight, so that the
result does not depend on this machine's speed.
"""

import threading
import time
from collections import Counter
from contextlib import closing
from dataclasses import replace
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from lib.check import eventually, require, run, run_parts
from lib.cluster import Node
from lib.fixtures import campaign
from lib.wire_network import BIDS, NEAR, Network, inside, leave_the_machines_network, network, shell
from lib.wire import Wire, bid_request, get_bids, port_of

WEIGHT, ADVICE = "X-Load-Balancing-Endpoint-Weight", "Tamberlane-Give-Up-Percent"
CONNECTIONS = 120


class Relay:
    def __init__(self, bidder: Node, balancer: int) -> None:
        self.weight: int | None = 500
        self.own_weights: list[int] = []
        self.advice: str | None = None
        relay = self

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"
            disable_nagle_algorithm = True

            def do_GET(self) -> None:
                relay.advice = self.headers[ADVICE]
                link = HTTPConnection(NEAR, port_of(bidder.url))
                with inside(balancer):
                    link.request("GET", self.path, headers=dict(self.headers))
                answer = link.getresponse()
                body = answer.read()
                link.close()
                relay.own_weights.append(int(answer.headers.get(WEIGHT, 0)))
                self.send_response_only(answer.status)
                self.send_header("Content-Length", str(len(body)))
                if relay.weight:
                    self.send_header(WEIGHT, str(relay.weight))
                self.end_headers()
                self.wfile.write(body)

        server = ThreadingHTTPServer(("0.0.0.0", 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.node = replace(bidder, url=f"http://127.0.0.1:{server.server_port}")


class Trial:
    def __init__(self, net: Network, relays: list[Relay]) -> None:
        self.net, self.relays = net, relays
        self.request = bid_request(net.cluster.bidders[0], "c", tmax=5000)
        self.pool: list[Wire] = []
        self.places: list[int] = []

    def weigh(self, weights: list[int | None], places: list[int], advice: list[str | None]) -> None:
        for relay, weight in zip(self.relays, weights):
            relay.weight = weight

        def found() -> tuple[list[int], list[str | None]]:
            rules = next(
                line for line in shell(self.net.balancer, "nft list ruleset").splitlines() if "dnat ip" in line
            )
            counts = [rules.count(f" . {port_of(each.node.bid_url)}") for each in self.relays]
            return counts, [each.advice for each in self.relays]

        require(eventually(lambda: found() == (places, advice), 30), f"weights of {weights} gave {found()}")

    def bidder_of(self, wire: Wire) -> int:
        """The balancer keeps a client's port."""
        own = f":{wire.socket.getsockname()[1]:04X}"
        with open("/proc/net/tcp6") as six, open("/proc/net/tcp") as four:
            rows = [line.split() for line in (*six, *four)]
        ports = {int(row[1].rpartition(":")[2], 16) for row in rows if row[2].endswith(own) and row[3] == "01"}
        return next((place for place, each in enumerate(self.relays) if port_of(each.node.bid_url) in ports), -1)

    def dial(self) -> Wire:
        wire = self.net.dial(BIDS)
        require(wire.ask(self.request).status in (200, 204), "a new connection got no answer")
        return wire

    def open_pool(self) -> list[int]:
        for wire in self.pool:
            wire.reset()
        self.pool = [self.dial() for _ in range(CONNECTIONS)]
        self.places = [self.bidder_of(wire) for wire in self.pool]
        return [self.places.count(place) for place in range(len(self.relays))]

    def use_pool(self) -> Counter[int]:
        """Returns how many connections each bidder ended."""
        ended: Counter[int] = Counter()
        for index, wire in enumerate(self.pool):
            answer = wire.ask(self.request)
            require(answer.status in (200, 204), f"a request got {answer.status}")
            if answer.headers.get("connection") == "close":
                ended[self.places[index]] += 1
                wire.close()
                self.pool[index] = self.dial()
                self.places[index] = self.bidder_of(self.pool[index])
        return ended

    def new_connections_follow_the_weights(self) -> None:
        self.weigh([900, 300], [10, 3], ["0", None])
        first, second = self.open_pool()
        require(first > 2 * second > 0, f"the bidders got {first} and {second} connections")

    def a_bidder_with_no_weight_gets_its_turn(self) -> None:
        self.weigh([900, None], [1, 1], [None, None])

    def nothing_moves_while_all_are_full(self) -> None:
        self.weigh([1, 8], [1, 1], ["0", "0"])
        self.open_pool()
        time.sleep(3)
        require(not self.use_pool(), "a connection was ended")

    def a_full_bidder_gives_up_its_connections(self) -> None:
        # Two full bidders look just like two even ones, so this step shows that the balancer has read both new weights.
        self.weigh([900, 300], [10, 3], ["0", None])
        self.weigh([500, 500], [1, 1], ["0", "0"])
        _, before = self.open_pool()
        began, ended = time.monotonic(), Counter[int]()
        self.weigh([500, 1], [1, 0], ["0", "50"])

        def has_few() -> bool:
            ended.update(self.use_pool())
            return self.places.count(1) <= before // 4

        require(eventually(has_few, 60), f"it still has {self.places.count(1)} of {before}")
        require(not ended[0], "the bidder with room ended connections too")
        require(time.monotonic() - began > 3, "they all went at once")

    def advice_from_another_address_ends_nothing(self) -> None:
        self.weigh([500, 500], [1, 1], ["0", "0"])
        self.open_pool()
        with closing(HTTPConnection("127.0.0.1", port_of(self.net.cluster.bidders[0].url))) as link:
            for _ in range(60):
                link.request("GET", "/readyz", headers={ADVICE: "100"})
                link.getresponse().read()
                time.sleep(0.05)
        require(not self.use_pool(), "a connection was ended")

    def own_weights_are_in_range(self) -> None:
        for relay in self.relays:
            require(all(1 <= each <= 1000 for each in relay.own_weights), f"a bidder said {set(relay.own_weights)}")


def check() -> str:
    leave_the_machines_network()
    with network(2) as net:
        net.cluster.create([campaign("c")])
        for bidder in net.cluster.bidders:
            get_bids(bidder, "c", 20)
        relays = [Relay(each, net.balancer) for each in net.cluster.bidders]
        trial = Trial(net, relays)
        with net.steering([each.node for each in relays], []):
            return run_parts(
                {
                    "new connections": trial.new_connections_follow_the_weights,
                    "an older bidder": trial.a_bidder_with_no_weight_gets_its_turn,
                    "all are full": trial.nothing_moves_while_all_are_full,
                    "one is full": trial.a_full_bidder_gives_up_its_connections,
                    "another address": trial.advice_from_another_address_ends_nothing,
                    "their own weights": trial.own_weights_are_in_range,
                }
            )


if __name__ == "__main__":
    run(check)
