"""A7, A13: a patch of targeting or a higher price, and an import, are made though the client shuts its sending half.

With --control it leaves the connection open.
"""

import json
import socket
from functools import partial
from urllib.parse import urlsplit

from lib.admin_tools import CONTROL, small_cluster
from lib.check import require, run, run_parts
from lib.cluster import Cluster
from lib.fixtures import campaign


def patch(cluster: Cluster, path: str, kind: str, body: str) -> None:
    address = urlsplit(cluster.ledgers[0].admin_url)
    head = f"PATCH /v1/{path} HTTP/1.1\r\nHost: {address.netloc}\r\nContent-Length: {len(body)}\r\n"
    head += f"Content-Type: {kind}\r\nAuthorization: Bearer {cluster.settings['admin_token']}\r\n\r\n"
    with socket.create_connection((address.hostname, address.port or 0), 15) as link:
        link.sendall((head + body).encode())
        if not CONTROL:
            link.shutdown(socket.SHUT_WR)
        status = link.recv(12).decode()[9:]
    require(status == "200", f"it got {status}")


def check() -> str:
    edits = {
        "price": ("campaigns/sale", "application/json", json.dumps({"bid_cpm": "9.00"})),
        "targeting": ("campaigns/sale", "application/json", json.dumps({"targeting": None})),
        "import": ("campaigns", "text/csv", "id,daily_budget\nsale,2000\n"),
    }
    with small_cluster() as cluster:
        cluster.create([campaign("sale", budget="1000", cpm="2.00")])
        return run_parts({name: partial(patch, cluster, *edit) for name, edit in edits.items()})


run(check)
