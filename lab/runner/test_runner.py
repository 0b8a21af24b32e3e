import io
import math
import os
import random
import tempfile
import unittest
from itertools import combinations
from contextlib import redirect_stdout
from pathlib import Path

from .jobs import LOGS, Job, TestClass
from .outcomes import outcome, summarize
from .schedule import AFTER_MIDNIGHT_S, Schedule
from .times import Time, Times


def play(jobs, times, processors, takes=None, midnight=math.inf):
    """Each job's start, end and processors."""
    schedule, now, runs, running = Schedule(jobs, times, list(range(processors)), midnight), 0, {}, set()
    while not schedule.is_done:
        for job, taken in schedule.starts(now):
            runs[job] = now, now + (takes or times).of(job).seconds, set(taken)
            running.add(job)
        ended = min(running, key=lambda job: (runs[job][1], job.name), default=None)
        if now < (new_day := midnight + AFTER_MIDNIGHT_S) < (runs[ended][1] if ended else math.inf):
            now = new_day
            continue
        now = runs[ended][1]
        running.remove(ended)
        schedule.end(ended)
    return runs


class ScheduleTest(unittest.TestCase):
    def test_a_timed_job_has_its_processors_to_itself_however_wrong_the_times_are(self):
        for seed in range(200):
            dice = random.Random(seed)
            machine = dice.choice([1, 2, 4, 6, 32])
            jobs = [Job(str(n), (), dice.choice([2, 4, 6, 16]), is_timed=dice.random() < 0.7) for n in range(20)]
            recorded, real = (
                Times({job.name: Time(dice.randrange(300), dice.randrange(900)) for job in jobs}) for _ in range(2)
            )
            runs = play(jobs, recorded, machine, real)
            self.assertEqual(set(runs), set(jobs))
            for job in jobs:
                self.assertTrue(not job.is_timed or len(runs[job][2]) == min(job.processors, machine))
            for one, other in combinations(jobs, 2):
                if (one.is_timed or other.is_timed) and runs[one][0] < runs[other][1] and runs[other][0] < runs[one][1]:
                    self.assertFalse(runs[one][2] & runs[other][2], seed)

    def test_no_timed_job_runs_through_midnight_and_those_that_end_before_it_go_first(self):
        seconds = {"long": 300, "short": 40, "shorter": 30}
        jobs = [Job(name, ()) for name in seconds]
        runs = play(jobs, Times({name: Time(each, 0) for name, each in seconds.items()}), 4, midnight=80)
        self.assertEqual([runs[job][0] for job in jobs], [85, 0, 385])

    def test_only_a_job_that_delays_no_longer_one_passes_it(self):
        wanted = {"first": (100, 10), "second": (100, 10), "third": (100, 10), "waits": (90, 12), "short": (50, 2)}
        jobs = {name: Job(name, (), processors) for name, (_, processors) in wanted.items()}
        times = Times({name: Time(seconds, 0) for name, (seconds, _) in wanted.items()})
        self.assertEqual(play(list(jobs.values()), times, 32)[jobs["short"]][0], 0)

        wanted = {"first": (100, 10), "second": (300, 10), "third": (300, 10), "waits": (90, 12), "short": (80, 2)}
        times = Times({name: Time(seconds, 0) for name, (seconds, _) in wanted.items()})
        schedule = Schedule(list(jobs.values()), times, list(range(32)))
        starts = schedule.starts(0)
        self.assertEqual({next(starts)[0].name for _ in range(3)}, {"first", "second", "third"})
        self.assertEqual(list(schedule.starts(30)), [])


class OutcomeTest(unittest.TestCase):
    def setUp(self):
        self.addCleanup(os.chdir, os.getcwd())
        os.chdir(self.enterContext(tempfile.TemporaryDirectory()))
        LOGS.mkdir(parents=True)
        Path("target/surefire-reports").mkdir()

    def judge(self, name, status, output, case, may_skip=None):
        job = Job(name, (), classes=(TestClass(Path(), "T", frozenset()),))
        job.log.write_text(output)
        Path("target/surefire-reports/TEST-T.xml").write_text(f'<suite><testcase name="a">{case}</testcase></suite>')
        return outcome(job, status, may_skip).verdict

    def summary(self, outcomes):
        with redirect_stdout(io.StringIO()) as printed:
            summarize(outcomes)
        return printed.getvalue().splitlines()

    def test_the_summary_says_where_a_test_failed(self):
        trace = "E\n\tat org.junit.A.b(A.java:1)\n\tat org.tamberlane.T.a(T.java:7)"
        self.judge("http", 1, "", f'<failure message="no">{trace}</failure>')
        failed = outcome(Job("http", (), classes=(TestClass(Path(), "T", frozenset()),)), 1, None)
        self.assertEqual(self.summary({"http": failed})[0], "FAILED http: a T.java:7: no")

    def test_the_summary_has_what_led_up_to_a_scripts_failure_and_stays_short(self):
        job = Job("script", ())
        job.log.write_text("".join(f"line {number}\n" for number in range(30)) + "script FAILED in 3 s: no\nThe logs")
        for count in range(1, 15):
            lines = self.summary({f"job{number}": outcome(job, 1, None) for number in range(count)})
            self.assertEqual(lines[0], "FAILED job0: exit 1: script FAILED in 3 s: no")
            self.assertEqual(lines.count("    line 29"), count if count < 10 else 0)
            self.assertLessEqual(len(lines), 20)

    def test_a_skip_needs_an_allowed_reason(self):
        skip = '<skipped message="Assumption failed: only for HTTPS"/>'
        self.assertEqual(self.judge("http", 0, "", skip, ["only for HTTPS"]), "ok")
        self.assertEqual(self.judge("http", 0, "", skip, ["needs 8 processors"]), "FAILED")

    def test_a_slow_refusal_fails_any_job(self):
        job, failure = "promise-clients", '<failure message="no"/>'
        slow = "It says so in 0.5 s: VIOLATED in 1 of 40\n  worst 612 ms\n  ! 612 ms [status=503]\n"
        self.assertEqual(self.judge(job, 1, slow, failure), "FAILED")
        self.assertEqual(self.judge(job, 1, slow + "Never a late bid: VIOLATED\n", failure), "FAILED")
        self.assertEqual(self.judge("other", 1, slow, failure), "FAILED")
