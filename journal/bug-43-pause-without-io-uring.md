# Without io_uring, a pause made a bid late

**Found by** the project's own fault runs, and shown again by an independent tester, which was a model.

**How it showed.** With `kernel_guard: false`, 7 of 29,928 bids were late in 400 pauses of 120 ms. Docker's default seccomp profile forbids io_uring, so a container was in the same state.

**Cause.** Only the kernel can stop a send once the thread has looked at the clock, and [the guard](free-guard.md) knew one way to ask it.

**Fix.** The guard needs a timer that zeroes a word of our memory, so that is now an interface, `KernelTimer`, under one copy of the guard and its self-test.
`AioTimer` has Linux AIO poll a timerfd. The timer's interrupt writes the poll's event into a ring that is mapped in the process, and an event ends with a zero. The send's `iovec` lies over that event, with its length on the zero.
Setting the timerfd again leaves the poll waiting, so a new one is submitted only after the timer has fired.

The guard used to zero the header's count of buffers. A header does not fit in an event, so both timers now zero the length. Each send writes that anew, and so has to look at the clock after it.

`kernel_guard: false` now turns off only io_uring, as no setting should buy late bids. The gauge `kernel_guard` still says whether io_uring is in use, and `aio_guard` is the other.

**Not tried.** A POSIX timer's signal needs a handler in native code, since Java's run on another thread.

**Tests.** `DeadlineGuardTest` runs on both timers. `wire_known38_pause_without_guard` failed first, and now has 0 of 30,365 late. It was not run under Docker itself, on ARM, or on a kernel before 7.3.

**What can't be fixed.** The kernel has taken the bytes once it has read the `iovec`, and nothing recalls them. A processor that the host pauses inside that call, a client whose window is closed and a slow network all come later.
`KnownIssuesTest.aBidThatTheKernelHasTakenDoesNotLeaveLate` shows the second. Resetting such a connection at the deadline would destroy the answers around the bid too.
A sandbox with neither io_uring nor AIO has only the look at the clock, and the log says so.

**Cost.** A fence and one more reading of the clock for each bid, not timed. With AIO, a thread takes one of `fs.aio-max-nr` and a file.
