# Expected to fail: keygen and check took another user key, and a user whose cap is full got
"""A running fleet must not take another user key unless the operator revokes the old one (K82).

The operator's copy of `signing.fingerprints` is lost, and the user key there is another fleet's. `config keygen` and
`config check` are run, and the nodes get the files. With --control the fingerprints are still there.
"""

import secrets
import time

from lib.check import eventually, require, run
from lib.users import CONTROL, capped, new_id, shop


def check() -> str:
    with shop() as made:
        made.found()
        fleet, user = made.fleet, new_id()
        fleet.create(capped("shoes"))
        made.win("shoes", user)
        time.sleep(3)
        require(made.count("shoes", user) == 0, "set-up: the cap does not hold")

        (fingerprints,) = fleet.dir.glob("**/*.fingerprints")
        if not CONTROL:
            fingerprints.unlink()
        (fleet.dir / "secrets/user-key").write_text(secrets.token_hex(24) + "\n")
        for step in "keygen", "check":
            done = fleet.cli("config", step, fleet.file, must_succeed=False)
            print(done.stdout, done.stderr)
            if done.returncode:
                return f"config {step} refused the other key"
        fleet.save()
        eventually(lambda: made.ask("shoes", user), 30)
        bids = made.count("shoes", user)
        figure = f"keygen and check took another user key, and a user whose cap is full got {bids} of 40 bids"
        require(not bids, figure)
        return figure


run(check)
