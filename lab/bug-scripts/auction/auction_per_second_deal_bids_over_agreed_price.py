"""T35, E20: a deal whose agreed price is stated for each second must be bid at that price, in yen too.

The rate is a feed's 148.98 yen to the dollar, inverted. The ad lasts 30 s, and the exchange takes whole yen.
With --control each deal states the same price as a `bidfloor`.
"""

from decimal import Decimal

from lib.check import require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder

SECONDS = 30
VIDEO = {"id": "v", "type": "video", "vast_url": "https://ads.acme.example/v.xml", "domain": "acme.example"}


def check() -> str:
    with fleet_folder() as fleet:
        exchange = {"name": "default", "key_files": ["secrets/exchange"], "currency": "JPY", "price_step": "1"}
        fleet.found(ledgers=1, exchanges=[exchange])
        fleet.api("PUT", "/v1/rates", {"rates": {"JPY": f"{1 / Decimal('148.98'):.12f}"}})
        video = VIDEO | {"duration": SECONDS, "protocol": 3, "mimes": ["video/mp4"]}
        fleet.create(campaign("tv", cpm="30", creatives=[video], targeting={"deals": ["D"]}))
        wrong, prices = [], range(10, 50)
        for yen in prices:
            price = {"bidfloor": yen * SECONDS} if CONTROL else {"mincpmpersec": yen}
            deals = {"private_auction": 1, "deals": [{"id": "D", "at": 3, "bidfloorcur": "JPY", **price}]}
            imp = {"banner": None, "video": {"mimes": ["video/mp4"], "w": 640, "h": 360}, "pmp": deals}
            (bid,) = fleet.bids("tv", 1, imp=imp)
            if bid.cpm != yen * SECONDS:
                wrong.append(f"{bid.cpm} for {yen * SECONDS}")
        figure = f"{len(wrong)} of {len(prices)} deals are bid at another price than the agreed one: {wrong[:3]}"
        require(not wrong, figure)
        return figure


run(check)
