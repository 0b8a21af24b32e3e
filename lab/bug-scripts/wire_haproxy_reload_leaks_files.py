#!/usr/bin/env python3
"""Reloads of HAProxy must not leave files open.

HAProxy runs with a master process, as under systemd, and four threads. It is reloaded ten times.
With --control it is not reloaded. No cluster is needed.
"""

import os
import re
import signal
import tempfile
import time
from pathlib import Path

from lib.check import child, eventually, require, run
from wire_tools import CONTROL, free_port, is_listening

RELOADS = 0 if CONTROL else 10


def check() -> str:
    port, nobody = free_port(), free_port()
    text = Path("deploy/load-balancer/haproxy.cfg").read_text()
    text = re.sub(r"\S+\.example\.com:9103", f"127.0.0.1:{nobody}", text).replace("port 9003", f"port {nobody}")
    text = text.replace("bind :8080", f"bind 127.0.0.1:{port}").replace("\nglobal\n", "\nglobal\n    nbthread 4\n")
    with tempfile.TemporaryDirectory() as folder, Path(folder, "log").open("w") as log:
        file = Path(folder, "haproxy.cfg")
        file.write_text(text)
        with child("/usr/sbin/haproxy", "-W", "-db", "-f", file, stdout=log, stderr=log) as master:
            require(eventually(lambda: is_listening(port), 20), "HAProxy did not start")
            time.sleep(1)
            before = len(os.listdir(f"/proc/{master.pid}/fd"))
            for _ in range(RELOADS):
                master.send_signal(signal.SIGUSR2)
                time.sleep(0.7)
            time.sleep(1)
            after = len(os.listdir(f"/proc/{master.pid}/fd"))
    figure = f"the master had {before} open files, and {after} after {RELOADS} reloads"
    require(after <= before + 2, figure)
    return figure


run(check)
