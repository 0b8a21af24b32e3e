"""A list must not be used after its ttl, while the store loads another (U30, U41).

A retargeting list runs out just after a large list of another audience was uploaded. With --control that one is small.
Bids are allowed for 2 s after the API shows the list as empty.
"""

import time

from lib.check import eventually, require, run
from lib.users import CONTROL, filler, new_id, shop, targeting


def check() -> str:
    with shop() as s:
        s.found(s.redis())
        user, large = new_id(), s.fleet.dir / "others.txt"
        large.write_text("\n".join(filler(10 if CONTROL else 2_500_000)))
        s.fleet.create(targeting("again", "visitors"))
        s.upload("visitors", [user])
        s.bid("again", user)
        began = time.monotonic()
        s.fleet.operate("audiences", "import", "timing", large, "--ttl", "1s")
        ttl = int(time.monotonic() - began) + 3
        require(eventually(lambda: s.audience("timing")["members"] == 0, 30), "set-up: a list did not expire")
        s.until_ready("timing")

        s.upload("visitors", [user], f"?ttl={ttl}s")
        s.fleet.operate("audiences", "import", "others", large)
        require(eventually(lambda: s.audience("visitors")["members"] == 0, 60), "set-up: the list did not expire")
        expired, late = time.monotonic(), []
        while (now := time.monotonic() - expired) < 6 or (now < 90 and not s.audience("others")["ready"]):
            late += [now] if s.ask("again", user) and now > 2 else []
            time.sleep(0.05)
        require(
            not late,
            f"{len(late)} bids on a list that the API showed as empty, until {max(late, default=0):.1f} s after that",
        )
        return f"no bid from 2 s to {now:.0f} s after the list expired"


run(check)
