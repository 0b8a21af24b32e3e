"""A ledger node opens no new link or Raft connection for a certificate that has expired (S8).

A ledger's certificate with 10 s left opens one of each. After it has expired, its holder dials again and offers the
first TLS session. With --control it offers none.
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
# HTTP/2's preface, empty settings and a ping, whose eight bytes come back; and a link's heartbeat.
PING = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + bytes.fromhex("000000040000000000 000008060000000000") + b"admitted"
GREETINGS = {"link_port": (b"", bytes(4)), "raft_port": (PING, b"admitted")}
AUTHORITY = """
[ca]
default_ca = fleet
[fleet]
database = index
serial = serial
new_certs_dir = .
default_md = sha256
policy = any
x509_extensions = ledger
[any]
commonName = supplied
[ledger]
subjectAltName = URI:urn:tamberlane:role:ledger
"""


def dial(context: ssl.SSLContext, fleet: str, name: str, session: ssl.SSLSession | None) -> ssl.SSLSession | None:
    """The connection's session if the node admits it at the port of that name."""
    port = int(re.search(rf"(?s)ledgers:.*?{name}: (\d+)", fleet)[1])
    greeting, welcome = GREETINGS[name]
    try:
        with context.wrap_socket(socket.create_connection(("127.0.0.1", port), 5), session=session) as link:
            link.sendall(greeting)
            heard = b""
            while welcome not in heard and (more := link.recv(4096)):
                heard += more
            return link.session if welcome in heard else None
    except OSError:
        return None


def check() -> str:
    with local_cluster(regions=1, rtt="0") as cluster:
        here, authority = cluster.scratch, next(cluster.dir.rglob("ca.pem"))
        fleet = (cluster.dir / "fleet.yaml").read_text()
        for name, text in {"ca.cnf": AUTHORITY, "index": "", "serial": "01\n"}.items():
            (here / name).write_text(text)
        ask = (
            "req -new -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=ledger -keyout short.key -out"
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
        context.set_alpn_protocols(["h2", "tamberlane-lanes"])
        sessions = {name: dial(context, fleet, name, None) for name in GREETINGS}
        require(all(sessions.values()), f"the set-up failed: the valid certificate was refused: {sessions}")
        time.sleep(expiry + 3 - time.time())
        opened = [name for name in GREETINGS if dial(context, fleet, name, None if CONTROL else sessions[name])]
    require(not opened, f"an expired certificate was admitted at {opened}")
    return "the expired certificate was refused"


run(check)
