"""Jobs that an open bug sometimes fails. They keep their limits, and fail the run if anything else is wrong."""

import re
from collections.abc import Callable
from dataclasses import dataclass

SCRIPT_FAILURE = re.compile(r" FAILED in |VIOLATED|NOT EXERCISED|^  ! ", re.MULTILINE)
# The check prints only eight cases, so any more could be of another kind.
SLOW_REFUSAL = re.compile(r"says so in 0.5 s: VIOLATED in [1-8] of.*\n.*\n(  ! \d{3} ms .*status=503]\n)+")


def only_refused_slowly(output: str) -> bool:
    rest, symptoms = SLOW_REFUSAL.subn("\n", output)
    return symptoms == 1 and not SCRIPT_FAILURE.search(rest)


@dataclass(frozen=True)
class KnownFailure:
    reason: str
    explains: Callable[[str], bool]


KNOWN_FAILURES = {
    "promise-clients": KnownFailure("an edit without a majority was refused after over 0.5 s", only_refused_slowly),
}
