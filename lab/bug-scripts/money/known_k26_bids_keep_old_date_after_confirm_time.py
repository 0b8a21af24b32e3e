"""A bid that is made after the ledger's new time was confirmed belongs to the new date (W17, K26).

The ledger's clock is a day ahead, and the ledger keeps its own time. The operator confirms the clock, while a bidder
that is 150 ms away is asked for bids. With --control only those count that were asked for 5 s after the answer. Needs
libfaketime.
"""

import threading
import time
from collections import Counter

from lib.check import eventually, in_parallel, require, run
from lib.fixtures import campaign, request
from lib.money import ask, deliver, environment, faketime
from lib.small_cluster import CONTROL, small_cluster


def check() -> str:
    with small_cluster("--ledgers", "1", "--bidder-threads", "1", regions=2, rtt="150") as cluster:
        cluster.create([campaign("sale")])
        old, (ledger,) = cluster.spend("sale")["day"], cluster.ledgers
        bidder = next(node for node in cluster.bidders if node.region != ledger.region)
        cluster.kill(ledger)
        with environment(faketime("+86400")):
            cluster.start(ledger)
        made, stop = [], threading.Event()

        def traffic() -> None:
            while not stop.wait(0.01):
                asked = time.monotonic()
                made.extend((asked, bid) for bid in ask(cluster, bidder, request("sale")))

        threading.Thread(target=traffic, daemon=True).start()
        require(eventually(lambda: len(made) > 400, 60), "set-up: too few bids")
        require(cluster.spend("sale")["day"] == old, "set-up: the date followed the clock")
        confirmed = cluster.api("POST", "/v1/ledger/confirm-time").answered
        new = cluster.spend("sale")["day"]
        require(new != old, "set-up: the date did not move")
        time.sleep(8)
        stop.set()
        later = {bid["id"]: (asked - confirmed, bid) for asked, bid in list(made) if asked > confirmed + 5 * CONTROL}
        require(later, "set-up: no bid on the new date")
        in_parallel(lambda each: deliver(cluster, bidder, each[1], "2"), later.values())
        wins = cluster.wins("sale")
        stale = [later[win["bid_id"]][0] for win in wins if win["day"] != new]
        figure = f"the bids after {new} was confirmed are booked to {dict(Counter(win['day'] for win in wins))}"
        require(not stale, f"{figure}; the last for {old} was asked for {max(stale, default=0):.2f} s after the answer")
        return figure


run(check)
