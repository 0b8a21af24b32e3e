"""K76 (U22): a limited token can't make an audience whose id another advertiser's campaign names.

While acme's token makes an audience, the platform creates a campaign of zenith that targets that id, and then reads
that no such audience exists. If acme's call still succeeds, zenith's campaign must not bid for whom acme adds.
The fleet has 40,000 other campaigns. With --control the campaign is created before the token's call.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from lib.check import require, run
from lib.fixtures import campaign
from lib.users import CONTROL, capped, new_id, shop, targeting
from lib.users_common import found, try_add

TRIES = 40


def check() -> str:
    with shop() as s, ThreadPoolExecutor(1) as pool:
        token = found(s, limited=["acme"])["acme"]
        fleet = s.fleet
        for first in range(0, 40_000, 5_000):
            fleet.create(*(campaign(f"other-{n}", status="paused") for n in range(first, first + 5_000)))
        fleet.create(capped("once"))
        s.bid("once", new_id())
        for attempt in range(TRIES):
            name, member = f"buyers-{attempt}", new_id()
            theirs = targeting(f"zenith-{attempt}", name) | {"advertiser": "zenith"}
            if CONTROL:
                fleet.api("PUT", f"/v1/campaigns/{theirs['id']}", theirs)
            making = pool.submit(
                fleet.admin, "PUT", f"/v1/audiences/{name}", {"advertiser": "acme", "member_ttl": "1d"}, token
            )
            time.sleep(0.002 * (attempt % 10))
            fleet.api("PUT", f"/v1/campaigns/{theirs['id']}", theirs)
            was_absent = fleet.admin("GET", f"/v1/audiences/{name}").status == 404
            if making.result().status == 200 and was_absent:
                try_add(s, name, [member], token)
                time.sleep(6)
                bids = s.count(theirs["id"], member, 20)
                require(
                    not bids,
                    (
                        f"in try {attempt + 1}, acme's token made an audience after zenith's campaign had named it,"
                        f" and that campaign bids for acme's member in {bids} of 20 requests"
                    ),
                )
        return f"in {TRIES} tries, zenith's campaign never bid on a list that acme made after it"


run(check)
