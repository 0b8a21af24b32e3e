"""R34, E7, M5: price keys in hex, one of OpenX's two forms, pass `config check` as base64. Every win is then charged at
its bid.

With --control the same keys are in base64.
"""

import base64
import hashlib
import time
from decimal import Decimal

from lib.auction import CONTROL, encrypted, one_bid, one_region, visit
from lib.check import TAMBERLANE, command, require, run
from lib.fixtures import campaign, request

KEYS = {name: hashlib.sha256(name.encode()).digest() for name in ("encryption", "integrity")}
PROFILE = '  profile: "openx"\n'
SETTING = "  price_encryption: {encryption_key_file: secrets/encryption, integrity_key_file: secrets/integrity}\n"
MACRO = "${AUCTION_PRICE:OXCRYPT}"


def check() -> str:
    with one_region({"name": "openx", "profile": "openx"}) as cluster:
        fleet = cluster.dir / "fleet.yaml"
        command(TAMBERLANE, "config", "check", fleet)
        for name, key in KEYS.items():
            (cluster.dir / "secrets" / name).touch(0o600)
            (cluster.dir / "secrets" / name).write_text(
                base64.urlsafe_b64encode(key).decode() if CONTROL else key.hex()
            )
        fleet.write_text(fleet.read_text().replace(PROFILE, PROFILE + SETTING))
        if command(TAMBERLANE, "config", "check", fleet, must_succeed=CONTROL).returncode != 0:
            return "config check refuses the keys"
        cluster.create([campaign("sale")])
        time.sleep(4)
        url = one_bid(cluster, request("sale"), "openx")["burl"]
        require(MACRO in url, "set-up: the bidder has not taken up the keys")
        require(visit(cluster, url.replace(MACRO, encrypted(500, *KEYS.values()))).status == 204, "set-up: no 204")
        (win,) = cluster.wins("sale")
        figure = (
            f"config check passed, and a win billed at $0.0005 was charged ${win['charged']} with flags {win['flags']}"
        )
        require(win["charged"] == Decimal("0.0005"), figure)
        return figure


run(check)
