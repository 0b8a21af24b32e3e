"""The repeats of one click, which count for nothing, get another advertiser's clicks dropped (C8, C9, C19).

A client calls one click address 15,000 times a second for 8 s, at a bidder whose ledger is 150 ms away. Meanwhile 200
of another advertiser's ads are clicked once each, and all must be counted. With --control the client sends as many
HEAD requests, which the bidder answers in the same way and does not pass on.
"""

import socket
import threading
import time
from contextlib import suppress
from urllib.parse import urlsplit

from lib.check import in_parallel, require, run
from lib.client import path_and_query
from lib.fixtures import banner, campaign
from lib.money import call
from lib.orders import bids_of, rows
from lib.small_cluster import CONTROL, small_cluster

RATE, SECONDS, BATCH, CLICKS = 15_000, 8, 150, 200
AD = banner(markup="${TAMBERLANE_CLICK_URL}", click_url="https://acme.example/sale")


def repeat(address: str, url: str) -> None:
    text = f"{'HEAD' if CONTROL else 'GET'} {path_and_query(url)} HTTP/1.1\r\nHost: localhost\r\n\r\n"
    with socket.create_connection(("127.0.0.1", urlsplit(address).port), 20) as link:

        def read() -> None:
            with suppress(OSError):
                while link.recv(1 << 20):
                    pass

        threading.Thread(target=read, daemon=True).start()
        start = time.monotonic()
        for sent in range(0, RATE * SECONDS, BATCH):
            time.sleep(max(0, start + sent / RATE - time.monotonic()))
            link.sendall(text.encode() * BATCH)


def check() -> str:
    with small_cluster("--ledgers", "1", "--bidder-threads", "1", regions=2, rtt="150") as cluster:
        (bidder,) = cluster.bidders_in(cluster.regions[1])
        cluster.create([campaign("stuck", creatives=[AD]), campaign("sale", advertiser="other", creatives=[AD])])
        (stuck,) = bids_of(cluster, "stuck", 1, 20, bidder)
        ads = bids_of(cluster, "sale", CLICKS, 20, bidder)
        require(len(ads) == CLICKS, "set-up: too few bids")

        def click() -> None:
            time.sleep(1)
            for ad in ads:
                require(call(cluster, bidder, ad["adm"]).status in (302, 303, 307), "set-up: a click got no redirect")
                time.sleep((SECONDS - 2) / CLICKS)

        in_parallel(lambda job: job(), [click, lambda: repeat(bidder.bid_url, stuck["adm"])])
        time.sleep(5)
        counted = len(rows(cluster, "/v1/events?campaign=sale"))
        figure = f"{counted} of another advertiser's {CLICKS} clicks were counted"
        require(counted == CLICKS, figure)
        return figure


run(check)
