#!/usr/bin/env python3
"""A ledger node opens no new link for a certificate that has expired (S8).

A broker's certificate with 10 s left opens a link. After it has expired, its holder dials again and offers the first
link's TLS session. With --control it offers none.
"""

import re
import socket
import ssl
import sys
import time

from lib.check import command, require, run
from lib.cluster import local_cluster

CONTROL = "--control" in sys.argv
VALID_S = 10
AUTHORITY = """
[ca]
default_ca = fleet
[fleet]
database = index
serial = serial
new_certs_dir = .
default_md = sha256
policy = any
x509_extensions = broker
[any]
commonName = supplied
[broker]
subjectAltName = URI:urn:tamberlane:role:broker
"""


def dial(context: ssl.SSLContext, port: int, session: ssl.SSLSession | None) -> ssl.SSLSession | None:
    """The link's session if the node admits it, which it shows by a heartbeat."""
    try:
        with context.wrap_socket(socket.create_connection(("127.0.0.1", port), 5), session=session) as link:
            return link.session if link.recv(4) == bytes(4) else None
    except OSError:
        return None


def check() -> str:
    with local_cluster(regions=1, rtt="0") as cluster:
        here, authority = cluster.scratch, next(cluster.dir.rglob("ca.pem"))
        port = int(re.search(r"(?s)ledgers:.*?link_port: (\d+)", (cluster.dir / "fleet.yaml").read_text())[1])
        for name, text in {"ca.cnf": AUTHORITY, "index": "", "serial": "01\n"}.items():
            (here / name).write_text(text)
        ask = (
            "req -new -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=broker -keyout short.key -out"
            " short.csr"
        )
        command("openssl", *ask.split(), cwd=here)
        expiry = time.time() + VALID_S
        sign = (
            "ca -batch -config ca.cnf -in short.csr -out short.pem -enddate"
            f" {time.strftime('%y%m%d%H%M%SZ', time.gmtime(expiry))}"
        )
        command("openssl", *sign.split(), "-cert", authority, "-keyfile", f"{authority}.key", cwd=here)
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        context.load_cert_chain(here / "short.pem", here / "short.key")
        session = dial(context, port, None)
        require(session, "the set-up failed: the certificate was refused while it was valid")
        time.sleep(expiry + 3 - time.time())
        again = dial(context, port, None if CONTROL else session)
    require(
        not again, f"an expired certificate opened a link, with a ticket that lasts {session.ticket_lifetime_hint} s"
    )
    return "the expired certificate was refused"


run(check)
