"""U20, U22: any advertiser that has campaigns can have a live audience, and its own token can make one.

The advertiser is named "Acme Inc.". With --control it is named "acme".
"""

from lib.check import require, run
from lib.users import CONTROL, capped, new_id, shop, targeting
from lib.users_common import add, found

ADVERTISER = "acme" if CONTROL else "Acme Inc."


def check() -> str:
    with shop() as s:
        token = found(s, limited=[ADVERTISER])[ADVERTISER]
        fleet, user = s.fleet, new_id()
        first = fleet.admin("PUT", "/v1/campaigns/once", capped("once", advertiser=ADVERTISER), token)
        if first.status == 400:
            return "no campaign can have that advertiser either"
        s.bid("once", user)
        made = fleet.admin("PUT", "/v1/audiences/visitors", {"advertiser": ADVERTISER, "member_ttl": "1d"}, token)
        require(
            made.status == 200, f"its campaign bids, but its audience gets {made.status}: {made.json().get('detail')}"
        )
        fleet.api("PUT", "/v1/campaigns/again", targeting("again", "visitors") | {"advertiser": ADVERTISER}, token)
        add(s, "visitors", [user])
        s.bid("again", user)
        return f"{ADVERTISER} has a live audience, and targets its member"


run(check)
