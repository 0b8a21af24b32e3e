"""A true win that got 503 must come on record without a retry, though its bidder lacked the key just then (R19, K11).

One of two bidders is down during a rotation. It comes back with its old files while it can't reach a broker, and gets
20 wins of the new key, once each. It then gets the new files, and its broker. With --control it has the new files from
its start.
"""

import json
import shutil
from collections import Counter

from lib.known_common import rotate
from lib.check import eventually, in_parallel, require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder

WINS = 20


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1, bidders=2)
        staying, away = fleet.bidders
        away.config = fleet.dir / "its-fleet.yaml"

        def hand_over_files() -> None:
            shutil.copy(fleet.dir / "signing.fingerprints", fleet.dir / "its.fingerprints")
            signing = fleet.settings["signing"] | {"fingerprints_file": "its.fingerprints"}
            (draft := fleet.dir / "its.draft").write_text(json.dumps(fleet.settings | {"signing": signing}))
            draft.replace(away.config)

        fleet.create(campaign("shoes"))
        fleet.bids("shoes", 1, away)
        fleet.stop(away)
        hand_over_files()
        rotate(fleet, staying)
        bids = fleet.bids("shoes", WINS, staying)
        if CONTROL:
            hand_over_files()
        fleet.kill(*fleet.brokers)
        fleet.launch(away)
        require(
            eventually(lambda: fleet.client.call("GET", away.url + "/healthz").status == 200, 60), "set-up: no start"
        )
        is_ready = eventually(lambda: fleet.client.call("GET", away.url + "/readyz/notices").status == 200, 20)
        answers = Counter(in_parallel(lambda bid: fleet.notify(bid.notice(), away), bids))
        require(answers == {503: WINS}, f"set-up: the wins got {dict(answers)}")
        hand_over_files()
        fleet.start(*fleet.brokers)
        fleet.bids("shoes", 1, away, seconds=60)
        eventually(lambda: len(fleet.wins()) == WINS, 20, 0.5)
        figure = (
            f"{WINS} true wins got 503 from a bidder that was {'' if is_ready else 'not '}ready for notices, and "
            f"{len(fleet.wins())} are on record once it has the key and its broker"
        )
        require(len(fleet.wins()) == WINS, figure)
        return figure


run(check)
