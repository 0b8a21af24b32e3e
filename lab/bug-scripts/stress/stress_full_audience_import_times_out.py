"""`audiences import` gives up on a list of the documented 20 million ids, at a healthy ledger that then stores it.

Three regions are 150 ms apart. The control's list has 2 million ids.
"""

import os
import time

from lib.check import eventually, require, run
from lib.cluster import local_cluster
from lib.stress import CONTROL, keep_only_ledgers

IDS = 2_000_000 if CONTROL else 20_000_000


def check() -> str:
    os.environ["TAMBERLANE_JAVA_OPTS"] = "-Xmx2g"
    with local_cluster(regions=3, rtt="150", options=["--profiles"]) as cluster:
        keep_only_ledgers(cluster)
        file, million = cluster.scratch / "ids.txt", "".join(f"user-@-{n}\n" for n in range(1_000_000))
        with file.open("w") as out:
            out.writelines(million.replace("@", str(part)) for part in range(IDS // 1_000_000))
        began = time.monotonic()
        done = cluster.cli("audiences", "import", "buyers", file, seconds=600, must_succeed=False)
        figure = f"the import of {IDS} ids exited {done.returncode} after {time.monotonic() - began:.0f} s"
        print(done.stdout, done.stderr)
        is_stored = eventually(lambda: cluster.admin("GET", "/v1/audiences/buyers").status == 200, 120, 1)
        figure += f", and the list was {'stored' if is_stored else 'missing'} after {time.monotonic() - began:.0f} s"
        require(done.returncode == 0 and is_stored, f"{figure}: {done.stderr[:130]}")
        return figure


run(check)
