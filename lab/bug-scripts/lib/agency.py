"""What the finds of an agency's daily work share."""

import json
import os
import sys
import tempfile
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from datetime import datetime

from lib.check import Json
from lib.cluster import Cluster, local_cluster
from lib.clocks import shifted_clock

CONTROL = "--control" in sys.argv


@contextmanager
def one_region(
    *options: str, exchanges: Sequence[Json] = (), window_s: int = 300, bidders: int = 1
) -> Iterator[Cluster]:
    """Three ledger nodes, a broker and its bidders, with no injected delay."""
    os.environ["TAMBERLANE_JAVA_OPTS"] = "-Xmx600m"
    with tempfile.NamedTemporaryFile("w", suffix=".json") as file:
        json.dump(list(exchanges), file)
        file.flush()
        more = ("--exchanges", file.name) if exchanges else ()
        with local_cluster(
            regions=1, bidders=bidders, rtt="0", window_s=window_s, options=(*options, *more)
        ) as cluster:
            yield cluster


def set_clocks(now: str) -> int:
    """Gives every process that starts from here on this time, and returns the seconds that were added."""
    shift = int(datetime.fromisoformat(now).timestamp() - time.time())
    os.environ.update(shifted_clock(shift))
    return shift


def rows(cluster: Cluster, path: str) -> list[Json]:
    return [json.loads(line) for line in cluster.api("GET", path).body.splitlines() if line.strip()]
