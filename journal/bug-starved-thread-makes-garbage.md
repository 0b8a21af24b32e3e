# A starved request thread made garbage

`GarbageTest` failed once, on a machine with three times as many runnable threads as processors. Its last pass of 2,000 requests left 26,000 bytes, and none of 600 passes had left under 2,000.

The first guess was that the starved compiler had not finished, as the test's own comment suggests. But 26,000 bytes is just what a `BufferedReader` and its decoder take. A request thread that has to wait for its processor reads `/proc/stat` every 100 ms, to find an idle one, and each pass took longer than that. So a starved bidder made 260 KB of garbage a second on each thread, just when a collection hurts most. That was inferred from the size, and not from a profile.

`Processors.readIdleNanos` now parses the file in a buffer that it keeps. `ProcessorsTest.aLookAtTheProcessorsLeavesLittleGarbage` checks that. It costs 80 KiB for each request thread.
