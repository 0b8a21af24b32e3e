"""The calls on audiences pass over `If-None-Match`, `If-Match` and `Idempotency-Key`, and destroy the stored list.

A refusal of the header passes. The control leaves those calls out.
"""

from lib.admin import CONTROL, TEXT, one_region, upload
from lib.check import require, run

CASES = {
    "create-only": ("PUT", "/members", {"If-None-Match": "*"}),
    "stale-upload": ("PUT", "/members", {"If-Match": '"999999"'}),
    "keyed-repeat": ("PUT", "/members", {"Idempotency-Key": "nightly-1"}),
    "stale-delete": ("DELETE", "", {"If-Match": '"999999"'}),
}


def check() -> str:
    with one_region("--profiles") as cluster:
        wrong = {}
        for name, (method, tail, header) in CASES.items():
            path, body = f"/v1/audiences/{name}", b"first-user" if method == "PUT" else b""
            if "Idempotency-Key" in header:
                cluster.admin(method, path + tail, body, TEXT | header)
            upload(cluster, name, "first-user", "second-user")
            status = None if CONTROL else cluster.admin(method, path + tail, body, TEXT | header).status
            if (members := cluster.admin("GET", path).json().get("members")) != 2:
                wrong[name] = f"got {status} and left {members or 'no'} of 2 members"
        require(not wrong, str(wrong))
        return "every list stands"


run(check)
