"""W27: a loss in `ext.bid_feedback` frees its bid's money, even if that request gets no bid.

One request reports 4,000 losses, which is within the limit of 4,096. With --control, forty requests report them.
An argument sets the number of losses.
"""

import sys

from lib.check import eventually, require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder

LOSSES = next((int(word) for word in sys.argv if word.isdigit()), 4_000)


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1, exchanges=[{"name": "default", "key_files": ["secrets/exchange"], "profile": "google"}])
        fleet.create(campaign("sale"))
        losses = [
            {"creative_status_code": 79, "event_notification_token": bid.fields["ext"]["event_notification_token"]}
            for bid in fleet.bids("sale", LOSSES, seconds=60)
        ]
        size = 100 if CONTROL else LOSSES
        for first in range(0, LOSSES, size):
            fleet.ask("nobody", ext={"bid_feedback": losses[first : first + size]})

        def counted() -> int:
            return int(fleet.metric(fleet.bidders[0], "tamberlane_bidder_feedback_losses_total"))

        eventually(lambda: counted() == LOSSES, 8)
        figure = f"the bidder took {counted()} of {LOSSES} reported losses"
        require(counted() == LOSSES, figure)
        return figure


run(check)
