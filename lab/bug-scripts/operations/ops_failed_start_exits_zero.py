"""A ledger node that fails to start must not exit 0, which says that it was stopped on purpose (O8, O10).

Its raft_port is taken when it starts again, as by the process before it. With --control its link_port is.
"""

import socket

from lib.check import eventually, require, run
from lib.fleet import CONTROL, fleet_folder


def check() -> str:
    with fleet_folder() as fleet, socket.socket() as squatter:
        fleet.lay_out(ledgers=1)
        (node,), port = fleet.ledgers, "link_port" if CONTROL else "raft_port"
        fleet.prepare(node, "init")
        fleet.start(node)
        fleet.stop(node)
        squatter.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        squatter.bind(("127.0.0.1", node.ports[port]))
        squatter.listen()

        fleet.launch(node)
        require(eventually(lambda: not node.is_running(), 60), "the node neither started nor exited")
        last_line = fleet.log(node).strip().splitlines()[-1]
        figures = f"with its {port} taken the node exited {node.process.returncode}, and last logged: {last_line}"
        require(node.process.returncode != 0, figures)
        return figures


run(check)
