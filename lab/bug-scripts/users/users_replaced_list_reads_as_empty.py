"""U29, A1: a read of an audience shows the size of the list whose version it names.

An audience of 50 ids is replaced by others of 50 for 15 s, while eight programs read it. In the control they read
another audience.
"""

import itertools
import time

from lib.check import Json, in_parallel, require, run
from lib.stress import CONTROL, one_region

SIZE, SECONDS = 50, 15


def check() -> str:
    with one_region("--ledgers", "1", "--profiles", java="-Xmx512m") as cluster:
        numbers = itertools.count()

        def upload(name: str) -> Json:
            ids = "\n".join(f"user-{next(numbers)}" for _ in range(SIZE)).encode()
            return cluster.api("PUT", f"/v1/audiences/{name}/members", ids, {"Content-Type": "text/plain"}).json()

        def read() -> Json:
            return cluster.api("GET", f"/v1/audiences/{'steady' if CONTROL else 'replaced'}").json()

        def repeat(program: int) -> list[Json]:
            answers, end = [], time.monotonic() + SECONDS
            while time.monotonic() < end:
                answers.append(read() if program else upload("replaced"))
            return answers

        upload("steady")
        upload("replaced")
        uploads, *by_reader = in_parallel(repeat, range(9))
        reads = list(itertools.chain(*by_reader))
        wrong = [answer for answer in reads if answer["members"] != SIZE]
        figure = f"{len(wrong)} of {len(reads)} reads beside {len(uploads)} uploads had a size that no list had"
        require(not wrong, f"{figure}, such as {wrong[:1]}")
        return figure


run(check)
