"""A given-up, fenced `PUT /v1/rates` overrides a later one that restated the stored table to cancel it.

In the control the later one differs in the last digit.
"""

import time

from lib.admin import CONTROL, one_region
from lib.admin_tools import call, leader_of
from lib.check import require, run

RIGHT = "1.0801" if CONTROL else "1.08"


def check() -> str:
    with one_region() as cluster:
        first = cluster.api("PUT", "/v1/rates", {"rates": {"EUR": "1.08"}})
        fence = {"Tamberlane-Fence": first.headers["tamberlane-position"]}
        sleeper = next(node for node in cluster.ledgers[1:] if node != leader_of(cluster))
        with sleeper.frozen():
            require(not call(cluster, sleeper, "PUT", "/v1/rates", {"rates": {"EUR": "1"}}, fence, 2).status, "set-up")
            cluster.api("PUT", "/v1/rates", {"rates": {"EUR": RIGHT}})
        time.sleep(8)
        rate = cluster.api("GET", "/v1/rates").json()["rates"]["EUR"]
        require(rate == RIGHT, f"the confirmed rate of {RIGHT} is {rate} after the node woke")
        return "the later rate stands"


run(check)
