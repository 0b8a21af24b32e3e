"""A write to an audience must not be made when its condition does not hold (U36, R28).

Each write would empty or remove a block list that was replaced after the caller's read. With --control the same headers
are sent with a write to a campaign. Any refusal that leaves the object as it was passes.
"""

from lib.check import require, run, run_parts
from lib.fixtures import campaign
from lib.users import CONTROL, new_id, shop


def check() -> str:
    with shop() as s:
        s.found()
        fleet = s.fleet
        fleet.create(campaign("shoes"))

        def refused(method: str, header: str, value: str | None = None) -> None:
            s.upload("buyers", [new_id()])
            fleet.api("PATCH", "/v1/campaigns/shoes", {"status": "active"})
            read = fleet.api("GET", "/v1/campaigns/shoes" if CONTROL else "/v1/audiences/buyers")
            headers = {header: value or read.headers["tamberlane-position"]}
            s.upload("buyers", [new_id(), new_id(), new_id()])
            fleet.api("PATCH", "/v1/campaigns/shoes", {"status": "paused"})
            if CONTROL:
                call = fleet.admin("PUT", "/v1/campaigns/shoes", campaign("shoes"), headers)
            elif method == "PUT":
                call = s.try_upload("buyers", [new_id()], headers)
            else:
                call = fleet.admin("DELETE", "/v1/audiences/buyers", headers=headers)
            members = fleet.admin("GET", "/v1/audiences/buyers").json().get("members", 0)
            require(call.status >= 400 and members == 3, f"{call.status}, and {members} of 3 members are left")

        return run_parts(
            {
                "PUT If-None-Match *": lambda: refused("PUT", "If-None-Match", "*"),
                "PUT with a wrong If-Match": lambda: refused("PUT", "If-Match", '"999999"'),
                "PUT with an old fence": lambda: refused("PUT", "Tamberlane-Fence"),
                "DELETE with a wrong If-Match": lambda: refused("DELETE", "If-Match", '"999999"'),
            }
        )


run(check)
