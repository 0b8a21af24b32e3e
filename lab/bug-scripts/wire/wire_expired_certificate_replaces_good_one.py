# Expected to fail: although they had a certificate with
"""A running bidder must keep a valid certificate when its files are replaced by one that has expired.

The control's new certificate is valid. Clients trust the authority that signs all of them.
"""

import shutil
import socket
import ssl
import time
from pathlib import Path

from lib.check import command, eventually, require, run
from lib.cluster import local_cluster
from lib.wire import CONTROL, port_of

NEW_KEY = "-nodes -newkey ec -pkeyopt ec_paramgen_curve:P-256".split()


def check() -> str:
    with local_cluster(1, 2, "0", 300, ["--ledgers", "1", "--https"]) as cluster:
        folder, fleet = cluster.scratch, cluster.dir / "fleet.yaml"
        authority, its_key = folder / "ca.pem", folder / "ca.key"
        command("openssl", "req", "-x509", *NEW_KEY, "-subj", "/CN=authority", "-keyout", its_key, "-out", authority)

        def issue(name: str, days: int) -> tuple[Path, Path]:
            cert, key, form = (folder / f"{name}.{ending}" for ending in ("pem", "key", "csr"))
            command("openssl", "req", *NEW_KEY, "-subj", "/CN=localhost", "-keyout", key, "-out", form)
            signer = ["-CA", authority, "-CAkey", its_key, "-days", str(days)]
            command("openssl", "x509", "-req", "-in", form, *signer, "-out", cert)
            return cert, key

        def refusals() -> list[str]:
            context, found = ssl.create_default_context(cafile=authority), []
            context.verify_flags = ssl.VERIFY_DEFAULT
            for bidder in cluster.bidders:
                try:
                    with socket.create_connection(("127.0.0.1", port_of(bidder.bid_url)), 10) as link:
                        context.wrap_socket(link, server_hostname="localhost").close()
                except ssl.SSLCertVerificationError as error:
                    found.append(error.verify_message)
            return found

        cert, key = issue("used", 60)
        before, _, after = fleet.read_text().partition("bid_https:")
        after = after.replace("secrets/node.pem", str(cert), 1).replace("secrets/node.key", str(key), 1)
        fleet.with_suffix(".new").write_text(f"{before}bid_https:{after}")
        fleet.with_suffix(".new").replace(fleet)
        require(eventually(lambda: not refusals(), 30), "set-up: the valid certificate was not taken up")

        for source, target in zip(issue("other", 90 if CONTROL else -1), (cert, key)):
            shutil.copy(source, target)
        time.sleep(6)
        found = refusals()
        ready = [cluster.client.call("GET", f"{each.url}/readyz").status for each in cluster.bidders]
    figure = f"a client refused {len(found)} of 2 bidders {found}, whose /readyz gave {ready}"
    require(not found, f"{figure}, although they had a certificate with 60 days left")
    return figure


if __name__ == "__main__":
    run(check)
