# Options: --kill
"""As stop_on_small_disk_lifts_block, but the bidder is killed. With --control its disk has room."""

import runpy
from pathlib import Path

runpy.run_path(str(Path(__file__).with_name("stop_on_small_disk_lifts_block.py")))
