#!/usr/bin/env python3
"""A10, U27: the ledger remembers an idempotency key for 10 minutes, and an answered upload is stored.

A job renews a blocked list with a `ttl` of 11 minutes, and restates the rates. It names its keys after their content,
and runs again after ten and a half minutes. With --control some other edit is made just before its second run.
"""

import time

from lib.check import require, run
from users_common import CONTROL, TEXT, blocking, new_id, shop

GAP_S, TTL_S = 630, 660


def check() -> str:
    with shop() as users:
        fleet, user = users.fleet, new_id()
        users.found()

        def job() -> tuple[int, str]:
            path, key = f"/v1/audiences/buyers/members?ttl={TTL_S}s", {"Idempotency-Key": "digest-of-the-body"}
            left_s = fleet.api("PUT", path, user.encode(), TEXT | key).json()["expires_in_seconds"]
            return left_s, fleet.api("PUT", "/v1/rates", {"rates": {"EUR": "1.08"}}, key).json()["set_time"]

        fleet.create(blocking("sale", "buyers"))
        _, first_set = job()
        time.sleep(GAP_S)
        if CONTROL:
            fleet.api("PATCH", "/v1/campaigns/sale", {"name": "Sale"})
        left_s, second_set = job()
        time.sleep(TTL_S - GAP_S + 5)
        users.bid("sale", new_id())
        bids = users.count("sale", user)
        figure = (
            f"the second upload got 200 with {left_s} of {TTL_S} s left, the blocked user then got {bids} bids in 40 "
            f"requests, and the rates were {'not ' if first_set == second_set else ''}renewed"
        )
        require(bids == 0 and first_set != second_set, figure)
        return figure


run(check)
