"""Decides which job starts when, and on which processors. See journal/scheduling-tests.md."""

import math
from collections.abc import Iterator
from dataclasses import dataclass

from .jobs import SYSTEM_TESTS, USUAL_PROCESSORS, Job
from .times import Times

AFTER_MIDNIGHT_S = 5
SYSTEM_TESTS_PAUSE_S = 360  # before midnight, in which TestCluster starts no cluster


@dataclass(frozen=True)
class Reservation:
    processors: tuple[int, ...]
    expected_end: float


class Schedule:
    """A timed job gets processors of its own. The others share one set, which is freed when they have all ended."""

    def __init__(self, jobs: list[Job], times: Times, processors: list[int], midnight: float = math.inf) -> None:
        """Midnight, like every time here, is in seconds from the run's start."""
        self.times, self.machine, self.midnight = times, tuple(processors), midnight
        longest_first = sorted(jobs, key=lambda job: -times.of(job).seconds)
        self.untimed = [job for job in longest_first if not job.is_timed]
        # Half of the machine is free only at the start, unless other jobs are held back for it.
        self.timed = sorted((job for job in longest_first if job.is_timed), key=lambda job: not self.is_wide(job))
        self.reservations: dict[Job, Reservation] = {}
        self.sharing: set[Job] = set()
        self.shared = self.size_shared_set()

    def size_shared_set(self) -> Reservation:
        """Large enough that the untimed jobs end no later than the timed ones."""
        untimed_work = sum(self.times.of(job).cpu_seconds for job in self.untimed)
        timed_work = sum(self.times.of(job).seconds * self.wanted(job) for job in self.timed)
        if not self.untimed:
            return Reservation((), 0)
        share = len(self.machine) * untimed_work / (untimed_work + timed_work) if untimed_work else 1
        processors = self.machine[: math.ceil(share / USUAL_PROCESSORS) * USUAL_PROCESSORS]
        return Reservation(processors, untimed_work / len(processors))

    def wanted(self, job: Job) -> int:
        return min(job.processors, len(self.machine))

    def is_wide(self, job: Job) -> bool:
        return job.processors * 2 >= len(self.machine)

    @property
    def is_done(self) -> bool:
        return not (self.untimed or self.timed or self.sharing or self.reservations)

    def starts(self, now: float) -> Iterator[tuple[Job, tuple[int, ...]]]:
        """The jobs to start now, with their processors."""
        while self.untimed and sum(map(self.load, self.sharing)) < len(self.shared.processors):
            self.sharing.add(job := self.untimed.pop(0))
            yield job, self.shared.processors
        while (timed := self.next_timed(now)) is not None:
            self.timed.remove(timed)
            taken = self.free()[: self.wanted(timed)]
            self.reservations[timed] = Reservation(taken, now + self.times.of(timed).seconds)
            yield timed, taken or self.machine

    def end(self, job: Job) -> None:
        self.sharing.discard(job)
        self.reservations.pop(job, None)

    def load(self, job: Job) -> float:
        time = self.times.of(job)
        return max(1, time.cpu_seconds / max(1, time.seconds))

    def in_force(self) -> list[Reservation]:
        return [*self.reservations.values(), *([self.shared] if self.untimed or self.sharing else [])]

    def free(self) -> tuple[int, ...]:
        taken = {processor for each in self.in_force() for processor in each.processors}
        return tuple(processor for processor in self.machine if processor not in taken)

    def meets_midnight(self, job: Job, now: float) -> bool:
        """It would see budgets renewed and today's spend emptied, or wait for that on idle processors."""
        seconds = self.times.of(job).seconds
        pauses = any(each.module == SYSTEM_TESTS for each in job.classes)
        margin = SYSTEM_TESTS_PAUSE_S if pauses else 10 + seconds / 4
        return self.midnight - seconds - margin < now < self.midnight + AFTER_MIDNIGHT_S

    def next_timed(self, now: float) -> Job | None:
        """The first that waits. If it does not fit yet, a later one may pass that would not delay it."""
        free, waiting = len(self.free()), [job for job in self.timed if not self.meets_midnight(job, now)]
        if not waiting or self.wanted(waiting[0]) <= free:
            return next(iter(waiting), None)
        first_starts, spare = now, free - self.wanted(waiting[0])
        for each in sorted(self.in_force(), key=lambda each: each.expected_end):
            if spare < 0:
                first_starts, spare = each.expected_end, spare + len(each.processors)
        for job in waiting:
            is_harmless = self.wanted(job) <= spare or now + self.times.of(job).seconds <= first_starts
            if self.wanted(job) <= free and is_harmless:
                return job
        return None
