"""R19, M22: spooled wins take five times the heap that they did, so an outage runs a bidder out of memory.

A bidder with two shards and a heap of 128 MB takes 280,000 wins, at 10,000 a second, while the ledger is frozen.
With --control the ledger runs.
"""

from signal import SIGSTOP

from lib.check import eventually, require, run
from lib.fixtures import campaign
from lib.orders import name_in
from lib.fleet import CONTROL, SMALL_JVM, fleet_folder
from lib.spool import many_bids, send

SHARDS, WINS_EACH = 2, 140_000


def check() -> str:
    with fleet_folder() as fleet:
        fleet.lay_out(ledgers=1, shards=SHARDS)
        (ledger,), (bidder,) = fleet.ledgers, fleet.bidders
        bidder.env = {"TAMBERLANE_JAVA_OPTS": f"{SMALL_JVM} -Xmx128m"}
        fleet.prepare(ledger, "init")
        fleet.start(*fleet.nodes)
        names = [name_in(shard, SHARDS, "c") for shard in range(SHARDS)]
        fleet.create(*map(campaign, names))
        bids = [bid for name in names for bid in many_bids(fleet, name, WINS_EACH)]
        if not CONTROL:
            ledger.signal(SIGSTOP)
        answers = send(fleet, bids, 10_000)
        figure = f"{answers.total()} of {len(bids)} wins were answered: {dict(answers)}"
        if eventually(lambda: not bidder.is_running(), 2):
            cause = "with OutOfMemoryError" if "OutOfMemoryError" in fleet.log(bidder) else "for another reason"
            require(False, f"the bidder exited {cause}, after {figure}")
        require(answers.total() == len(bids), figure)
        return figure


run(check)
