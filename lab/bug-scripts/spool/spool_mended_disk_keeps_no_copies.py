"""A bidder whose disk has been mended must again keep its wins through a kill (R20, O10).

The disk refuses one win during a short outage of the broker. The ledger then takes that win, and the disk is
mended. In a second outage 20 wins are sent once each, and the bidder is killed 1.5 s later. With --control the disk
never fails.
"""

import resource
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from lib.check import eventually, require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, Node, fleet_folder

WINS = 20


def limit_files(node: Node, most_bytes: int) -> None:
    assert node.process
    resource.prlimit(node.process.pid, resource.RLIMIT_FSIZE, (most_bytes, resource.RLIM_INFINITY))


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=3)
        fleet.create(campaign("shoes"))
        (bidder,), (broker,) = fleet.bidders, fleet.brokers
        first, *later = fleet.bids("shoes", 1 + WINS)

        if not CONTROL:
            limit_files(bidder, 0)
        broker.signal(signal.SIGSTOP)
        require(fleet.notify(first.notice()) == 503, "the first outage's win did not get 503")
        broker.signal(signal.SIGCONT)
        require(eventually(fleet.wins, 30), "the first outage's win is not on record")
        time.sleep(3)
        limit_files(bidder, resource.RLIM_INFINITY)
        require(eventually(lambda: fleet.is_ready(bidder), 30), "the bidder did not recover")
        time.sleep(10)
        require(fleet.bill(fleet.bids("shoes", 5)) == {204: 5}, "wins are refused between the outages")

        fleet.kill(broker)
        with ThreadPoolExecutor(WINS) as pool:
            for bid in later:
                pool.submit(fleet.notify, bid.notice())
            time.sleep(1.5)
            fleet.kill(bidder)
        copies = len(list(fleet.data(bidder).glob("notices-*/*.recent")))
        fleet.start(broker, bidder)

        def kept() -> int:
            return len({bid.id for bid in later} & {win["bid_id"] for win in fleet.wins()})

        eventually(lambda: kept() == WINS, 15, 0.5)
        figure = f"the kill left {copies} *.recent files, and {kept()} of {WINS} wins are on record"
        require(kept() == WINS, figure)
        return figure


run(check)
