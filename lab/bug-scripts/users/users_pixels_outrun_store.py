# Processors: 4
"""A flood of pixels must not stop capped campaigns, though bidders take it faster than the store does.

One bidder stands for ten, as the profiles node runs without a compiler, and for a quarter of the time. With --control
it is as slow, and no pixel is called.
"""

import signal
import socket
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

from lib.check import require, run
from lib.fleet import SMALL_JVM
from lib.users import CONTROL, capped, new_id, shop

FLOOD_S = 25
CALLS_AT_ONCE = 200


def flood(port: int, path: str) -> None:
    until = time.monotonic() + FLOOD_S
    with socket.create_connection(("127.0.0.1", port), 10) as line, line.makefile("rb") as answers:
        while time.monotonic() < until and not CONTROL:
            call = f"GET {path} HTTP/1.1\r\nHost: bidder\r\nCookie: tamberlane_id=%s\r\n\r\n"
            line.sendall("".join(call % uuid.uuid4().hex for _ in range(CALLS_AT_ONCE)).encode())
            for _ in range(CALLS_AT_ONCE):
                while answers.readline().strip():
                    pass
            time.sleep(0.01)


def check() -> str:
    with shop() as s, ThreadPoolExecutor(1) as pool:
        s.found()
        fleet = s.fleet
        fleet.stop(s.profiles)
        s.profiles.env = {"TAMBERLANE_JAVA_OPTS": f"{SMALL_JVM} -Xint"}
        fleet.start(s.profiles)
        fleet.create(capped("once"))
        s.bid("once", new_id())
        made = fleet.api("PUT", "/v1/audiences/flood", {"advertiser": "acme", "member_ttl": "1d"}).json()
        calls = pool.submit(flood, fleet.bidders[0].ports["bid_port"], urlsplit(made["pixel_url"]).path)
        unready = 0
        for _ in range(FLOOD_S):
            for _ in range(5):
                s.profiles.signal(signal.SIGSTOP)
                time.sleep(0.15)
                s.profiles.signal(signal.SIGCONT)
                time.sleep(0.05)
            unready += not fleet.is_ready(s.profiles)
        calls.result()
        additions = s.audience("flood")["additions"]
        figures = f"the store had no seal for {unready} of {FLOOD_S} s in the flood, of which {additions} were saved"
        require(unready == 0, figures)
        return figures


run(check)
