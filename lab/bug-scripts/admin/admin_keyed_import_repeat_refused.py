"""The repeat of a small bulk edit that was made gets 412 and "nothing was changed", if another edit came between.

In the control none comes between.
"""

from lib.admin import CONTROL, CSV, one_region
from lib.admin_tools import stored
from lib.check import require, run
from lib.fixtures import campaign

FILES = {
    "versioned": b"id,version,daily_budget\nversioned,1,200\n",
    "fenced": b"id,daily_budget\nfenced,200\n",  # as `campaigns import` sends it
}


def check() -> str:
    with one_region() as cluster:
        cluster.create([campaign(name, "100") for name in FILES])
        wrong = {}
        for name, file in FILES.items():
            headers = CSV | {"Idempotency-Key": name}
            if name == "fenced":
                headers["Tamberlane-Fence"] = cluster.api("GET", "/v1/bidding").headers["tamberlane-position"]
            cluster.api("PATCH", "/v1/campaigns", file, headers)
            if not CONTROL:
                cluster.api("PATCH", f"/v1/campaigns/{name}", {"daily_budget": "150"})
            before = stored(cluster, name)
            repeat = cluster.admin("PATCH", "/v1/campaigns", file, headers)
            require(stored(cluster, name) == before, "the repeat was applied")
            if repeat.status != 200:
                wrong[name] = repeat.status, repeat.json()["detail"]
        require(not wrong, f"the repeats of files that were applied got {wrong}")
        return "both repeats succeeded, and changed nothing"


run(check)
