"""Reading any request takes about 2 ms at most (X13), whatever the script of its segment ids.

With --control the ids are ASCII, and as many bytes long.
"""

import json
import os
import sys
from functools import partial

from lib.check import eventually, require, run, run_parts
from lib.client import path_and_query
from lib.cluster import local_cluster
from lib.fixtures import campaign, request
from lib.wire import Wire, port_of

CONTROL = "--control" in sys.argv
ROUNDS = 200


def check() -> str:
    os.environ["TAMBERLANE_JAVA_OPTS"] = "-XX:ActiveProcessorCount=6"  # keeps the optimising compiler on
    with local_cluster(regions=1, rtt="0", options=["--ledgers", "1"]) as cluster:
        (bidder,) = cluster.bidders
        wire = Wire(port_of(bidder.bid_url))
        cluster.create([campaign("c", cpm="0.01")])

        def message(name: str, count: int) -> bytes:
            segments = [{"id": "x" * len(name.encode()) if CONTROL else name}] * count
            body = json.dumps(request("c", tmax=3000, user={"data": [{"segment": segments}]}), ensure_ascii=False)
            head = f"POST {path_and_query(bidder.bid_url)} HTTP/1.1\r\nHost: x\r\nContent-Length: {len(body.encode())}"
            return f"{head}\r\n\r\n{body}".encode()

        def cost(name: str, count: int) -> None:
            data = message(name, count)
            for _ in range(3):
                before = bidder.process.cpu_seconds()
                statuses = {wire.ask(data).status for _ in range(ROUNDS)}
                millis = (bidder.process.cpu_seconds() - before) * 1000 / ROUNDS
            print(f"  {len(data)} bytes, answers {statuses}: {millis:.2f} ms a request", flush=True)
            require(millis < 5, f"{millis:.1f} ms of processor time a request")

        require(eventually(lambda: wire.ask(message("a", 1)).bids(), 20), "the campaign never bid")
        return run_parts(
            {
                "500 short Russian ids": partial(cost, "Автомобили и мотоциклы", 500),
                "200 long Russian ids": partial(cost, "я" * 1000, 200),
                "200 long ids with marks that join no letter": partial(cost, "q\u0301" * 666, 200),
            }
        )


run(check)
