"""A7: any single PATCH, of price too, takes hold within 2 s of its arrival.

The client shuts its sending half once the request is out, as `nc -N` does, and reads the answer. With --control it
does not.
"""

import json
import socket
from functools import partial
from urllib.parse import urlsplit

from lib.admin_tools import CONTROL, small_cluster, stored
from lib.check import Json, require, run, run_parts
from lib.cluster import Cluster
from lib.fixtures import campaign


def patch(cluster: Cluster, name: str, fields: Json) -> None:
    cluster.create([campaign(name, budget="1000", cpm="20.00")])
    address, body = urlsplit(cluster.ledgers[0].admin_url), json.dumps(fields)
    head = f"PATCH /v1/campaigns/{name} HTTP/1.1\r\nHost: {address.netloc}\r\nContent-Length: {len(body)}\r\n"
    with socket.create_connection((address.hostname, address.port or 0), 15) as link:
        link.sendall(f"{head}Authorization: Bearer {cluster.settings['admin_token']}\r\n\r\n{body}".encode())
        if not CONTROL:
            link.shutdown(socket.SHUT_WR)
        status = link.recv(12).decode()[9:]
    now = {field: stored(cluster, name)[field] for field in fields}
    require(now == fields, f"it got {status}, and left {now}")


def check() -> str:
    edits = {
        "pause": {"status": "paused"},
        "price": {"bid_cpm": "0.50"},
        "pause-and-price": {"status": "paused", "bid_cpm": "0.50"},
        "cut-and-price": {"daily_budget": "5.00", "bid_cpm": "0.50"},
    }
    with small_cluster() as cluster:
        return run_parts({name: partial(patch, cluster, name, fields) for name, fields in edits.items()})


run(check)
