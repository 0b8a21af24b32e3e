"""A bidder's timely wins must be charged, whatever another bidder's disk does (R13, W12, K6).

Two bidders spool ten timely wins each, of a campaign that is cut to zero, and restart. Neither can read its spool files
or their copies. The second can read its sums, so the manual's assumption covers it. The first has two files, and can't
read the sums of the one with those wins. That file is mended after its claims have expired, and then the second
bidder's. With --control the second bidder's is mended first.
"""

import time
from collections import Counter
from decimal import Decimal

from lib.known_common import break_reads, rows
from lib.check import eventually, in_parallel, require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder
from lib.spool import many_bids, send

WINS, WINDOW_S = 10, 30


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1, bidders=2, win_window=f"{WINDOW_S}s")
        first, second = fleet.bidders
        fleet.create(campaign("sale"), campaign("filler"))
        filler = many_bids(fleet, "filler", 9_000)
        bids = fleet.bids("sale", 2 * WINS, first)
        fleet.api("PATCH", "/v1/campaigns/sale", {"daily_budget": "0"})
        fleet.kill(*fleet.brokers)
        answers = Counter(
            in_parallel(lambda n: fleet.notify(bids[n].notice(), fleet.bidders[n // WINS]), range(2 * WINS))
        )
        require(answers == {503: 2 * WINS}, f"set-up: the wins got {dict(answers)}")
        send(fleet, filler, 10_000)
        fleet.kill(first, second)
        for page in fleet.dir.glob("data/*/notices-*/*.recent*"):
            page.unlink()  # They repeat the spool's wins.
        early, *late = sorted(file.stem for file in fleet.data(first).glob("notices-*/*.spool"))
        require(late, "set-up: the first bidder has only one file")
        rest = [stem + suffix for stem in late for suffix in (".spool", ".copy")]
        break_reads(fleet, first, early, *rest)
        break_reads(fleet, second, ".spool", ".copy")
        fleet.start(*fleet.brokers, first, second)
        eventually(lambda: fleet.spend("sale")["held"] <= WINS * Decimal("0.002"), WINDOW_S + 45, 1)
        time.sleep(5)
        print(f"${fleet.spend('sale')['held']} is held", flush=True)
        mendings = [(first, rest), (second, [])]
        for number, (bidder, still) in enumerate(reversed(mendings) if CONTROL else mendings, 1):
            break_reads(fleet, bidder, *still)
            require(eventually(lambda: fleet.spend("sale")["wins"] >= number * WINS, 150, 0.5), "set-up: no wins came")
        own = {bid.id for bid in bids[WINS:]}
        off = Counter(
            win["bid_id"] in own
            for win in rows(fleet, "/v1/wins?campaign=sale")
            if Decimal(win.get("written_off", 0)) > 0
        )
        figure = (
            f"{off[True]} of the second bidder's {WINS} timely wins are written off, and {off[False]} of the first's"
        )
        require(not off[True], figure)
        return figure


run(check)
