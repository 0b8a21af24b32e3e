"""K70: calls of one advertiser's pixel must not stop another advertiser's capped campaign.

The pixel gets 150,000 calls, each with a cookie of its own, and the region's Redis has room for about
50,000 users. With --control every call has the same cookie.
"""

import socket
import time
import uuid
from urllib.parse import urlsplit

from lib.check import require, run
from lib.users import CONTROL, capped, new_id, shop
from lib.users_common import found, live

CALLS, AT_ONCE, A_SECOND = 150_000, 250, 6_000


def flood(url: str) -> None:
    address = urlsplit(url)
    call = f"GET {address.path}?gdpr=0 HTTP/1.1\r\nHost: {address.netloc}\r\nCookie: tamberlane_id=%s\r\n\r\n"
    began, sent = time.monotonic(), 0
    while sent < CALLS:
        with socket.create_connection((address.hostname, address.port), 10) as link:
            link.sendall("".join(call % ("1a" * 16 if CONTROL else uuid.uuid4().hex) for _ in range(AT_ONCE)).encode())
            heard = b""
            while heard.count(b"HTTP/1.1 ") < AT_ONCE and (more := link.recv(1 << 20)):
                heard += more
        sent += AT_ONCE
        time.sleep(max(0, began + sent / A_SECOND - time.monotonic()))


def check() -> str:
    with shop() as s:
        store = s.redis("--maxmemory", "6mb")
        found(s, store)
        pixel = live(s, "visitors", advertiser="zenith")["pixel_url"]
        s.fleet.create(capped("once"))
        s.win("once", new_id())
        flood(pixel)
        time.sleep(15)
        bids = sum(s.count("once", new_id(), 1) for _ in range(100))
        figure = (
            f"15 s after {CALLS:,} calls of another advertiser's pixel, the store has {store('DBSIZE'):,} keys,"
            f" and {bids} of 100 new users get a capped bid"
        )
        require(bids > 20, figure)
        return figure


run(check)
