"""B6, P1, ruling 2 from the exchange's books: Google rounds a winning bid up to a cent, and the `google` profile bids
fractions of one.

The campaign has $0.01, and wins each first-price auction. With --control its factor gives a whole number of cents.
"""

import base64
import time
from decimal import ROUND_CEILING, Decimal

from lib.auction import CONTROL, bids_of, encrypted, one_region, post, visit
from lib.check import eventually, require, run
from lib.fixtures import campaign, request

BUDGET = Decimal("0.01")
KEYS = {"encryption": b"e" * 32, "integrity": b"i" * 32}
PROFILE = '  profile: "google"\n'
SETTING = "  price_encryption: {encryption_key_file: secrets/encryption, integrity_key_file: secrets/integrity}\n"


def check() -> str:
    with one_region({"name": "google", "profile": "google"}) as cluster:
        for name, key in KEYS.items():
            (cluster.dir / "secrets" / name).touch(0o600)
            (cluster.dir / "secrets" / name).write_bytes(base64.urlsafe_b64encode(key))
        fleet = cluster.dir / "fleet.yaml"
        fleet.write_text(fleet.read_text().replace(PROFILE, PROFILE + SETTING))
        modifier = {"targeting": {}, "factor": "0.4" if CONTROL else "0.45"}
        cluster.create([campaign("sale", BUDGET, "0.45", bid_modifiers=[modifier])])
        time.sleep(4)
        bill = Decimal(0)
        while bill < 2 * BUDGET and (
            bids := eventually(lambda: bids_of(post(cluster, request("sale", at=1), "google")), 8)
        ):
            cpm = Decimal(bids[0]["price"]).quantize(Decimal("0.01"), ROUND_CEILING)
            price = encrypted(int(cpm * 1000), *KEYS.values())
            require(visit(cluster, bids[0]["burl"].replace("%%WINNING_PRICE%%", price)).status == 204, "set-up: no 204")
            bill += cpm / 1000
        spend = cluster.spend("sale")
        require(bill > BUDGET / 2, f"set-up: only ${bill} was bought")
        figure = (
            f"{spend['wins']} wins were billed ${bill} on a budget of ${BUDGET}, "
            f"and ${spend['written_off']} was written off"
        )
        require(bill <= BUDGET and spend["written_off"] == 0, figure)
        return figure


run(check)
