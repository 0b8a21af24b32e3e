# The ledger's time can stay seconds behind after many boots

**Found by** the simulator, in seed 214175638931084 (11 s behind) and seed 137575015552478 (27 s). The second was the only failure in 25,000 fresh seeds.

**How it showed.** In the first, every node crashed a dozen times, and twice while one replica's clock was 10 s slow. The ledger's wall time was still behind after all faults had been mended.

**Cause.** Not traced. We guess that the slow clock's time is carried through the boots, and then outvotes the right clocks. Nobody has shown it on real processes.

**State.** Open. `FailedSeedsTest.theLedgersTimeCatchesUpAfterBootsBesideASlowClock` is expected to fail.
