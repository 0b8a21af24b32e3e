"""Reads what a job left behind, and reports it."""

import re
from collections import Counter
from dataclasses import dataclass, field
from xml.etree import ElementTree

from .jobs import Job

SHOWN_LINES = 60
EXPLAINED_JOBS = 10
SUMMARY_LINES = 18  # besides those for the other jobs and the totals
SCRIPT_FAILURE = re.compile(r" FAILED in |VIOLATED|NOT EXERCISED|^  ! ", re.MULTILINE)
OWN_FRAME = re.compile(r"\sat org\.tamberlane\.\S+\((\w+\.java:\d+)\)")


@dataclass
class Outcome:
    passed: int = 0
    skips: list[str] = field(default_factory=list)  # their reasons
    failures: list[str] = field(default_factory=list)
    lead_up: list[str] = field(default_factory=list)  # what a script printed before it failed

    @property
    def verdict(self) -> str:
        return "FAILED" if self.failures else "ok"


def read_reports(job: Job) -> Outcome:
    """A class with no report counts as failed, so none can be left out unnoticed."""
    result = Outcome()
    for each in job.classes:
        reports = list((each.module / "target/surefire-reports").glob(f"TEST-{each.name}*.xml"))
        if not reports:
            result.failures.append(f"{each.name} left no report")
        for case in (case for report in reports for case in ElementTree.parse(report).iter("testcase")):
            marks = {child.tag: child for child in case}
            if (failure := marks.get("failure", marks.get("error"))) is not None:
                where = " ".join([case.get("name", ""), *OWN_FRAME.findall(failure.text or "")[:4]])
                result.failures.append(f"{where}: {failure.get('message') or failure.get('type')}")
            elif (skip := marks.get("skipped")) is not None:
                why = (skip.get("message") or skip.text or "").strip().partition("\n")[0]
                result.skips.append(f"{case.get('name')}: {why}")
            else:
                result.passed += 1
    return result


def outcome(job: Job, status: int, may_skip: list[str] | None) -> Outcome:
    """If may_skip is given, a test that skips itself for a reason that it lacks has failed."""
    result, output = read_reports(job), job.log.read_text(errors="replace")
    if status != 0 and not result.failures:
        lines = output.strip().splitlines() or ["it printed nothing"]
        why = [line for line in lines if SCRIPT_FAILURE.search(line)] or lines[-3:]
        result.failures.append(f"exit {status}: {' '.join(why)}")
        result.lead_up = lines[: lines.index(why[0])]
    elif not job.classes:
        result.passed += 1
    if may_skip is not None:
        needless = [skip for skip in result.skips if not any(reason in skip for reason in may_skip)]
        result.failures += [f"skipped without need: {skip}" for skip in needless]
        result.skips = [skip for skip in result.skips if skip not in needless]
    return result


def show_failure(job: Job) -> None:
    lines = job.log.read_text(errors="replace").splitlines()
    first = next((number for number, line in enumerate(lines) if "<<< " in line), max(0, len(lines) - SHOWN_LINES))
    print(*(f"    {line[:400]}" for line in lines[first:][:SHOWN_LINES]), f"    The rest is in {job.log}.", sep="\n")


def brief(text: str, most: int) -> str:
    return " ".join(text.split())[:most]


def summarize(outcomes: dict[str, Outcome]) -> None:
    """In at most 20 lines, as some CI services keep only the end of the output."""
    failed = [(name, each) for name, each in outcomes.items() if each.failures]
    explained, others = failed[:EXPLAINED_JOBS], failed[EXPLAINED_JOBS:]
    for name, each in explained:
        first, *further = each.failures
        spare = SUMMARY_LINES // len(explained) - 1
        print(f"FAILED {name}: {brief(first, 800)}")
        for line in further[:spare] or each.lead_up[::-1][:spare][::-1]:
            print(f"    {brief(line, 300)}")
    if others:
        print("FAILED too:", "; ".join(f"{name} ({brief(each.failures[0], 80)})" for name, each in others))
    total = Counter[str]()
    for each in outcomes.values():
        total.update(passed=each.passed, failed=len(each.failures), skipped=len(each.skips))
    print(f"{total['passed']} passed, {total['failed']} failed, {total['skipped']} skipped")
