"""No acknowledged win or edit is lost when ledger nodes lose power under load, all at once or a majority.

A node that loses power is killed, and its data folder is put back to what it had synced (see ledger_power.c), in
one of three ways: only synced names and bytes; every name, with synced bytes; every name, with a random half of the
unsynced pages. Some cuts follow a kill -9 and restart, reset Raft connections, or come while a node takes a
snapshot. With --control the nodes are only killed. SEED, ROUNDS,
SYNC_MILLIS and BEFORE vary it.
"""

import itertools
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from lib.ledger_network import Network
from lib.ledger_rig import CONTROL, Rig, rig
from lib.check import LIB, command, eventually, require, run
from lib.cluster import Node
from lib.exchange import Exchange
from lib.fixtures import campaign

ROUNDS = int(os.environ.get("ROUNDS", 9))
SEED = int(os.environ.get("SEED", 1))
PAGE = 4096
SYNC_TREE = """import os, sys
for folder, _, files in os.walk(sys.argv[1]):
    for path in [folder] + [os.path.join(folder, file) for file in files]:
        os.fsync(fd := os.open(path, os.O_RDONLY)), os.close(fd)"""
dice = random.Random(SEED)


def record_of(path: Path) -> Path:
    inode, birth = subprocess.check_output(["stat", "-c", "%i %.9W", path], text=True).split()
    seconds, nanos = birth.split(".")
    return Path(os.environ["DURABLE"]) / f"{inode}-{seconds}.{int(nanos)}"


def synced(record: Path) -> bytes:
    return record.read_bytes() if record.exists() else b""


def rebuild(record: Path, folder: Path) -> None:
    folder.mkdir(mode=0o700)
    for kind, name_id, name in (line.split(" ", 2) for line in synced(record).decode().splitlines()):
        if kind == "d":
            rebuild(record.with_name(name_id), folder / name)
        else:
            (folder / name).write_bytes(synced(record.with_name(name_id)))


def lose_power(folder: Path, way: str) -> None:
    if way == "strict":
        record = record_of(folder)
        shutil.rmtree(folder)
        rebuild(record, folder)
    else:
        for file in [path for path in folder.rglob("*") if path.is_file()]:
            old, new = synced(record_of(file)), file.read_bytes()
            if way == "torn" and old != new:
                old = old.ljust(len(new), b"\0")
                old = b"".join(dice.choice([old, new])[at : at + PAGE] for at in range(0, len(new), PAGE))
            file.write_bytes(old)
    subprocess.run([sys.executable, "-c", SYNC_TREE, folder], check=True, env=os.environ | {"SYNC_MILLIS": "0"})


def kill_at_once(cluster: Rig, nodes: list[Node]) -> None:
    for node in nodes:
        require(node.process.is_running(), f"{node.name} had exited: {cluster.log(node)[-1500:]}")
    for node in nodes:
        node.signal(signal.SIGKILL)
    require(eventually(lambda: not any(node.process.is_running() for node in nodes), 30), "a node outlived kill -9")


def edit_until(cluster: Rig, stop: threading.Event, confirmed: list[str]) -> None:
    for number in itertools.takewhile(lambda _: not stop.wait(0.05), itertools.count()):
        name = f"edit-{number}"
        if cluster.call(
            random.choice(cluster.cluster.ledgers), "PUT", f"/v1/campaigns/{name}", campaign(name)
        ).status in (200, 201):
            confirmed.append(name)


def cut_power(cluster: Rig, network: Network, number: int) -> str:
    data = cluster.cluster.dir / "data"
    raft_ports = set(map(int, re.findall(r"raft_port: (\d+)", (cluster.cluster.dir / "fleet.yaml").read_text())))
    way = ("strict", "names", "torn")[number % 3]
    before = os.environ.get("BEFORE") or dice.choice(
        ["nothing", "resets", "kill -9", "kill -9 of all", "a cut-off leader", "an empty disk"]
    )
    leader = cluster.leader(seconds=120)
    time.sleep(dice.uniform(3, 6))
    if before == "resets":
        for _ in range(5):
            network.reset(lambda route: route["from"] == leader.name and route["target_port"] in raft_ports)
            time.sleep(dice.uniform(0.1, 0.4))
    elif before.startswith("kill -9"):
        restarted = cluster.cluster.ledgers if before.endswith("all") else dice.sample(cluster.others(leader), 1)
        kill_at_once(cluster, restarted)
        restarted = [cluster.launch(node) for node in restarted]
        eventually(lambda: any(map(cluster.is_ready, restarted)), 90)
    elif before == "a cut-off leader":
        network.cut([leader], cluster.others(leader))
        time.sleep(2.5)
        network.heal()
        time.sleep(dice.uniform(0, 1.5))
    elif before == "an empty disk":
        emptied = dice.choice(cluster.others(leader))
        kill_at_once(cluster, [emptied])
        shutil.rmtree(data / emptied.name)
        emptied = cluster.launch(emptied)
        eventually(lambda: any((data / emptied.name).glob("log/*/sm/snapshot*")), 60, 0.005)
        time.sleep(dice.choice([0, 0.05, 0.3, 1]))
    victims = dice.sample(cluster.cluster.ledgers, dice.choice([3, 5, 5]))
    kill_at_once(cluster, victims)
    for node in victims:
        if not CONTROL:
            lose_power(data / node.name, way)
    for node in victims:
        cluster.launch(node)
    return f"{len(victims)} nodes, {way}, after {before}"


def check() -> str:
    with tempfile.TemporaryDirectory(prefix="tamberlane-durable-", dir="/dev/shm") as records:
        library = Path(tempfile.mkdtemp(prefix="tamberlane-power-")) / "power.so"
        command("gcc", "-O2", "-shared", "-fPIC", "-o", library, LIB / "ledger_power.c")
        os.environ.update(LD_PRELOAD=str(library), DURABLE=records, SYNC_MILLIS=os.environ.get("SYNC_MILLIS", "20"))
        with rig("-Dtamberlane.snapshot-every-bytes=400000") as cluster:
            network = Network(cluster.cluster)
            time.sleep(3)
            cluster.leader()
            cluster.cluster.create([campaign("busy")])
            exchange = Exchange(cluster.cluster)
            exchange.warm_up("busy")
            stop, confirmed = threading.Event(), []
            editors = threading.Thread(target=edit_until, args=(cluster, stop, confirmed), daemon=True)
            editors.start()
            try:
                with exchange.traffic(["busy"], 30, exchange.bill, threads=4):
                    for number in range(ROUNDS):
                        what = cut_power(cluster, network, number)
                        wins, edits = {bid.id for bid in exchange.wins()}, list(confirmed)
                        began = time.monotonic()
                        print(f"{what}: {len(wins)} wins and {len(edits)} edits were acknowledged", flush=True)
                        cluster.leader(seconds=120)
                        for node in cluster.cluster.ledgers:
                            kept = eventually(lambda: cluster.win_ids(node), 30)
                            require(kept is not None, f"{what}: {node.name} did not deliver its win log")
                            require(wins <= set(kept), f"{what}: {node.name} lacks {len(wins - set(kept))} wins")
                            require(len(kept) == len(set(kept)), f"{what}: {node.name} has a win twice")
                            listed = cluster.call(node, "GET", "/v1/campaigns?format=csv")
                            require(listed.status == 200, f"{what}: {listed}")
                            lost = set(edits) - set(re.findall(r"edit-\d+", listed.text))
                            require(not lost, f"{what}: {node.name} lacks {len(lost)} edits")
                        damaged = [path.parent.name for path in (cluster.cluster.dir / "data").glob("*/damaged")]
                        print(
                            f"  whole after {time.monotonic() - began:.0f} s; set aside so far: {damaged}", flush=True
                        )
            finally:
                stop.set()
            exchange.audit("busy")
            return f"{ROUNDS} power cuts lost none of {len(exchange.wins())} wins and {len(confirmed)} edits"


if __name__ == "__main__":
    run(check)
