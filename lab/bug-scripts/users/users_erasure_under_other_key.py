"""A ledger node whose user key is not the fleet's must not confirm an erasure that erases nobody (U37, U38).

One of three ledger nodes has a key of its own, as after a `config keygen` on its machine. With --control it has a copy
of the fleet's. It passes if that node refuses the erasure, or does not start.
"""

import json
import shutil
import time

from lib.check import eventually, require, run
from lib.users import CONTROL, new_id, shop, targeting


def check() -> str:
    with shop() as s:
        s.found(ledgers=3)
        fleet, user = s.fleet, new_id()
        sound, odd = fleet.ledgers[0], fleet.ledgers[2]
        fleet.create(targeting("again", "visitors"))
        s.upload("visitors", [user, new_id()])
        s.bid("again", user)

        fleet.stop(odd)
        odd.config = fleet.dir / "other.yaml"
        signing = fleet.settings["signing"] | {"fingerprints_file": "other.fingerprints"}
        own = {"user_key_file": "secrets/other-user-key", "signing": signing}
        odd.config.write_text(json.dumps(fleet.settings | own))
        if CONTROL:
            shutil.copy(fleet.dir / "secrets/user-key", fleet.dir / "secrets/other-user-key")
        else:
            (fleet.dir / "secrets/other-user-key").write_text("another value of more than thirty-two characters\n")
        fleet.cli("config", "keygen", odd.config)
        fleet.launch(odd)
        ready = eventually(lambda: fleet.is_ready(odd), 40)
        answer = fleet.admin("DELETE", f"/v1/users/{user}", at=odd)
        if answer.status != 200:
            require(not CONTROL, f"set-up: {answer}")
            return f"the erasure was refused: {answer}"
        time.sleep(5)
        bids, members = s.count("again", user), s.audience("visitors", at=sound)["members"]
        figures = (
            f"the node is ready: {ready}; 5 s after its `erased: true` the list has {members} of "
            f"2 members, and {bids} of 40 requests retarget the user"
        )
        require(bids == 0 and members == 1, figures)
        return figures


run(check)
