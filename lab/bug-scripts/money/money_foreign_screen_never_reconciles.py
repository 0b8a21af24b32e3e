"""F10, F14: `spend reconcile` exits 0 for a correct bill in the exchange's currency.

An exchange in euros bills ten screens of 100 impressions at a CPM of 1. It states each price, and leaves the
multiplier's macro unexpanded. With --control it expands that too.
"""

from lib.check import require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1, exchanges=[{"name": "default", "key_files": ["secrets/exchange"], "currency": "EUR"}])
        fleet.api("PUT", "/v1/rates", {"rates": {"EUR": "1.0837"}})
        fleet.create(campaign("screen", cpm="10.00"))
        bids = fleet.bids("screen", 10, imp={"qty": {"multiplier": 100}})
        for bid in bids if CONTROL else []:
            bid.fields["burl"] = bid.fields["burl"].replace("${AUCTION_MULTIPLIER}", "100")
        require(fleet.bill(bids, price="1") == {204: 10}, "set-up: a notice was not acknowledged")
        bill = fleet.dir / "bill.csv"
        bill.write_text("bid_id,cost\n" + "".join(f"{bid.id},0.10\n" for bid in bids))
        done = fleet.operate("spend", "reconcile", bill, "--exchange", "default", must_succeed=False)
        logged = sorted({win["exchange_cost"] for win in fleet.wins()})
        figure = f"reconcile lists {done.stdout.count(',cost,')} of 10 correct rows of 0.10 EUR, logged as {logged}"
        require(done.returncode == 0, figure)
        return figure


run(check)
