"""Going back to 0.4.0-beta.1 by the backup, with one win that has fees in a spool, strands the wins that have none.

The steps are the changelog's and those of docs/ledger.md, which keep the bidders' data folders. With --control the win
with fees is not in the spool. OLD_RELEASES may name a folder that has a built checkout `e0de861b`.
"""

from lib.check import eventually, in_parallel, require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, THIS_RELEASE, fleet_folder
from lib.ops_common import release, say, switch


def check() -> str:
    with fleet_folder() as fleet:
        earlier = release(fleet, "e0de861b")
        fleet.found(ledgers=1, release=earlier, win_window="10s", horizon="10m")
        (ledger,), (bidder,) = fleet.ledgers, fleet.bidders
        fleet.create(campaign("plain"), campaign("margin"))
        backup = fleet.backup()
        fleet.stop_all()
        switch(fleet, THIS_RELEASE)
        fleet.start(*fleet.nodes)
        say("the fleet runs this release")

        def spool(bids: list) -> None:
            answers = set(in_parallel(lambda bid: fleet.notify(bid.notice()), bids))
            require(answers == {503}, f"set-up: notices got {answers} while the ledger was down")

        fleet.api("PATCH", "/v1/campaigns/margin", {"fee_percent": "10"})
        eventually(lambda: False, 2)
        with_fees, before = fleet.bids("margin", 1), fleet.bids("plain", 10)
        fleet.kill(ledger)  # the trouble for which the operator goes back
        spool(([] if CONTROL else with_fees) + before)

        fleet.stop(bidder, *fleet.brokers)
        switch(fleet, earlier)
        fleet.restore(backup)
        fleet.operate("bidding", "start")
        say("the fleet is back")

        # A later, ordinary restart of the ledger, with wins of a campaign that the earlier release has made itself.
        fleet.create(campaign("fresh"))
        after = fleet.bids("fresh", 10)
        fleet.kill(ledger)
        spool(after)
        fleet.start(ledger)

        def lacking(bids: list) -> int:
            return len({bid.id for bid in bids} - {win["bid_id"] for win in fleet.wins()})

        eventually(lambda: not lacking(before + after) and fleet.ask("plain"), 75, 1)
        bids_again = bool(eventually(lambda: fleet.ask("plain"), 2))
        seen = (
            f"of the spooled wins without fees, {lacking(before)} of 10 from before the way back and"
            f" {lacking(after)} of 10 from after it are not on record, and their campaign"
            f" {'bids' if bids_again else 'does not bid'} again"
        )
        require(not lacking(before + after) and bids_again, seen)
        return seen


run(check)
