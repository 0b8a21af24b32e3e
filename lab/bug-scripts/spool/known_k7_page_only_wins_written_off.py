"""Timely wins that only a page holds must be charged if their bidder is back within the win window and 15 s (M4, W12,
K7).

A campaign bids and is cut to zero. Its wins come 4 s before their window of 30 s ends, and their bidder and broker die
before the wins are spooled or claimed. The broker starts again at once, and the bidder 25 s later. With --control both
start at once. With --unreadable the bidder starts at once too, and can't read the page or its copy for 30 s.
"""

import signal
import sys
import threading
import time
from decimal import Decimal

from lib.known_common import break_reads
from lib.check import eventually, require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, fleet_folder

WINS, WINDOW_S = 10, 30


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=1, win_window=f"{WINDOW_S}s")
        (bidder,), (broker,) = fleet.bidders, fleet.brokers
        fleet.create(campaign("sale"))
        fleet.bids("sale", 1)
        bids = fleet.bids("sale", WINS)
        made = time.monotonic()
        fleet.api("PATCH", "/v1/campaigns/sale", {"daily_budget": "0"})
        time.sleep(WINDOW_S - 4)
        broker.signal(signal.SIGSTOP)
        for bid in bids:
            threading.Thread(target=fleet.notify, args=[bid.notice()], daemon=True).start()
        time.sleep(0.6)
        fleet.kill(bidder, broker)
        killed = time.monotonic()
        require(killed - made < WINDOW_S, "set-up: the wins came too late")
        files = sorted(file.name[18:] for file in fleet.data(bidder).glob("notices-*/*"))
        require(".recent" in files and ".spool" not in files, f"set-up: the bidder has {files}")
        fleet.launch(broker)
        if "--unreadable" in sys.argv:
            break_reads(fleet, bidder, ".spool", ".copy", ".recent")
            fleet.launch(bidder)
            time.sleep(30)
            break_reads(fleet, bidder)
        else:
            time.sleep(0 if CONTROL else 25)
            fleet.launch(bidder)
        require(eventually(lambda: len(fleet.wins()) == WINS, 30, 0.5), f"only {len(fleet.wins())} wins are on record")
        took = time.monotonic() - killed
        require(took < WINDOW_S + 15, f"could not be judged: the wins were on record only after {took:.0f} s")
        off = sum(Decimal(win["written_off"]) > 0 for win in fleet.wins())
        figure = f"{off} of {WINS} timely wins are written off, and all were on record {took:.0f} s after the kill"
        require(not off, figure)
        return figure


run(check)
