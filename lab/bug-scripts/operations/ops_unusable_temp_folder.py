"""A bidder that can't unpack its native libraries names the setting, and shows no stack trace.

It runs from the jars alone, without lib/native, and its temporary folder is a file. With --control it is a folder.
"""

from lib.check import eventually, require, run
from lib.fleet import CONTROL, SMALL_JVM, fleet_folder


def check() -> str:
    with fleet_folder() as fleet:
        fleet.lay_out(ledgers=1)
        (bidder,) = fleet.bidders
        bidder.env = {"TAMBERLANE_JAVA_OPTS": f"{SMALL_JVM} -Djava.io.tmpdir={fleet.dir if CONTROL else fleet.file}"}
        bidder.env["TAMBERLANE_CLASSPATH"] = "cli/target/lib/*"
        fleet.launch(bidder)
        eventually(lambda: not bidder.is_running() or "Started bidder" in fleet.log(bidder), 60)
        log = fleet.log(bidder)
        if CONTROL:
            require("Started bidder" in log, log[-300:])
            return "it started"
        require("-Djava.io.tmpdir=FOLDER" in log and "\tat " not in log, f"it said: {log[-300:]!r}")
        return log.splitlines()[-1]


run(check)
