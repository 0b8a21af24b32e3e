"""A node must not keep wins in a folder whose entries any user can rename (S12, K85).

A bidder runs as `nobody`, and its data folder is root's, with mode 777 and no sticky bit. It spools ten wins and is
killed. A third user renames the spool's folder. With --control the data folder has the sticky bit. It needs root.
"""

import os
import subprocess
from collections import Counter

from lib.check import command, eventually, in_parallel, require, run
from lib.fixtures import campaign
from lib.fleet import CONTROL, SMALL_JVM, THIS_RELEASE, fleet_folder

WINS = 10


def as_user(name: str) -> list[str]:
    return ["setpriv", "--reuid", name, "--regid", "nogroup" if name == "nobody" else name, "--clear-groups"]


def check() -> str:
    require(os.geteuid() == 0, "set-up: this check needs root")
    with fleet_folder() as fleet:
        fleet.lay_out(ledgers=1)
        (bidder,), folder = fleet.bidders, fleet.data(fleet.bidders[0])
        fleet.prepare(fleet.ledgers[0], "init")
        fleet.start(*fleet.ledgers, *fleet.brokers)
        command("chown", "-R", "nobody", fleet.dir / "secrets")
        folder.mkdir()
        for each, mode in (fleet.dir, 0o755), (folder.parent, 0o755), (folder, 0o1777 if CONTROL else 0o777):
            each.chmod(mode)

        def starts() -> bool:
            argv = [THIS_RELEASE / "bin/tamberlane", "bidder", "--config", fleet.file, "--name", bidder.name]
            argv += ["--http-port", str(bidder.ports["http_port"]), "--bid-port", str(bidder.ports["bid_port"])]
            with (fleet.dir / f"{bidder.name}.log").open("ab") as log:
                env = os.environ | {"TAMBERLANE_JAVA_OPTS": SMALL_JVM}
                bidder.process = subprocess.Popen([*as_user("nobody"), *argv], stdout=log, stderr=log, env=env)
            eventually(lambda: not bidder.is_running() or fleet.is_ready(bidder), 90)
            return bidder.is_running()

        if not starts():
            require(not CONTROL and "data_dir" in fleet.log(bidder), f"set-up: {fleet.log(bidder)[-300:]}")
            return "the bidder refused the folder"
        fleet.create(campaign("shoes"))
        bids = fleet.bids("shoes", WINS)
        fleet.kill(*fleet.brokers)
        answers = Counter(in_parallel(lambda bid: fleet.notify(bid.notice()), bids))
        require(answers == {503: WINS}, f"set-up: the wins got {dict(answers)}")
        fleet.kill(bidder)
        moved = command(*as_user("daemon"), "mv", folder / "notices-0", folder / "other", must_succeed=False)
        fleet.start(*fleet.brokers)
        require(starts(), f"the bidder did not start again: {fleet.log(bidder)[-300:]}")
        eventually(lambda: len(fleet.wins()) == WINS, 15, 0.5)
        figure = (
            f"the bidder took the folder, another user could {'not ' * bool(moved.returncode)}rename its spool, "
            f"and {len(fleet.wins())} of {WINS} wins are on record"
        )
        require(len(fleet.wins()) == WINS, figure)
        return figure


run(check)
