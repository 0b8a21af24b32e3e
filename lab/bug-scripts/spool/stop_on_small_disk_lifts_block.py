"""Pixels that a stopping bidder can't save must mark their audience as lacking members.

The bidder's disk has under 64 MiB free, which it leaves to wins. It takes 20 pixels while its broker is down, and is
stopped with SIGTERM, or with --kill by SIGKILL. It needs `unshare`. With --control the disk has room.
"""

import os
import secrets
import sys
import time

from lib.check import command, eventually, require, run
from lib.users import CONTROL, blocking, capped, new_id, shop
from lib.users_common import live


def check() -> str:
    with shop() as s:
        s.lay_out()
        fleet = s.fleet
        (bidder,) = fleet.bidders
        fleet.data(bidder).mkdir(parents=True)
        command("mount", "-t", "tmpfs", "-o", f"size={200 if CONTROL else 60}m,mode=700", "none", fleet.data(bidder))
        try:
            fleet.prepare(fleet.ledgers[0], "init")
            fleet.start(*fleet.nodes)
            pixel = live(s, "buyers")["pixel_url"]
            fleet.create(blocking("prospects", "buyers"), capped("other"))
            s.bid("prospects", new_id())
            fleet.kill(*fleet.brokers)
            ids = [secrets.token_hex(16) for _ in range(20)]
            for id in ids:
                answer = fleet.client.call("GET", pixel, headers={"Cookie": f"tamberlane_id={id}"})
                require(answer.status == 204, "set-up: a pixel was refused")
            time.sleep(1)
            fleet.kill(bidder) if "--kill" in sys.argv else fleet.stop(bidder)
            fleet.start(*fleet.brokers, bidder)
            s.bid("other", new_id())

            def bought() -> int:
                return sum(bool(s.count("prospects", {"user": {"buyeruid": id}}, 5)) for id in ids)

            eventually(lambda: "warning" in s.audience("buyers") or s.audience("buyers")["members"] == len(ids), 15)
            eventually(lambda: not bought(), 10)
            count, audience = bought(), s.audience("buyers")
            figure = (
                f"{count} of {len(ids)} users whose pixel got 204 get a bid from the campaign that blocks them; the"
                f" audience has {audience['members']} members and {'a' if 'warning' in audience else 'no'} warning"
            )
            require(not count and (audience["members"] == len(ids) or "warning" in audience), figure)
            return figure
        finally:
            command("umount", "--lazy", fleet.data(bidder))


if "HAS_OWN_MOUNTS" not in os.environ:
    os.execvpe("unshare", ["unshare", "-rm", sys.executable, "-B", *sys.argv], os.environ | {"HAS_OWN_MOUNTS": "1"})
run(check)
