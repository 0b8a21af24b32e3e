#!/usr/bin/env python3
"""M9, M63, W33: losses are doubted only if over 1% of an exchange's recent wins followed their losses.

An exchange brings 4,000 ordinary wins, and then 20 that follow their losses, which is 0.5%. Its final losses must still
free their money. With --control one of the 20 comes first.
"""

import re

from lib.check import eventually, in_parallel, require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign, request
from money_common import CONTROL, ask, call, deliver, one_bid
from money_orders_common import ONE_LEDGER

WINS, AFTER_LOSSES, WANTED, EXCHANGE = 4000, 20, 30, "final-losses"


def check() -> str:
    with local_cluster(regions=1, rtt="0", options=ONE_LEDGER) as cluster:
        cluster.create([campaign("large"), campaign("small", "10", "1000.00")])
        bidder = cluster.bidders[0]

        def lose(bid: dict) -> None:
            url = re.sub(r"\$\{\w+\}", "", bid["lurl"].replace("${AUCTION_LOSS}", "102"))
            require(eventually(lambda: call(cluster, bidder, url).status == 204, 20), "setup: a loss was refused")

        def win(after_loss: bool) -> None:
            bid = one_bid(cluster, bidder, "large", exchange=EXCHANGE)
            if after_loss:
                lose(bid)
            deliver(cluster, bidder, bid, "2")

        early = 1 if CONTROL else 0
        for wins in ([True] * early, [False] * WINS, [True] * (AFTER_LOSSES - early)):
            in_parallel(win, wins, 32)
        made = 0
        while made < WANTED and (bids := eventually(lambda: ask(cluster, bidder, request("small"), EXCHANGE), 8)):
            lose(bids[0])
            made += 1
        metrics = cluster.client.call("GET", f"{cluster.ledgers[0].url}/metrics").text
        doubted = sum(map(float, re.findall(r"^tamberlane_ledger_losses_doubted.* (\S+)$", metrics, re.M)))
        figure = (
            f"after {AFTER_LOSSES} of {WINS + AFTER_LOSSES} wins followed losses, losses_doubted is {doubted:.0f}, "
            f"and a campaign of $10 whose bids of $1 all lose made {made} of {WANTED} bids"
        )
        require(made == WANTED and not doubted, figure)
        return figure


run(check)
