"""A broker whose links to three ledger nodes share a slow uplink commits what that can carry, and loses nothing.

The uplink carries 250 KB a second, which is about 7,500 wins. Ten campaigns make 150,000 bids and are cut to zero, so
that only the bids' own money can pay for them. Their wins reach six bidders 12 s into a 30 s window, so claims are due.
With --no-claims there are 5,000 campaigns, no cuts and the default window. It takes about 70 s.
"""

import json
import socket
import sys
import threading
import time
from contextlib import suppress
from types import SimpleNamespace

import lib.fleet
import lib.load
from lib.check import eventually, in_parallel, require, run
from lib.cluster import NDJSON, json_lines
from lib.fixtures import campaign

CLAIMS = "--no-claims" not in sys.argv
CAMPAIGNS, BIDDERS, WINDOW_S = (10, 6, 30) if CLAIMS else (5_000, 2, 300)
WINS, BIDDING_S, DELAY_S, WATCH_S = 150_000, 10, 12, 60
BYTES_PER_S = 250_000
WIN_BYTES = 31  # on the link, when nothing else is
lib.fleet.SMALL_JVM = "-Xmx1g -XX:ActiveProcessorCount=2"


class Uplink:
    """Relays connections. Once it is slow, all that they send towards the ledger waits in one queue."""

    def __init__(self) -> None:
        self.is_slow, self._free_at, self._lock = False, 0.0, threading.Lock()

    def serve(self, port: int, target: int) -> None:
        listener = socket.create_server(("127.0.0.1", port))

        def accept() -> None:
            while True:
                near, _ = listener.accept()
                try:
                    far = socket.create_connection(("127.0.0.1", target))
                except OSError:
                    near.close()
                    continue
                for end in near, far:
                    end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                for arguments in (near, far, True), (far, near, False):
                    threading.Thread(target=self._copy, args=arguments, daemon=True).start()

        threading.Thread(target=accept, daemon=True).start()

    def _copy(self, source: socket.socket, sink: socket.socket, goes_up: bool) -> None:
        with suppress(OSError):
            while data := source.recv(4096 if goes_up and self.is_slow else 1 << 16):
                if goes_up and self.is_slow:
                    with self._lock:
                        due = self._free_at = max(self._free_at, time.monotonic() - 0.01) + len(data) / BYTES_PER_S
                    time.sleep(max(0.0, due - time.monotonic()))
                sink.sendall(data)
        for end in source, sink:
            with suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


def check() -> str:
    with lib.fleet.fleet_folder() as fleet:
        fleet.lay_out(ledgers=3, bidders=BIDDERS, win_window=f"{WINDOW_S}s")
        uplink, routes = Uplink(), {}
        for node in fleet.ledgers:
            uplink.serve(port := fleet.free_port(), node.ports["link_port"])
            routes[f"127.0.0.1:{node.ports['link_port']}"] = f"127.0.0.1:{port}"
        fleet.settings["regions"][0]["node_routes"] = {fleet.brokers[0].name: routes}
        fleet.save()
        in_parallel(lambda node: fleet.prepare(node, "init"), fleet.ledgers)
        fleet.start(*fleet.nodes)
        fleet.create(*(campaign(f"c{number}") for number in range(CAMPAIGNS + 1)))
        for bidder in fleet.bidders:
            fleet.bids(f"c{CAMPAIGNS}", 1, bidder)

        def wins() -> int:
            lines = fleet.api("GET", "/v1/spend?group_by=day").body.splitlines()
            return sum(json.loads(line)["wins"] for line in lines)

        def unpermitted() -> float:
            return float(sum(1 - fleet.metric(each, "tamberlane_bidder_shards_with_permit") for each in fleet.bidders))

        view = SimpleNamespace(
            settings={"win_window_seconds": WINDOW_S, "admin_token": fleet.token},
            bidders=[SimpleNamespace(bid_url=f"{b.bid_address}/bid/default?key={fleet.key}") for b in fleet.bidders],
        )
        with lib.load.load(view, 2 * WINS + 200_000, "1g") as load:
            load.counts()
            load.stream("a", rate=WINS // BIDDING_S, campaigns=CAMPAIGNS, delay=DELAY_S * 1_000)
            time.sleep(BIDDING_S)
            load.stop()
            if CLAIMS:
                cuts = [{"id": f"c{number}", "daily_budget": "0"} for number in range(CAMPAIGNS)]
                fleet.api("PATCH", "/v1/campaigns", json_lines(cuts), {"Content-Type": NDJSON})
            uplink.is_slow = True
            owed = load.counts()["a_bids"]
            require(owed > WINS / 2, f"could not be judged: only {owed} bids were made")

            # From when the uplink has a backlog, which the first wins are too few for.
            require(eventually(lambda: wins() > owed / 20, WATCH_S), "no wins are committed")
            before, began, lost_permits = wins(), time.monotonic(), 0.0
            while (recorded := wins()) < owed and time.monotonic() - began < WATCH_S:
                lost_permits += unpermitted()
                time.sleep(0.2)
            share = (recorded - before) / (time.monotonic() - began) * WIN_BYTES / BYTES_PER_S
            uplink.is_slow = False
            require(eventually(lambda: wins() >= owed, 90, 1), "wins are missing after the link was mended")

        late = sum(fleet.spend(f"c{number}")["late_wins"] for number in range(10))
        turns = fleet.log(fleet.brokers[0]).count("forwarded=true")
        figures = (
            f"{share:.0%} of the uplink became committed wins, a permit was missing {lost_permits:.0f} times,"
            f" the broker turned to a follower {turns} times, and {late} timely wins count as late"
        )
        require(share >= 0.9 and not lost_permits and not late, figures)
        return figures


run(check)
