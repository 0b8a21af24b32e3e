"""F12, F14: a bid's lines sum to its bill in the exchange's currency, so a correct bill reconciles.

Twenty screens are won in yen. Each is reported first with its price alone, and then with its multiplier too. With
--control only the second notice is sent.
"""

from decimal import Decimal

from lib.check import require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder

MULTIPLIER = "3.7"


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1, exchanges=[{"name": "yen", "key_files": ["secrets/exchange"], "currency": "JPY"}])
        fleet.api("PUT", "/v1/rates", {"rates": {"JPY": "0.006713579"}})
        fleet.create(campaign("sale", cpm="7.00"))
        bids = fleet.bids("sale", 20, exchange="yen", imp={"qty": {"multiplier": float(MULTIPLIER)}}, cur=["JPY"])
        rows = ["bid_id,cost"]
        for price, bid in enumerate(bids, 650):
            bare = bid.notice(str(price))
            whole = bare.replace("${AUCTION_MULTIPLIER}", MULTIPLIER)
            for notice in [whole] if CONTROL else [bare, whole]:
                require(fleet.notify(notice) == 204, "set-up: a notice was not acknowledged")
            rows.append(f"{bid.id},{price * Decimal(MULTIPLIER) / 1000}")
        bill = fleet.dir / "bill.csv"
        bill.write_text("\n".join(rows) + "\n")
        result = fleet.operate("spend", "reconcile", bill, "--exchange", "yen", must_succeed=False)
        differences = result.stdout.splitlines()[1:]
        figure = f"reconcile exits {result.returncode}, and lists {len(differences)} of {len(bids)} correct rows"
        require(result.returncode == 0, f"{figure}, such as {differences[:1]}")
        return figure


run(check)
