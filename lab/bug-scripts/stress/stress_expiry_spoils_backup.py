"""A backup that is reading the oldest file of the win log when that expires ends as if whole, and can't be restored.

The ledger's clocks run fast, so that two hours take minutes, and the backup's reader rests for a while in the wins.
In the control `win_retention` stays at 35 days. Needs libfaketime.
"""

import http.client
import shutil
import socket
import time
from urllib.parse import urlsplit

from lib.check import TAMBERLANE, command, eventually, require, run
from lib.fixtures import campaign
from lib.money import environment, faketime, set_fleet
from lib.stress import CONTROL, bill_all, keep_only_ledgers, many_bids, one_region

SPEED, WINS = 50, 70_000


def check() -> str:
    with one_region("--ledgers", "1", "--horizon", "150m", java="-Xmx1g", window_s=60) as cluster:
        if not CONTROL:
            set_fleet(cluster, win_retention="1h")
        cluster.create([campaign("sale")])
        last, *bids = many_bids(cluster, "sale", WINS, id_bytes=250)
        print("the wins got", dict(bill_all(cluster.bidders[0], bids)), flush=True)
        cluster.kill(cluster.ledgers[0])
        snapshots = {"TAMBERLANE_JAVA_OPTS": "-Xmx1g -Dtamberlane.snapshot-every-bytes=2000000"}
        with environment(faketime(f"+0 x{SPEED}", monotonic_too=True) | snapshots):
            cluster.start(cluster.ledgers[0])
        (node,) = cluster.ledgers
        time.sleep(63 * 60 / SPEED)
        bill_all(cluster.bidders[0], [last])  # It begins the second file. The first goes when this one is an hour old.
        files = lambda: sorted(node.data_dir.glob("wins-0/*.wins"))
        require(eventually(lambda: len(files()) == 2, 20), f"set-up: the win log has {len(files())} files")
        keep_only_ledgers(cluster)
        oldest = files()[0]
        print("the oldest file has", oldest.stat().st_size, "bytes", flush=True)

        address, backup = urlsplit(node.admin_url), cluster.scratch / "backup.zip"
        connection = http.client.HTTPConnection(address.hostname, address.port, timeout=60)
        connection.connect()
        connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
        connection.request(
            "GET", "/v1/ledger/backup", headers={"Authorization": f"Bearer {cluster.settings['admin_token']}"}
        )
        answer = connection.getresponse()
        require(answer.status == 200, f"set-up: the backup got {answer.status}")
        start = answer.read(1 << 20)
        has_expired = eventually(lambda: not oldest.exists(), 80 * 60 / SPEED, 1)
        backup.write_bytes(start + answer.read())  # raises if the download broke off

        cluster.kill(node)
        shutil.rmtree(node.data_dir)
        config = "--config", cluster.dir / "fleet.yaml", "--name", node.name
        restored = command(TAMBERLANE, "ledger", "restore", backup, *config, must_succeed=False)
        figure = (
            f"the oldest file {'expired' if has_expired else 'stayed'}, the download "
            f"ended whole with {backup.stat().st_size} bytes, "
            f"and `ledger restore` exited {restored.returncode}"
        )
        require(restored.returncode == 0, f"{figure}: {restored.stderr.replace(str(backup), 'FILE')[-200:]}")
        return figure


run(check)
