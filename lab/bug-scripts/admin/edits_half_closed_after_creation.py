"""A5, A7: a whole campaign with If-Match is stored, though it is new and the client shuts its sending half.

Such a request can't be a creation that the network held back. With --control the client leaves the connection open.
"""

import json
import socket
from functools import partial
from urllib.parse import urlsplit

from lib.admin_tools import CONTROL, small_cluster
from lib.check import require, run, run_parts
from lib.cluster import Cluster
from lib.fixtures import campaign


def raise_budget(cluster: Cluster, method: str, name: str) -> None:
    cluster.create([campaign(name, budget="1000")])
    version = cluster.api("GET", f"/v1/campaigns/{name}").json()["version"]
    body = json.dumps(campaign(name, budget="2000"))
    address = urlsplit(cluster.ledgers[0].admin_url)
    head = f"{method} /v1/campaigns/{name} HTTP/1.1\r\nHost: {address.netloc}\r\nContent-Length: {len(body)}\r\n"
    head += f'Content-Type: application/json\r\nIf-Match: "{version}"\r\n'
    head += f"Authorization: Bearer {cluster.settings['admin_token']}\r\n\r\n"
    with socket.create_connection((address.hostname, address.port or 0), 15) as link:
        link.sendall((head + body).encode())
        if not CONTROL:
            link.shutdown(socket.SHUT_WR)
        status = link.recv(12).decode()[9:]
    require(status == "200", f"it got {status}")


def check() -> str:
    with small_cluster() as cluster:
        return run_parts({way: partial(raise_budget, cluster, way, way.lower()) for way in ("PUT", "PATCH")})


run(check)
