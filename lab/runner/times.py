"""How long each job took in a whole run, which the next run is planned by."""

import csv
from dataclasses import dataclass
from pathlib import Path

from .jobs import Job

RECORDED = Path("lab/runner/times.csv")
NEW_JOB_SECONDS = 120


@dataclass(frozen=True)
class Time:
    seconds: float
    cpu_seconds: float  # without the nodes of a cluster, which the job does not wait for


class Times:
    def __init__(self, by_job: dict[str, Time]) -> None:
        self.by_job = by_job

    @staticmethod
    def read(file: Path) -> "Times":
        with file.open(newline="") as lines:
            rows = list(csv.DictReader(lines))
        return Times({row["job"]: Time(float(row["seconds"]), float(row["cpu_seconds"])) for row in rows})

    def write(self, file: Path) -> None:
        rows = [(name, round(time.seconds), round(time.cpu_seconds)) for name, time in sorted(self.by_job.items())]
        with file.open("w", newline="") as lines:
            csv.writer(lines, lineterminator="\n").writerows([("job", "seconds", "cpu_seconds"), *rows])

    def of(self, job: Job) -> Time:
        return self.by_job.get(job.name, Time(NEW_JOB_SECONDS, NEW_JOB_SECONDS * job.processors / 2))
