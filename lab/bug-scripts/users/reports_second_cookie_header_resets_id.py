"""A browser whose cookies arrive in several Cookie headers, as some HTTP/2 proxies pass them on, must keep its id.

A refusal that sets no cookie passes. With --control the cookies are in one header.
"""

import re

from lib.check import require, run
from lib.reports_common import CONTROL, at_bidder, region

EXCHANGE = {"name": "ssp", "sync_url": "https://match.ssp.example/set?uid=${TAMBERLANE_USER_ID}"}


def check() -> str:
    with region(EXCHANGE, options=["--profiles"]) as cluster:
        sync = at_bidder(cluster, "/sync/ssp?gdpr=0")
        pixel = cluster.api("PUT", "/v1/audiences/visitors", {"advertiser": "acme", "member_ttl": "1h"}).json()[
            "pixel_url"
        ]
        own = re.match(r"tamberlane_id=\w+", cluster.client.call("GET", sync).headers["set-cookie"])[0]
        headers = {"Cookie": f"theme=dark; {own}"} if CONTROL else {"Cookie": "theme=dark", "cookie": own}
        calls = {
            name: cluster.client.call("GET", url, b"", headers)
            for name, url in (("the sync", sync), ("the pixel", pixel))
        }
        faults = [name for name, call in calls.items() if not call.headers.get("set-cookie", own).startswith(own)]
        require(not faults, f"{' and '.join(faults)} replaced the browser's id with a new one")
        return "the browser kept its id"


run(check)
