"""A limited token's `DELETE` of another advertiser's campaign gets 404, as if it were gone, and not 403.

The control's write is a `PATCH`.
"""

from lib.admin import CONTROL, limited_token, one_region
from lib.check import require, run
from lib.fixtures import campaign


def check() -> str:
    with one_region() as cluster:
        cluster.create([campaign("theirs", advertiser="zenith", status="archived")])
        method, body = ("PATCH", {"status": "paused"}) if CONTROL else ("DELETE", b"")
        write = cluster.admin(method, "/v1/campaigns/theirs", body, limited_token(cluster, "acme"))
        require(write.status == 403, str(write))
        return "the write got 403"


run(check)
