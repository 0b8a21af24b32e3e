# Expected to fail: still runs
"""A node that is process 1, as in a container, must stop at a SIGTERM that comes as its JVM starts.

It needs `unshare`. With --control the signal comes once the node serves.
"""

import os
import signal
import subprocess
from pathlib import Path

from lib.check import eventually, require, run
from lib.fleet import CONTROL, fleet_folder

PATIENCE_S = 20


def children(pid: int) -> list[int]:
    return [int(each) for each in Path(f"/proc/{pid}/task/{pid}/children").read_text().split()]


def is_java(pid: int) -> bool:
    return Path(f"/proc/{pid}/comm").read_text() == "java\n"


def check() -> str:
    with fleet_folder() as fleet:
        fleet.lay_out(ledgers=1)
        broker = fleet.brokers[0]
        argv = [broker.release / "bin/tamberlane", "broker", "--config", fleet.file, "--name", broker.name]
        unshare = ["unshare", "--map-root-user", "--pid", "--fork", "--kill-child", "--mount-proc"]
        with subprocess.Popen([*unshare, *argv], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as parent:
            try:
                require(eventually(lambda: children(parent.pid), 10, 0.001), "set-up: no process started")
                (first,) = children(parent.pid)
                require(eventually(lambda: is_java(first), 30, 0.001), "set-up: the JVM is not process 1")
                if CONTROL:
                    serves = lambda: fleet.client.call("GET", broker.url + "/healthz").status == 200
                    require(eventually(serves, 60), "set-up: the broker does not serve")
                os.kill(first, signal.SIGTERM)
                has_ended = eventually(lambda: parent.poll() is not None, PATIENCE_S)
                require(has_ended, f"the broker still runs {PATIENCE_S} s after its SIGTERM")
                return "the broker stopped"
            finally:
                parent.kill()


run(check)
