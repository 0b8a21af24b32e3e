"""One device must be one user, however its id is spelled (U9, U33, U37, R36).

A UUID comes with and without hyphens, and with a space after it. An `ifa` that is no UUID is listed in capitals, just
as the exchange sends it. With --control the spellings are the same, in lower case. A refused upload passes.
"""

import time

from lib.check import require, run, run_parts
from lib.users import CONTROL, blocking, capped, new_id, shop, targeting


def bare(user: str) -> str:
    return user if CONTROL else user.replace("-", "")


def check() -> str:
    with shop() as s:
        s.found()
        s.fleet.create(blocking("shoes", "buyers"), targeting("again", "buyers"), capped("once"))

        def blocked(listed: str, sent: str) -> None:
            if s.try_upload("buyers", [listed]).status == 200:
                s.until_ready("buyers")
                s.bid("shoes", new_id())
                bids = s.count("shoes", sent)
                require(bids == 0, f"{bids} of 40 bids past the block")

        def cap() -> None:
            s.win("once", user := new_id())
            time.sleep(2.5)
            bids = s.count("once", bare(user))
            require(bids == 0, f"{bids} of 40 bids past the cap")

        def erasure() -> None:
            s.upload("buyers", [user := new_id()])
            s.bid("again", user)
            if s.fleet.admin("DELETE", f"/v1/users/{bare(user)}").status == 200:
                time.sleep(5)
                bids = s.count("again", user)
                require(bids == 0, f"{bids} of 40 bids after `erased: true`")

        one, two, serial = new_id(), new_id(), "9774d56d682e549c" if CONTROL else "9774D56D682E549C"
        return run_parts(
            {
                "list without hyphens": lambda: blocked(bare(one), one),
                "request without hyphens": cap,
                "erasure without hyphens": erasure,
                "same trailing space in both": lambda: blocked(*[two if CONTROL else two + " "] * 2),
                "same capitals in both": lambda: blocked(serial, serial),
            }
        )


run(check)
