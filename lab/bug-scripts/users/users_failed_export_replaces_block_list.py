"""K36: what a failed export leaves in a file must not replace a block list without `force`.

A refusal of the upload passes. With --control each file is empty, which the manual says is refused.
"""

import time

from lib.check import require, run, run_parts
from lib.users import CONTROL, blocking, new_id, shop
from lib.users_common import found

CASES = [("404", 5_000), ("error403", 5_000), ("Forbidden", 99), ("unauthorized", 99)]


def check() -> str:
    with shop() as s:
        found(s)

        def case(number: int, body: str, size: int) -> None:
            name, members = f"list{number}", [new_id() for _ in range(size)]
            s.upload(name, members)
            s.fleet.create(blocking(name, name))
            s.bid(name, new_id())
            require(not s.count(name, members[0], 10), "set-up: the block does not hold")
            text = b"" if CONTROL else body.encode()
            path = f"/v1/audiences/{name}/members?id_type=device"
            status = s.fleet.admin("PUT", path, text, {"Content-Type": "text/plain"}).status
            time.sleep(2)
            bought = sum(bool(s.count(name, member, 2)) for member in members[:20])
            require(not bought, f"it got {status}, and {bought} of 20 blocked users get bids")

        return run_parts(
            {f"`{b}` over {n} members": lambda i=i, b=b, n=n: case(i, b, n) for i, (b, n) in enumerate(CASES)}
        )


run(check)
