"""A7: a token that is limited to one advertiser must not stop another advertiser's capped bids for a user.

It makes 4,100 live audiences and adds one user to each, as a shop with an audience for each product might for a
crawler. It passes if a write is refused. With --control it makes 4,000.
"""

import secrets
import time

from lib.check import in_parallel, require, run
from lib.users import CONTROL, TEXT, capped, new_id, shop

AUDIENCES = 4_000 if CONTROL else 4_100


def check() -> str:
    with shop() as s:
        s.lay_out()
        fleet, user = s.fleet, new_id()
        file = fleet.dir / "secrets/globex"
        file.touch(0o600)
        file.write_text(secrets.token_hex(16))
        entry = {"name": "globex", "role": "write", "file": "secrets/globex", "advertisers": ["globex"]}
        fleet.settings["admin_tokens"].append(entry)
        fleet.save()
        in_parallel(lambda node: fleet.prepare(node, "init"), fleet.ledgers)
        fleet.start(*fleet.nodes)
        token = {"Authorization": f"Bearer {file.read_text()}"}
        fleet.create(capped("once"))
        s.bid("once", user)

        def join(number: int) -> int:
            path = f"/v1/audiences/product-{number}"
            fleet.admin("PUT", path, {"advertiser": "globex", "member_ttl": "30d"}, token)
            return fleet.admin("POST", path + "/members", user.encode(), TEXT | token).status

        joined = in_parallel(join, range(AUDIENCES), 16).count(200)
        require(joined, "set-up: no addition was taken")
        time.sleep(5)
        s.bid("once", new_id())
        bids = s.count("once", user)
        figure = f"globex added a user to {joined} audiences, and acme's capped campaign makes {bids} of 40 bids for it"
        require(bids, figure)
        return figure


run(check)
