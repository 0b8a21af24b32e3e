"""A pause that reaches a node whose disk hangs is answered, and stops the bidding within 2 s unless it is refused.

A follower of three ledger nodes hangs as it writes a win. More are committed for 8 s by the other two,
and then it gets the pause. With --control its disk is healthy.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from lib.admin_tools import call
from lib.ledger_rig import CONTROL, rig
from lib.check import require, run
from lib.exchange import Exchange
from lib.fixtures import campaign


def check() -> str:
    with rig("-Xmx400m -XX:TieredStopAtLevel=1", True, ["--ledgers", "3"], regions=1, rtt="0") as made:
        cluster, exchange = made.cluster, Exchange(made.cluster)
        cluster.create([campaign("sale")])
        exchange.warm_up("sale")
        sick, bidder = made.others(made.leader())[0], cluster.bidders[0]
        if not CONTROL:
            made.break_disk(sick, "w /wins- hang")
        until = time.monotonic() + 8
        while time.monotonic() < until:
            exchange.notify(bidder, exchange.get_bid("sale").notice())
        with ThreadPoolExecutor(1) as pool:
            pause = pool.submit(call, cluster, sick, "PATCH", "/v1/campaigns/sale", {"status": "paused"}, timeout=8)
            sent, last_bid = time.monotonic(), 0.0
            while (asked := time.monotonic() - sent) < 4:
                last_bid = asked if exchange.ask(bidder, "sale").bids else last_bid
                time.sleep(0.05)
        made.mend_disk(sick)
        answer = pause.result()
        figure = f"the pause got {answer.status or 'no answer'} in {answer.seconds:.1f} s, "
        figure += f"and the last bid came {last_bid:.1f} s after it"
        require(answer.status == 503 or last_bid < 2, f"the bidding went on for {last_bid:.1f} s")
        require((answer.status == 503 and answer.seconds < 0.5) or answer.status == 200, figure)
        return figure


run(check)
