"""U21: caps and audiences stay in use while files of additions are taken, also after a short fault of the store.

One sender posts 12 files of 100,000 ids to the only ledger node, two at a time. Early on, the Redis stands still for 4
s. A capped campaign must be bidding again 6 s after that. A file that is refused is not sent again, so a refusal
passes. With --control the Redis stands still before the first file is sent.
"""

import signal
import threading
import time

from lib import client
from lib.check import in_parallel, require, run
from lib.users import CONTROL, capped, filler, new_id, shop
from lib.users_common import found, live, try_add, watching

FILES, AT_ONCE, STALL_S = 12, 2, 4
client.TIMEOUT_S = 120


def check() -> str:
    with shop() as s:
        store = s.redis()
        found(s, store)
        live(s, "customers")
        s.fleet.create(capped("once"))
        s.bid("once", new_id())
        files = [filler(100_000, f"f{number}-") for number in range(FILES)]

        def stall() -> None:
            store.process.send_signal(signal.SIGSTOP)
            time.sleep(STALL_S)
            store.process.send_signal(signal.SIGCONT)

        def send(sender: int) -> list[int]:
            return [try_add(s, "customers", ids).status for ids in files[sender::AT_ONCE]]

        with watching(s, "once") as watch:
            if CONTROL:
                stall()
                time.sleep(2)
                s.bid("once", new_id())
            else:
                threading.Timer(3, stall).start()
            began = time.monotonic()
            statuses = sum(in_parallel(send, range(AT_ONCE)), [])
            took = time.monotonic() - began
            time.sleep(max(0, began + 3 + STALL_S - time.monotonic()))
            s.bid("once", new_id(), seconds=120)
        figure = (
            f"{statuses.count(200)} of {FILES} files were taken in {took:.0f} s, the store stood still for {STALL_S} s,"
            f" and the capped campaign made no bid for {watch.longest_gap:.1f} s"
        )
        require(watch.longest_gap < STALL_S + 6, figure)
        return figure


run(check)
