"""A `cookie_domain` that no browser would take from the pixel's host must be refused or warned of (RFC 6265, 5.3, step
6).

Here it has a slip of one letter. With --control it is right.
"""

import re
from urllib.parse import urlsplit

from lib.check import in_parallel, require, run
from lib.users import CONTROL, shop

DOMAIN = "bid.example" if CONTROL else "bids.example"


def check() -> str:
    with shop() as s:
        s.lay_out()
        fleet = s.fleet
        fleet.settings["cookie_domain"] = DOMAIN
        fleet.settings["regions"][0]["notice_url"] = "https://east.bid.example"  # Nothing calls this name.
        fleet.save()
        checked = fleet.cli("config", "check", fleet.file, must_succeed=False)
        if not CONTROL and "cookie_domain" in checked.stdout + checked.stderr:
            return "`config check` names cookie_domain"
        in_parallel(lambda node: fleet.prepare(node, "init"), fleet.ledgers)
        fleet.start(*fleet.nodes)
        made = fleet.api("PUT", "/v1/audiences/visitors", {"advertiser": "acme", "member_ttl": "1d"})
        pixel = urlsplit(made.json()["pixel_url"])
        answer = fleet.client.call("GET", f"{fleet.bidders[0].bid_address}{pixel.path}?gdpr=0")
        domain = re.search(r"Domain=([^;]+)|$", answer.headers["set-cookie"])[1] or pixel.hostname
        figure = (
            f"`config check` exits {checked.returncode}, and the pixel at {pixel.hostname} sets a cookie for {domain}"
        )
        require(f".{pixel.hostname}".endswith(f".{domain}"), figure + ", which browsers discard")
        return figure


run(check)
