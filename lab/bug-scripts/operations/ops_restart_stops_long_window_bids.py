"""A bidder that is restarted under requests in a long billing window must bid there once it is ready (W15, R39).

The bidder is restarted up to four times. With --control the requests begin only once it is ready.
"""

import threading
import time

from lib.check import require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, Fleet, fleet_folder

EXCHANGES = [{"name": "slow", "key_files": ["secrets/exchange"], "billing_window": "10m"}]
NAMES = [f"video-{number}" for number in range(2000)]
SAMPLE = NAMES[50::100]


def restart_under_requests(fleet: Fleet) -> None:
    ready = threading.Event()

    def ask() -> None:
        while not CONTROL and not ready.wait(0.005):
            fleet.ask(NAMES[0], exchange="slow")

    threading.Thread(target=ask, daemon=True).start()
    fleet.stop(*fleet.bidders)
    fleet.start(*fleet.bidders)
    ready.set()


def silent_campaigns(fleet: Fleet, seconds: float) -> list[str]:
    silent, deadline = SAMPLE, time.monotonic() + seconds
    while silent and time.monotonic() < deadline:
        silent = [name for name in silent if not fleet.ask(name, exchange="slow")]
        time.sleep(0.2)
    return silent


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1, exchanges=EXCHANGES)
        fleet.create(*map(campaign, NAMES))
        require(not silent_campaigns(fleet, 15), "set-up: not every campaign bids")
        for restart in range(1, 5):
            restart_under_requests(fleet)
            silent = silent_campaigns(fleet, 15)
            require(fleet.is_ready(fleet.bidders[0]), "set-up: the bidder is no longer ready")
            seen = f"{len(silent)} of {len(SAMPLE)} funded campaigns made no bid in 15 s at a ready bidder"
            require(not silent, f"after restart {restart}, {seen}")
        return "every campaign bid after each of four restarts"


run(check)
