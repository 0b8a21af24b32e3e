#!/usr/bin/env python3
"""The shipped nginx file must log no bid URL with its key, even when nginx is out of files (S13).

With --control it has all the files that it needs.
"""

import os
import resource
from urllib.parse import parse_qs, urlsplit

from lib.check import require, run
from lib.cluster import local_cluster
from wire_tools import CONTROL, Wire, balancer, bid_request


def check() -> str:
    with local_cluster(regions=1, rtt="0") as cluster:
        (bidder,) = cluster.bidders
        (key,) = parse_qs(urlsplit(bidder.bid_url).query)["key"]
        with balancer("nginx", cluster.scratch, [bidder] * 3) as front:
            if not CONTROL:
                most = len(os.listdir(f"/proc/{front.pid}/fd")) + 20
                resource.prlimit(front.pid, resource.RLIMIT_NOFILE, (most, most))
            wires = [Wire(front.port) for _ in range(25)]
            for wire in wires[:10]:
                wire.ask(bid_request(bidder, "c"))
            lines = [line for line in front.log.read_text().splitlines() if key in line]
    require(
        not lines, f"{len(lines)} log lines hold the exchange's key: {''.join(lines[:1]).replace(key, 'THE-KEY')[:240]}"
    )
    return "no log line holds the key"


run(check)
