"""U21, A36: one advertiser's long files must not hold up another's addition of one id.

Twelve servers each send files of 100,000 ids. With --control three do, which leaves one of a node's four places free.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from lib import client
from lib.check import require, run
from lib.users import CONTROL, TEXT, filler, new_id, shop

SENDERS, SENDING_S, MOST_S = 3 if CONTROL else 12, 15, 5
client.TIMEOUT_S = 90


def check() -> str:
    with shop() as s, ThreadPoolExecutor(SENDERS) as pool:
        s.found()
        fleet = s.fleet
        for audience, advertiser in ("buyers", "acme"), ("visitors", "globex"):
            fleet.api("PUT", f"/v1/audiences/{audience}", {"advertiser": advertiser, "member_ttl": "1d"})
        file, end = "\n".join(filler(100_000)).encode(), time.monotonic() + SENDING_S

        def send() -> None:
            while time.monotonic() < end:
                fleet.admin("POST", "/v1/audiences/visitors/members", file, TEXT)

        for _ in range(SENDERS):
            pool.submit(send)
        calls = []
        while time.sleep(1) or time.monotonic() < end:
            calls.append(fleet.admin("POST", "/v1/audiences/buyers/members", new_id().encode(), TEXT))
        answers = [(call.status, round(call.answered - call.began, 1)) for call in calls]
        figure = f"another advertiser's single additions got these answers and took these seconds: {answers}"
        require(all(status == 200 and seconds < MOST_S for status, seconds in answers), figure)
        return figure


run(check)
