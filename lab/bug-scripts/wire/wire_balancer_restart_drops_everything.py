"""Restarting steer.py must not cut a region off because the first of two name servers is down.

The control restarts it with both servers up.
"""

import socket
import time

from lib.check import require, run
from lib.fixtures import campaign
from lib.wire import CONTROL, bid_request, get_bids, notice_request
from lib.wire_network import BALANCER, BIDS, NOTICES, Network, inside, leave_the_machines_network, network, shell
from lib.wire_common import NameServer, steering_by_name

WATCH_S = 30


def is_answered(net: Network, port: int, request: bytes) -> bool:
    with inside(net.exchange):
        link = socket.socket()
    with link:
        link.settimeout(1.5)
        try:
            link.connect((BALANCER, port))
            link.sendall(request)
            return link.recv(12) in (b"HTTP/1.1 200", b"HTTP/1.1 204")
        except OSError:
            return False


def check() -> str:
    leave_the_machines_network()
    with network(2) as net:
        bidders = net.cluster.bidders
        net.cluster.create([campaign("c")])
        asks = {BIDS: bid_request(bidders[0], "c"), NOTICES: notice_request(get_bids(bidders[0], "c", 1)[0])}
        first, second = NameServer(net, "127.0.0.1"), NameServer(net, "127.0.0.2")
        with steering_by_name(net, [first, second], bidders):
            net.await_targets(BIDS, *bidders)
            first.silent = not CONTROL
            time.sleep(2)
            require(all(is_answered(net, *each) for each in asks.items()), "set-up: no answer before the restart")
        require(all(is_answered(net, *each) for each in asks.items()), "set-up: the last rules did not stay")
        results, until = [], time.monotonic() + WATCH_S
        with steering_by_name(net, [first, second], bidders):
            while time.monotonic() < until:
                results += [(is_answered(net, *each), time.monotonic()) for each in asks.items()]
                time.sleep(0.5)
            rules = [line.strip() for line in shell(net.balancer, "nft list ruleset").splitlines() if " dport " in line]
    failed = [when for answered, when in results if not answered]
    figure = f"{len(failed)} of {len(results)} new connections got no answer in the {WATCH_S} s after the restart"
    require(not failed, f"{figure}, with both bidders ready and the second name server up; the rules are {rules}")
    return figure


if __name__ == "__main__":
    run(check)
