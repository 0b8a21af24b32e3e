"""Finds the tests of a checkout, and groups them into jobs."""

import re
import sys
from collections.abc import Iterator
from dataclasses import dataclass, replace
from pathlib import Path

USUAL_PROCESSORS = 4
PROMISE_PROCESSORS = 6
OPEN_BUG_PROCESSORS = 2
PROMISE_SCENARIOS = ("links", "spools", "crashes", "clients", "days")
SYSTEM_TESTS = Path("lab/system-tests")
LOGS = Path("target/test-logs")
# Their tests run on virtual time or none, so a busy neighbour can only make them take longer.
UNTIMED_MODULES = {"audit", "books", "broker", "campaign", "command", "delivery", "escrow", "simulator", "status"}


@dataclass(frozen=True)
class TestClass:
    module: Path
    name: str
    tags: frozenset[str]

    @property
    def is_quick(self) -> bool:
        return self.module != SYSTEM_TESTS and not self.tags & {"cluster", "slow"}

    @property
    def processors(self) -> int:
        asked = [int(tag.removeprefix("processors-")) for tag in self.tags if tag.startswith("processors-")]
        return max(asked, default=USUAL_PROCESSORS)


@dataclass(frozen=True)
class Job:
    name: str
    command: tuple[str, ...]
    processors: int = USUAL_PROCESSORS  # none for a job that mostly waits
    classes: tuple[TestClass, ...] = ()
    is_timed: bool = True

    @property
    def log(self) -> Path:
        return LOGS / f"{self.name}.log"


def test_classes() -> Iterator[TestClass]:
    for module in sorted(pom.parent for pattern in ("cli/pom.xml", "*/*/pom.xml") for pom in Path().glob(pattern)):
        root = module / "src/test/java"
        for file in sorted(root.rglob("*Test.java")):
            source = file.read_text()
            if not re.search(r"^abstract class", source, re.MULTILINE):
                name = ".".join(file.relative_to(root).with_suffix("").parts)
                yield TestClass(module, name, frozenset(re.findall(r'^@Tag\("(.+)"\)', source, re.MULTILINE)))


def maven_job(name: str, classes: list[TestClass]) -> Job:
    module = classes[0].module
    # The skipped compile phase only makes Maven use the other modules' classes.
    command = ["mvn", "-B", "-ntp", "-pl", str(module), "-am", "compile", "surefire:test"]
    command += ["-Dmaven.main.skip", "-Dmaven.resources.skip", "-Dsurefire.failIfNoSpecifiedTests=false"]
    command += [f"-DtempDir=surefire-{name}", "-Dtest=" + ",".join(each.name for each in classes)]
    processors = max(each.processors for each in classes)
    return Job(name, tuple(command), processors, tuple(classes), module.name not in UNTIMED_MODULES)


def script_jobs(listing: str, processors: int) -> list[Job]:
    lines = Path("lab/bug-scripts", listing).read_text().splitlines()
    names = [line.split()[0] for line in lines if line.strip() and not line.startswith("#")]
    return [script_job(name, processors) for name in names]


def script_job(name: str, processors: int) -> Job:
    return Job(name, ("lab/bug-scripts/run", name), processors)


def open_bug_jobs() -> Iterator[Job]:
    for file in sorted(Path("lab/bug-scripts").glob("*/*.py")):
        header = dict(re.findall(r"^# (Expected to fail|Processors): (.+)$", file.read_text(), re.MULTILINE))
        if "Expected to fail" in header:
            yield script_job(file.stem, int(header.get("Processors", OPEN_BUG_PROCESSORS)))


def plan(quick: bool, everything: bool) -> list[Job]:
    classes = list(test_classes())
    jobs = [
        maven_job(module.name, [each for each in classes if each.is_quick and each.module == module])
        for module in sorted({each.module for each in classes if each.is_quick})
    ]
    jobs.append(Job("runner", (sys.executable, "-B", "-m", "unittest", "lab.runner.test_runner"), 1, is_timed=False))
    jobs.append(Job("fleet", (sys.executable, "-B", "-m", "unittest", "discover", "lab/fleet"), 1, is_timed=False))
    if quick:  # these time little, so all of them can share
        return [replace(job, is_timed=False) for job in jobs]
    jobs += [maven_job(each.name.removeprefix("org.tamberlane."), [each]) for each in classes if not each.is_quick]
    if everything:
        promise = ("lab/promise-check/run", "42", "2")
        jobs += [Job(f"promise-{name}", (*promise, name), PROMISE_PROCESSORS) for name in PROMISE_SCENARIOS]
        jobs += script_jobs("expected.txt", USUAL_PROCESSORS) + script_jobs("expected-idle.txt", 0) + [*open_bug_jobs()]
    return jobs
