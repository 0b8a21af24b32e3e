# Options: --calls write
"""Each kind of file operation fails in turn at all three ledger nodes, as do allocations. Nothing may be lost.

The nodes start, vote, take wins and edits, write snapshots and send backups. Whenever one exits, all are killed and
started again, as a supervisor would, until a whole round meets no new fault. Then one refills an empty disk in the same
way. Only writes fail unless the options say otherwise: all operations take half an hour.
"""

import itertools
import time
from contextlib import suppress

from lib.check import eventually, in_parallel, require, run
from lib.failing_calls import FailingCalls
from lib.fixtures import campaign
from lib.fleet import CONTROL, SMALL_JVM, fleet_folder

JAVA = f"{SMALL_JVM} -Dtamberlane.snapshot-every-bytes=60000"
SHORT_MEMORY = "-Xmx12m", "-Xmx24m", "-XX:MaxDirectMemorySize=1m", "-XX:MaxDirectMemorySize=13m"
PATIENCE_S = 90


class NodeExited(Exception):
    pass


class Trial:
    def __init__(self, fleet) -> None:
        self.fleet, self.failing = fleet, FailingCalls(fleet)
        self.faults = self.failing.so_far
        self.names, self.campaigns, self.wins, self.lives = itertools.count(), set(), set(), 0
        self.bids = fleet.bids("sale", 1000, seconds=90)
        for _ in range(50):
            self.wait("win", self.win)

    def arm(self, node) -> None:
        node.env = {"TAMBERLANE_JAVA_OPTS": JAVA} | self.failing.environment(node)

    def wait(self, what: str, condition) -> None:
        deadline = time.monotonic() + PATIENCE_S
        while not condition():
            if not all(node.is_running() for node in self.fleet.ledgers):
                raise NodeExited
            if time.monotonic() > deadline:
                said = [self.fleet.client.call("GET", node.url + "/readyz/whole").text for node in self.fleet.ledgers]
                require(False, f"no {what} in {PATIENCE_S} s after the faults {self.faults()[-3:]}: {said}")
            time.sleep(0.05)

    def are_whole(self) -> bool:
        fleet = self.fleet
        return all(fleet.is_ready(n) and not fleet.metric(n, "tamberlane_ledger_lacking_bytes") for n in fleet.ledgers)

    def edit(self) -> bool:
        name = f"c{next(self.names)}"
        is_made = (
            self.fleet.admin("PUT", f"/v1/campaigns/{name}", campaign(name), at=self.fleet.ledgers[0]).status == 201
        )
        self.campaigns |= {name} if is_made else set()
        return is_made

    def win(self) -> bool:
        is_taken = self.fleet.notify(self.bids[-1].notice(None)) == 204
        self.wins |= {self.bids.pop().id} if is_taken else set()
        return is_taken

    def snapshots(self, node) -> set[str]:
        with suppress(OSError):
            return {file.name for file in self.fleet.data(node).glob("log/*/sm/*.md5")}
        return set()

    def work(self) -> None:
        self.wait("whole ledger", self.are_whole)
        earlier = {node.name: self.snapshots(node) for node in self.fleet.ledgers}
        self.wait("edit", self.edit)
        self.wait("win", self.win)
        for node in self.fleet.ledgers:
            self.wait("snapshots", lambda: len(self.snapshots(node) - earlier[node.name]) >= 2)
            self.wait("backup", lambda: self.fleet.admin("GET", "/v1/ledger/backup", at=node).status == 200)

    def until_no_new_fault(self, nodes: list) -> None:
        while True:
            self.fleet.kill(*nodes)
            before, self.lives = self.faults(), self.lives + 1
            for node in nodes:
                self.fleet.launch(node)
            try:
                self.work()
                if self.faults() == before:
                    return
            except NodeExited:
                # The others get as far as the same fault.
                eventually(lambda: not any(node.is_running() for node in nodes), 0.5, 0.05)
                gone = [node for node in self.fleet.ledgers if not node.is_running()]
                require(self.faults() != before, f"a node exits with no fault: {self.fleet.log(gone[0])[-400:]}")
            print(f"{self.lives}: {sorted(set(self.faults()) - set(before))}", flush=True)

    def start_short_of_memory(self) -> None:
        nodes = self.fleet.ledgers
        for limit in () if CONTROL else SHORT_MEMORY:
            self.fleet.kill(*nodes)
            for node in nodes:
                node.env = {"TAMBERLANE_JAVA_OPTS": f"{JAVA} {limit}"}
                self.fleet.launch(node)
            eventually(lambda: not any(node.is_running() for node in nodes) or self.are_whole(), 10, 0.1)


def check() -> str:
    with fleet_folder() as fleet:
        fleet.found(ledgers=3, horizon="2h", win_window="1h")
        fleet.create(campaign("sale"))
        trial, refilled = Trial(fleet), fleet.ledgers[-1]
        trial.start_short_of_memory()
        for node in fleet.ledgers:
            trial.arm(node)
        trial.until_no_new_fault(fleet.ledgers)

        fleet.kill(*fleet.ledgers)
        for node in fleet.ledgers:
            node.env = {"TAMBERLANE_JAVA_OPTS": JAVA}
        fleet.start(*fleet.ledgers)
        fleet.kill(refilled)
        set_aside = [str(file) for file in fleet.dir.glob("data/*/damaged/*")]
        fleet.wipe(refilled)
        trial.arm(refilled)
        trial.until_no_new_fault([refilled])

        fleet.kill(refilled)
        refilled.env = {}
        fleet.start(refilled)

        def lost_at(node) -> int:
            wins = {row["bid_id"] for row in fleet.wins(at=node)}
            gone = [
                name for name in trial.campaigns if fleet.admin("GET", f"/v1/campaigns/{name}", at=node).status != 200
            ]
            return len(trial.wins - wins) + len(gone)

        lost = in_parallel(lost_at, fleet.ledgers)
        set_aside += [str(file) for file in fleet.dir.glob("data/*/damaged/*")]
        seen = f"{len(set(trial.faults()))} kinds of call failed in {trial.lives} starts"
        require(CONTROL or trial.faults(), f"set-up: only {seen}")
        require(not any(lost) and not set_aside, f"{seen}; the nodes lost {lost}, and set aside {set_aside}")
        return f"{seen}, and each node has all {len(trial.wins)} wins and {len(trial.campaigns)} edits"


run(check)
