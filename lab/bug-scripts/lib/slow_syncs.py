"""Makes a node's disk slow to sync, through a small preloaded library."""

import os
from collections.abc import Callable
from pathlib import Path

from .check import command
from .cluster import Node

SOURCE = r"""
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>
static int slowly(long call, int file) {
    char flag[512];
    snprintf(flag, sizeof flag, FOLDER "/%d", getpid());
    if (access(flag, F_OK) == 0) usleep(MICROS);
    return syscall(call, file);
}
int fsync(int file) { return slowly(SYS_fsync, file); }
int fdatasync(int file) { return slowly(SYS_fdatasync, file); }
"""


def preload_slow_syncs(folder: Path, seconds: float) -> Callable[[Node], None]:
    """Call it before the cluster starts. It returns what makes each later sync of one node take so long."""
    (folder / "slow.c").write_text(SOURCE)
    defines = f'-DFOLDER="{folder}"', f"-DMICROS={round(seconds * 1e6)}"
    command("gcc", "-shared", "-fPIC", *defines, "-o", "slow.so", "slow.c", cwd=folder)
    os.environ["LD_PRELOAD"] = f"{folder}/slow.so"
    return lambda node: (folder / str(node.process.pid)).touch()
