"""A signing key must not go while its bids are open (B3, S10, K12).

The operator raises `max_billing_window` from 10 s to an hour, and later lowers it, each time with `config check` alone.
Ten bids of an hour are made between. The key is then rotated, and removed when `config keygen` allows it. With
--control `config keygen` runs after the raise too.
"""

from lib.known_common import removes_old_key, rotate
from lib.check import require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder

WINS = 10


def check() -> str:
    with fleet_folder() as fleet:

        def takes_window(length: str) -> bool:
            fleet.settings["max_billing_window"] = length
            fleet.save()
            return fleet.cli("config", "check", fleet.file, must_succeed=False).returncode == 0

        fleet.found(ledgers=1, win_window="10s", max_billing_window="10s", horizon="15s")
        fleet.create(campaign("video"))
        if not takes_window("1h") or CONTROL:
            fleet.cli("config", "keygen", fleet.file)
        bids = fleet.bids("video", WINS, seconds=60, imp={"exp": 3600})
        require(takes_window("10s"), "set-up: the shorter window was refused")
        removed = removes_old_key(fleet, rotate(fleet, fleet.bidders[0]))
        answers = fleet.bill(bids)
        figure = (
            f"the key was {'removed' if removed else 'kept'}; {WINS} wins in the first minutes of their hour got "
            f"{dict(answers)}, and {len(fleet.wins())} are on record"
        )
        require(len(fleet.wins()) == WINS, figure)
        return figure


run(check)
