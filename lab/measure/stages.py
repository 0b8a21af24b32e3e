"""The stages of a request, and the stack frames that belong to each."""

import re
from typing import NamedTuple


class Stage(NamedTuple):
    name: str
    bound: int  # Cycles for a request of the default workload, as journal/request-bounds.md derives them.
    frames: str


RECEIVE = Stage("Kernel receive", 1900, r"__\w+_sys_(recv\w*|readv?)_")
SEND = Stage("Kernel send", 15600, r"__\w+_sys_(send\w*|writev?)_|io_send")
GUARD = Stage("Deadline guard", 40, r"_sys_(io_uring|timer)|/http/[^;]*(Guard|Ring)")
POLLING = Stage("Polling, naps", 3200, r"_sys_(epoll|futex|\w*nanosleep|\w*poll)")
TLS = Stage("TLS", 1500, r"http/tls/|netty/handler/ssl|tcnative")
GUNZIP = Stage("Gunzip", 19000, r"/http/[^;]*(Gunzip|Inflat)")
GZIP = Stage("Gzip", 0, r"framing/Gzip|[dD]eflate(Compressor|r)|libdeflate_\w*_compress")
NOTICES = Stage("Notices, in Java", 100, r"^(?!.*Auctioneer).*(/notice/|Router\.notice)")
SIGNING = Stage("Signing", 300, r"escrow/token/")
RESERVING = Stage("Reserving", 300, r"tamberlane/escrow/|Reservations")
WRITING = Stage("Writing the answer", 200, r"auction/response/|JsonOutput|JsonEncoder")
SYNTAX = Stage("JSON syntax", 1800, r"auction/json/JsonValues\.open")
FIELDS = Stage("JSON fields", 1900, r"codec/json/\w+Reader|auction/privacy/\w+\.allows|Auctioneer\.read")
MATCHING = Stage("Matching", 2700, r"tamberlane/auction/(\w+\.|index/|rules/)")
FRAMING = Stage("HTTP framing", 200, r"/http/[^;]*(Parser|Head|Fram|RequestReader)")
LOOP = Stage("Loop, routing, metrics", 400, r"")
OTHER_THREADS = Stage("Other threads", 500, r"")

# A sample belongs to the first of these that has a frame anywhere in its stack.
BY_PRECEDENCE = [RECEIVE, SEND, GUARD, POLLING, GZIP, GUNZIP, NOTICES, SIGNING, RESERVING, WRITING, SYNTAX, FIELDS]
BY_PRECEDENCE += [MATCHING, FRAMING, TLS, LOOP]
IN_ORDER = [RECEIVE, SEND, GUARD, POLLING, FRAMING, LOOP, SYNTAX, FIELDS, MATCHING, RESERVING, SIGNING, WRITING]
IN_ORDER += [NOTICES, OTHER_THREADS, TLS, GUNZIP, GZIP]


def stage_of(stack: str) -> Stage:
    return next(stage for stage in BY_PRECEDENCE if re.search(stage.frames, stack))
