"""A bidder takes up a changed certificate for HTTPS, keeps its connections, and passes over a half-written pair."""

import shutil
import ssl
import time
from pathlib import Path

from lib.check import command, eventually, require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign
from lib.wire import Wire, bid_request, get_bids, port_of

EXPIRY = 'tamberlane_certificate_expiry_timestamp_seconds{setting="bid_https"}'


def make_pair(stem: Path, days: int, *kind: str) -> tuple[Path, Path]:
    cert, key = stem.with_suffix(".pem"), stem.with_suffix(".key")
    words = f"req -x509 -nodes -subj /CN=localhost -days {days} -newkey".split()
    command("openssl", *words, *kind, "-keyout", key, "-out", cert)
    return cert, key


def check() -> str:
    with local_cluster(1, 1, "0", 300, ["--ledgers", "1", "--https"]) as cluster:
        cluster.create([campaign("c")])
        (bidder,), fleet = cluster.bidders, cluster.dir / "fleet.yaml"
        get_bids(bidder, "c", 1)
        old = Wire(port_of(bidder.bid_url), tls=True)

        def shows(cert: Path) -> bool:
            wire = Wire(port_of(bidder.bid_url), tls=True)
            shown = wire.socket.getpeercert(binary_form=True)
            require(wire.ask(bid_request(bidder, "c", tmax=5000)).status in (200, 204), "a request got no answer")
            wire.close()
            return bool(shown == ssl.PEM_cert_to_DER_cert(cert.read_text()))

        def days_left() -> int:
            lines = cluster.client.call("GET", bidder.url + "/metrics").text.splitlines()
            return round(
                next(float(each.split()[-1]) - time.time() for each in lines if each.startswith(EXPIRY)) / 86400
            )

        first = make_pair(cluster.scratch / "first", 10, "ec", "-pkeyopt", "ec_paramgen_curve:P-256")
        second = make_pair(cluster.scratch / "second", 20, "rsa:2048")
        cert, key = (shutil.copy(each, each.with_stem("used")) for each in first)
        before, _, after = fleet.read_text().partition("bid_https:")
        after = after.replace("secrets/node.pem", str(cert), 1).replace("secrets/node.key", str(key), 1)
        fleet.with_suffix(".new").write_text(f"{before}bid_https:{after}")
        fleet.with_suffix(".new").replace(fleet)
        require(eventually(lambda: shows(first[0]) and days_left() == 10, 30), "files with other names were not used")

        shutil.copy(second[0], cert)
        log = next(cluster.dir.rglob(f"{bidder.name}.log"))
        require(eventually(lambda: "Keeping the previous certificate" in log.read_text(), 30), "no error was logged")
        require(shows(first[0]) and days_left() == 10, "a certificate was used without its key")

        shutil.copy(second[1], key)
        require(eventually(lambda: shows(second[0]) and days_left() == 20, 30), "the renewed files were not used")
        require(old.ask(bid_request(bidder, "c", tmax=5000)).status in (200, 204), "an open connection was lost")
    return "two certificates were taken up without a restart"


if __name__ == "__main__":
    run(check)
