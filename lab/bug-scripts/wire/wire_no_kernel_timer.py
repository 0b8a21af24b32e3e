"""In a sandbox that allows neither io_uring nor AIO, nothing could stop a late bid.

So a bidder makes none, and says why. It still takes wins.
"""

import ctypes
import struct

from lib.check import eventually, require, run
from lib.cluster import local_cluster
from lib.fixtures import campaign
from lib.wire import Wire, bid_request, get_bids, notice_request, port_of

IO_SETUP, IO_URING_SETUP = 206, 425  # on x86-64
LOAD_CALL, JUMP_IF_EQUAL, RETURN = 0x20, 0x15, 0x06
ALLOW, REFUSE = 0x7FFF0000, 0x00050001
NO_NEW_PRIVILEGES, SET_SECCOMP, FILTER = 38, 22, 2


def forbid_timers() -> None:
    """For this process, and those that it starts from now on."""
    steps = [(LOAD_CALL, 0, 0, 0), (JUMP_IF_EQUAL, 2, 0, IO_SETUP), (JUMP_IF_EQUAL, 1, 0, IO_URING_SETUP)]
    steps += [(RETURN, 0, 0, ALLOW), (RETURN, 0, 0, REFUSE)]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    prctl = ctypes.CDLL(None).prctl
    require(prctl(NO_NEW_PRIVILEGES, 1, 0, 0, 0) == 0, "prctl failed")
    require(prctl(SET_SECCOMP, FILTER, struct.pack("HP", len(steps), ctypes.addressof(code)), 0, 0) == 0, "no seccomp")


def check() -> str:
    with local_cluster(regions=1, rtt="0") as cluster:
        cluster.create([campaign("c")])
        (won,) = get_bids(cluster.bidders[0], "c", 1)
        cluster.kill(*cluster.bidders)
        forbid_timers()
        cluster.cli("cluster", "start", cluster.bidders[0].name)
        (bidder,) = cluster.bidders
        page = lambda name: cluster.client.call("GET", f"{bidder.url}/readyz/{name}")
        require(eventually(lambda: page("ledger").status == 200, 60), "it did not reach the ledger")
        ask = lambda request: Wire(port_of(bidder.bid_url)).ask(request).status
        require(not eventually(lambda: ask(bid_request(bidder, "c", tmax=5000)) != 204, 5), "it gave more than no-bids")
        require("neither io_uring nor AIO" in page("bids").text, f"it says {page('bids').text}")
        require(ask(notice_request(won)) == 204, "it did not save a win")
    return "it is unready, makes no bid and takes wins"


run(check)
