"""A bidder must bid on profiles again after its store has restarted (R37, U26).

Under up to 3,000 requests a second, Redis is restarted from a fresh dump, up to ten times. It is slow to load each
key, so it answers LOADING for a second or two. With --control it loads at once.
"""

import json
import socket
import threading
import time
from contextlib import suppress

from lib.check import eventually, require, run
from lib.fixtures import campaign, request
from lib.users import CONTROL, capped, new_id, shop


def send(fleet, stop: threading.Event) -> None:
    body = json.dumps(request("once", device={"ifa": new_id()})).encode()
    head = f"POST /bid/default?key={fleet.key} HTTP/1.1\r\nHost: x\r\nContent-Length: {len(body)}\r\n\r\n".encode()
    end = time.monotonic() + 300
    while not stop.wait(0.01) and time.monotonic() < end:
        with suppress(OSError), socket.create_connection(("127.0.0.1", fleet.bidders[0].ports["bid_port"]), 5) as link:
            while not stop.wait(0.002) and time.monotonic() < end:
                link.sendall(head + body)
                link.recv(65536)


def check() -> str:
    with shop() as s:
        slowly = ["--key-load-delay", "3000", "--loading-process-events-interval-bytes", "1024"]
        store, stop = s.redis(*([] if CONTROL else slowly)), threading.Event()
        s.found(store)
        fleet = s.fleet
        fleet.create(capped("once"), campaign("plain"))
        s.bid("once", new_id())
        for _ in range(6):
            threading.Thread(target=send, args=(fleet, stop), daemon=True).start()
        try:
            for restart in range(1, 11):
                store("BGSAVE")
                eventually(lambda: store.info("rdb_bgsave_in_progress") == "0", 60)
                store.kill()
                store.start()
                require(eventually(lambda: fleet.is_ready(s.profiles), 30), "the store is not fed again")
                time.sleep(3)
                if not eventually(lambda: s.ask("once", new_id()), 30):
                    ready, plain = fleet.is_ready(s.profiles) and fleet.is_ready(fleet.bidders[0]), s.count(
                        "plain", new_id()
                    )
                    gauge = fleet.metric(fleet.bidders[0], "tamberlane_bidder_profile_store")
                    fleet.stop(*fleet.bidders)
                    fleet.start(*fleet.bidders)
                    s.bid("once", new_id())
                    require(
                        False,
                        f"no capped bid in the 33 s after restart {restart} of the "
                        "store, until the bidder was restarted; "
                        f"both nodes ready: {ready}, tamberlane_bidder_profile_store "
                        f"{gauge:.0f}, uncapped bids {plain} of 40",
                    )
        finally:
            stop.set()
        return "capped bids came back after each of ten restarts"


run(check)
