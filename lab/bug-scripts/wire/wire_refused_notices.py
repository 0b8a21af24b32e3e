"""A request whose line names a win is saved or counted, whatever else is wrong with it. So are those behind it."""

from functools import partial

from lib.check import eventually, require, run, run_parts
from lib.cluster import local_cluster
from lib.fixtures import campaign
from lib.wire import Wire, get_bids, metric, notice_request, on_record, port_of

SAVED = {
    "17 KB of cookies": lambda bid: notice_request(bid, f"Cookie: a={'b' * 17_000}\r\n"),
    "100 KB of cookies": lambda bid: notice_request(bid, f"Cookie: a={'b' * 100_000}\r\n"),
    "a length given twice": lambda bid: notice_request(bid, "Content-Length: 0\r\n" * 2),
    "a length that is no number": lambda bid: notice_request(bid, "Content-Length: x\r\n") + b"{}",
    "a space in a header's name": lambda bid: notice_request(bid, "User Agent: a\r\n"),
    "a control character": lambda bid: notice_request(bid, "Referer: a\1b\r\n"),
    "bare line feeds": lambda bid: notice_request(bid).replace(b"\r\n", b"\n"),
    "an unknown transfer coding": lambda bid: notice_request(bid, "Transfer-Encoding: identity\r\n"),
    "a body of 2 MB": lambda bid: notice_request(bid, "Content-Length: 2000000\r\n") + b"x" * 2_000_000,
    "a space in the URL": lambda bid: notice_request(bid).replace(b" HTTP/1.1", b"&cur=US D HTTP/1.1"),
    "another version": lambda bid: notice_request(bid).replace(b"HTTP/1.1", b"http/2 "),
    "a tab after the method": lambda bid: notice_request(bid).replace(b"GET ", b"GET\t"),
    "a bad Tamberlane-Received": lambda bid: notice_request(bid, "Tamberlane-Received: now\r\n"),
}
COUNTED = {
    "the method HEAD": lambda bid: notice_request(bid).replace(b"GET", b"HEAD"),
    "a URL of 100 KB": lambda bid: notice_request(bid).replace(b" HTTP/1.1", b"&" + b"x" * 100_000 + b" HTTP/1.1"),
}


def check() -> str:
    with local_cluster(regions=1, rtt="0") as cluster:
        cluster.create([campaign("c")])
        (bidder,) = cluster.bidders
        malformed = lambda: metric(cluster, bidder, 'notices_total{kind="win",outcome="malformed"}')

        def send(fault, saved: bool) -> None:
            (first, *behind), before = get_bids(bidder, "c", 4), malformed()
            status = Wire(port_of(bidder.bid_url)).ask(fault(first) + b"".join(map(notice_request, behind))).status
            require((status == 204) == saved, f"it got {status}")
            wanted = behind + [first] * saved
            require(on_record(cluster, "c", wanted) == len(wanted), "a win is not on record")
            require(eventually(lambda: malformed() == before + (not saved), 5), "it was counted wrongly")

        def cut_short() -> None:
            (wire := Wire(port_of(bidder.bid_url))).send(
                notice_request(*(won := get_bids(bidder, "c", 1)), "Content-Length: 9\r\n")
            )
            wire.close()
            require(on_record(cluster, "c", won) == 1, "it is not on record")

        parts = {name: partial(send, fault, name in SAVED) for name, fault in (SAVED | COUNTED).items()}
        return run_parts(parts | {"a body that never comes": cut_short})


run(check)
