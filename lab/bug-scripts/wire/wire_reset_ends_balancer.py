"""D27, D28: a bidder's port that resets each new connection must not end `steer.py`.

A port forwarder does that while its bidder is down, and a stand-in plays it here. The balancer runs in a network
namespace of its own. With --control the port closes each connection in the orderly way.
"""

import socket
import struct
import subprocess
import sys
import tempfile
import threading
from pathlib import Path

from lib.check import child, command, eventually, require, run
from lib.wire_network import SHIPPED, leave_the_machines_network

CONTROL = "--control" in sys.argv
HOSTS = [f"10.2.0.{number}" for number in range(2, 10)]


def hang_up(server: socket.socket) -> None:
    while True:
        with server.accept()[0] as link:
            if not CONTROL:
                link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))


def check() -> str:
    command("ip", "link", "set", "lo", "up")
    for host in HOSTS:
        command("ip", "address", "add", f"{host}/32", "dev", "lo")
    threading.Thread(target=hang_up, args=[socket.create_server(("", 9003))], daemon=True).start()
    with tempfile.TemporaryDirectory() as folder:
        file, log = Path(folder, "steer.toml"), Path(folder, "log")
        ports = "bid_port = 9103\nhttp_port = 9003"
        file.write_text(f'bids = "10.1.0.1:8080"\nnotices = "10.1.0.1:8081"\n{ports}\nnear = {HOSTS}\n')
        with log.open("w") as out, child(sys.executable, SHIPPED / "steer.py", file, stderr=out) as steer:
            ended = eventually(lambda: steer.poll() is not None, 15)
            errors = [line.strip(" |") for line in log.read_text().splitlines() if "Error" in line]
            require(not ended, f"steer.py exited {steer.returncode}: {errors[-1:] or log.read_text()[-200:]}")
            rules = subprocess.run(["nft", "list", "table", "inet", "tamberlane"], capture_output=True)
            require(rules.returncode == 0, "steer.py loaded no rules")
            return "steer.py is still running after 15 s"


leave_the_machines_network()
run(check)
