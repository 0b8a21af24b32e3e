#!/usr/bin/env python3
"""A10: a bulk file of up to 64 KiB under an `Idempotency-Key` is applied only once.

A client streams a file of one row that resumes a campaign, so the request is chunked. A colleague then pauses the
campaign and cuts its budget, and the client repeats its request. With --control the request has a `Content-Length`.
"""

import time
from contextlib import closing
from http.client import HTTPConnection

from lib.check import require, run
from lib.fixtures import campaign
from ops_fleet import CONTROL, Fleet, fleet_folder

FILE = b"id,status,daily_budget\nsale,active,500\n"


def send_file(fleet: Fleet) -> int:
    headers = {"Authorization": f"Bearer {fleet.token}", "Content-Type": "text/csv", "Idempotency-Key": "resume-1"}
    with closing(HTTPConnection("127.0.0.1", fleet.ledgers[0].ports["http_port"], timeout=30)) as connection:
        connection.request("PATCH", "/v1/campaigns", FILE if CONTROL else iter([FILE]), headers)
        return connection.getresponse().status


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1)
        fleet.create(campaign("sale", "100", status="paused"))
        require(send_file(fleet) == 200, "set-up: the file was refused")
        fleet.bids("sale", 1)
        fleet.api("PATCH", "/v1/campaigns/sale", {"status": "paused", "daily_budget": "10"})
        status = send_file(fleet)
        time.sleep(3)
        stored = fleet.api("GET", "/v1/campaigns/sale").json()
        bids = sum(len(fleet.ask("sale")) for _ in range(20))
        figure = (
            f"the repeat got {status} and left the campaign {stored['status']} at ${stored['daily_budget']} a day, "
            f"with {bids} bids in 20 requests"
        )
        require(stored["status"] == "paused" and bids == 0, figure)
        return figure


run(check)
