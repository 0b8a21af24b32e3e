"""U19, R36: a cap that an advertiser gets later counts its campaigns' capped wins, up to 100 for each user.

A user fills a campaign's cap of 20 a day, and then sees one ad of a sibling that has a cap of 3. The cap of 20 is set
on the advertiser, and only then taken off the campaign. With --control the sibling wins nothing.
"""

import time

from lib.check import require, run
from lib.users import CONTROL, capped, new_id, shop

CAP = 20


def check() -> str:
    with shop() as users:
        fleet, user = users.fleet, new_id()
        users.found()
        fleet.create(capped("sale", CAP), capped("sibling", 3))
        names = ["sale"] * CAP + ([] if CONTROL else ["sibling"])
        for name in names:
            users.win(name, user)
        time.sleep(3)
        require(users.count("sale", user) == 0, "set-up: the campaign's own cap did not hold")
        fleet.api("PUT", "/v1/advertisers/acme", {"frequency_caps": [{"impressions": CAP, "per": "24h"}]})
        fleet.api("PATCH", "/v1/campaigns/sale", {"frequency_caps": None})
        time.sleep(3)
        users.bid("sale", new_id())
        bids = users.count("sale", user)
        figure = f"a user with {len(names)} wins got {bids} bids in 40 requests under the advertiser's cap of {CAP}"
        require(bids == 0, figure)
        return figure


run(check)
