"""R34, R13, M5: a win's price is read by the exchange's present settings, and not by those that its bid's URL was
written for.

Each exchange bids, has its price settings changed in the fleet file, and then bills as the URL's own macro asks.
With --control the file is changed after the wins.
"""

import base64
import json
import time
from decimal import Decimal

from lib.auction import CONTROL, PRICE, encrypted, one_bid, one_region, visit
from lib.check import Json, require, run, run_parts
from lib.cluster import Cluster
from lib.fixtures import campaign, request

KEYS = {name: name.encode() * 16 for name in ("e1", "i1")}
MICROS = {"price_macro": "${AUCTION_PRICE_MICROS}", "price_unit": "cpm_micros"}
BILL = Decimal("0.0005")


def with_keys() -> Json:
    files = {"encryption_key_file": "secrets/e1", "integrity_key_file": "secrets/i1"}
    return {"profile": "openx", "price_encryption": files}


CHANGES: dict[str, tuple[Json, Json]] = {
    "encrypts": ({"profile": "openx"}, with_keys()),
    "to-micros": ({}, MICROS),
    "from-micros": (MICROS, {}),
}


def configure(cluster: Cluster, original: str, step: int) -> None:
    for name, settings in CHANGES.items():
        line = f'- name: "{name}"\n'
        require(line in original, "set-up: the fleet file has another layout")
        original = original.replace(
            line, line + "".join(f"  {k}: {json.dumps(v)}\n" for k, v in settings[step].items())
        )
    (cluster.dir / "fleet.new").write_text(original)
    (cluster.dir / "fleet.new").replace(cluster.dir / "fleet.yaml")
    time.sleep(5)


def costs_its_bill(cluster: Cluster, name: str) -> None:
    (win,) = cluster.wins(name)
    require(
        win["cost"] == win["charged"] == BILL,
        f"billed ${BILL}, charged ${win['charged']:f}, wrote off ${win['written_off']:f}",
    )


def check() -> str:
    with one_region(*({"name": name} for name in CHANGES)) as cluster:
        for name, key in KEYS.items():
            (cluster.dir / "secrets" / name).touch(0o600)
            (cluster.dir / "secrets" / name).write_bytes(base64.urlsafe_b64encode(key))
        original = (cluster.dir / "fleet.yaml").read_text()
        cluster.create([campaign(name) for name in CHANGES])
        configure(cluster, original, 0)
        urls = [one_bid(cluster, request(name), name)["burl"] for name in CHANGES]
        if not CONTROL:
            configure(cluster, original, 1)
        for url in urls:
            url = url.replace(PRICE, "0.50").replace(MICROS["price_macro"], "500000")
            url = url.replace("${AUCTION_PRICE:OXCRYPT}", encrypted(500, KEYS["e1"], KEYS["i1"]))
            require(visit(cluster, url).status == 204, "set-up: a win was refused")
        if CONTROL:
            configure(cluster, original, 1)
        return run_parts({name: lambda name=name: costs_its_bill(cluster, name) for name in CHANGES})


run(check)
