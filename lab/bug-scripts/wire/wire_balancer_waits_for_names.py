"""A draining bidder must leave steer.py's rules at once, also while other bidders' names can't be looked up.

Forty far bidders are down and the name servers are silent, as when the link to another region fails. The control
has the same dead bidders, and name servers that answer.
"""

import signal
import time

from lib.check import eventually, require, run
from lib.fixtures import campaign
from lib.wire import CONTROL, bid_request, get_bids, port_of
from lib.wire_network import BIDS, Network, leave_the_machines_network, network
from lib.wire_common import NameServer, steering_by_name

MOST_S = 1.5  # about 0.2 s are promised


def is_answered(net: Network, request: bytes) -> bool:
    try:
        wire = net.dial(BIDS)
    except OSError:
        return False
    status = wire.ask(request).status
    wire.close()
    return status in (200, 204)


def check() -> str:
    leave_the_machines_network()
    with network(2) as net:
        staying, leaving = net.cluster.bidders
        net.cluster.create([campaign("c")])
        get_bids(staying, "c", 1)
        servers = [NameServer(net, "127.0.0.1"), NameServer(net, "127.0.0.2")]
        with steering_by_name(net, servers, [staying, leaving], dead_far=40):
            net.await_targets(BIDS, staying, leaving)
            for server in servers:
                server.silent = not CONTROL
            time.sleep(4)
            leaving.signal(signal.SIGTERM)
            began, answers = time.monotonic(), []

            def has_left() -> bool:
                answers.append(is_answered(net, bid_request(staying, "c")))
                return port_of(leaving.bid_url) not in net.targets(BIDS)

            eventually(has_left, 60, 0.1)
            took_s = time.monotonic() - began
    figure = f"a bidder left the rules {took_s:.1f} s after its SIGTERM"
    figure += f", and {answers.count(False)} of {len(answers)} new connections meanwhile got no answer"
    require(took_s <= MOST_S, figure)
    return figure


if __name__ == "__main__":
    run(check)
