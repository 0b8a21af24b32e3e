# Options: --calls read,write
"""Each kind of file operation fails in turn at a bidder whose spool has the only copy of some wins. None may be lost.

The wins are spooled on a sound disk while the broker is down, and never sent again. The bidder then starts and spools
more, over and over, until a start meets no new fault. It does the same while it forwards them.
"""

from lib.check import eventually, in_parallel, require, run
from lib.failing_calls import FailingCalls
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder

WINS = 50


def check() -> str:
    with fleet_folder() as fleet:
        failing = FailingCalls(fleet)
        fleet.found(ledgers=1, horizon="2h", win_window="1h")
        fleet.create(campaign("sale"))
        (bidder,), bids = fleet.bidders, fleet.bids("sale", 4 * WINS)
        spooled, later = bids[:WINS], bids[WINS:]
        fleet.kill(*fleet.brokers)
        answers = set(in_parallel(lambda bid: fleet.notify(bid.notice(None)), spooled))
        require(answers == {503}, f"set-up: the wins got {answers}")

        def missing() -> set[str]:
            return {bid.id for bid in spooled} - {row["bid_id"] for row in fleet.wins()}

        def until_no_new_fault(work) -> None:
            before = None
            while before != failing.so_far():
                before = failing.so_far()
                fleet.kill(bidder)
                fleet.launch(bidder)
                is_up = lambda: fleet.client.call("GET", bidder.url + "/healthz").status == 200
                require(eventually(lambda: not bidder.is_running() or is_up(), 60), "the bidder hangs in its start")
                if bidder.is_running():
                    work()
                print(failing.so_far()[len(before) :], flush=True)
            require(bidder.is_running(), f"the bidder exits with no fault: {fleet.log(bidder)[-400:]}")

        def forward() -> None:
            eventually(lambda: not bidder.is_running() or not fleet.metric(bidder, "tamberlane_bidder_spool_bytes"), 20)

        bidder.env = failing.environment(bidder)
        until_no_new_fault(lambda: fleet.notify(later.pop().notice(None)))
        fleet.kill(bidder)
        fleet.start(*fleet.brokers)
        until_no_new_fault(forward)

        fleet.kill(bidder)
        bidder.env = {}
        fleet.start(bidder)
        seen = f"{len(failing.so_far())} kinds of call failed"
        require(CONTROL or failing.so_far(), f"set-up: {seen}")
        require(eventually(lambda: not missing(), 60, 0.5), f"{seen}, and {len(missing())} of {WINS} wins are lost")
        return f"{seen}, and all {WINS} spooled wins are on record"


run(check)
