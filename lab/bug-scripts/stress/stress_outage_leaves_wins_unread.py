"""R20, R33, M48: a bidder that is cut off leaves a busy connection's wins unread for seconds, and a kill loses them.

An exchange sends 1,000 new wins a second on one connection for 4 s, and never repeats one. Only wins that had arrived
over 50 ms before the kill are counted. In the control the bidder is not cut off.
"""

from lib.check import run
from lib.stress import CONTROL
from lib.stream import stream


def check() -> str:
    with stream() as new:
        bids = new.bids()
        if not CONTROL:
            new.cluster.cli("cluster", "cut", new.bidder.name, "broker")
        new.send_and_kill(bids)
        new.cluster.heal()
        new.cluster.start(new.bidder)
        return new.require_none_lost()


run(check)
