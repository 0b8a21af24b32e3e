"""K78 (U37): an erasure that succeeds ends all earlier counts, also those under an exchange's `user.id`.

A user wins under `user.id`. The exchange loses `uses_user_id`, the user is erased, and the setting returns.
A refusal of the erasure passes. With --control the erasure comes before the setting is removed.
"""

import time

from lib.check import eventually, require, run
from lib.users import CONTROL, capped, shop
from lib.users_common import found, until_no_bid


def check() -> str:
    with shop() as s:
        exchange = {"name": "default", "key_files": ["secrets/exchange"], "uses_user_id": True}
        found(s, exchanges=[exchange])
        fleet, id, other = s.fleet, "visitor-17", {"user": {"id": "visitor-18"}}
        user = {"user": {"id": id}}

        def use_user_ids(uses: bool) -> None:
            exchange["uses_user_id"] = uses
            fleet.save()
            require(eventually(lambda: bool(s.count("once", other, 10)) == uses, 30), "set-up: the file was not taken")
            time.sleep(5)  # for the ledger node to read it too

        fleet.create(capped("once"))
        s.win("once", user)
        until_no_bid(s, "once", user)
        if not CONTROL:
            use_user_ids(False)
        status = fleet.admin("DELETE", f"/v1/users/{id}").status
        if CONTROL:
            use_user_ids(False)
        use_user_ids(True)
        bids = s.count("once", user, 20)
        figure = f"the erasure got {status}, and the erased user then gets {bids} of 20 bids under a cap of one"
        require(bids or status != 200, figure + ", so the earlier win is still counted")
        return figure


run(check)
