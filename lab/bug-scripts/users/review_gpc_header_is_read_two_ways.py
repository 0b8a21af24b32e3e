"""A pixel must heed every `Sec-GPC` that a bid request heeds, and both must heed a 1 on a second line (X41, U8, the GPC
standard).

With --control each call has the one line `Sec-GPC: 1`.
"""

import json

from lib.check import eventually, require, run, run_parts
from lib.client import JSON
from lib.exchange import bids_in
from lib.fixtures import request
from lib.users import CONTROL, new_id, shop, targeting

PLAIN = {"Sec-GPC": "1"}
FOLDED = PLAIN if CONTROL else {"Sec-GPC": "1, 1"}  # A proxy has added its own, as the standard lets it.
TWO_LINES = PLAIN if CONTROL else {"Sec-GPC": "0", "sec-gpc": "1"}


def check() -> str:
    with shop() as s:
        s.found()
        fleet, user = s.fleet, new_id()
        pixel = fleet.api("PUT", "/v1/audiences/visitors", {"advertiser": "acme", "member_ttl": "1d"}).json()[
            "pixel_url"
        ]
        s.upload("buyers", [user])
        fleet.create(targeting("again", "buyers"))
        s.bid("again", user)

        def is_targeted(headers: dict) -> bool:
            url = f"{fleet.bidders[0].bid_address}/bid/default?key={fleet.key}"
            body = lambda: json.dumps(request("again", **s.fields(user))).encode()
            return bool(eventually(lambda: bids_in(fleet.client.call("POST", url, body(), JSON | headers)), 4))

        def is_marked(headers: dict) -> bool:
            return "set-cookie" in fleet.client.call("GET", pixel + "?gdpr=0", headers=headers).headers

        def folded() -> None:
            targeted, marked = is_targeted(FOLDED), is_marked(FOLDED)
            require(
                targeted == marked,
                f"under {FOLDED} a bid request uses the id: {targeted}; a pixel sets a cookie: {marked}",
            )

        def two_lines() -> None:
            targeted, marked = is_targeted(TWO_LINES), is_marked(TWO_LINES)
            require(
                not targeted and not marked, f"a bid request uses the id: {targeted}; a pixel sets a cookie: {marked}"
            )

        require(is_targeted({}) and is_marked({}), "set-up: no id is used even without the header")
        return run_parts({"folded": folded, "two lines": two_lines})


run(check)
