"""What the members say about themselves."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

from emptiness import says_it_is_empty
from member import EMPTY_HEADER, UNCOPIED, highest_term

ANSWER_TIMEOUT_S = 8
# The watch writes every two seconds.
MAX_PULSE_AGE_S = 20

# The receiver is looked for before the log's end is read, so that without one the end is final.
REPORT = f"""
SELECT json_build_object(
    'run', current_setting('cofit.run'),
    'started', pg_postmaster_start_time(),
    'system', (pg_control_system()).system_identifier,
    'is_primary', is_primary,
    'receiver', (SELECT min(pid) FROM pg_stat_activity WHERE backend_type = 'walreceiver'),
    'is_streaming', EXISTS (SELECT FROM pg_stat_wal_receiver WHERE status = 'streaming'),
    'has_read_log', pg_last_wal_receive_lsn() IS NOT NULL OR EXISTS (SELECT FROM pg_stat_activity
        WHERE wait_event IN ('RecoveryWalStream', 'RecoveryRetrieveRetryInterval')),
    'timeline', ('x' || timeline)::bit(32)::int,
    'end', CASE WHEN is_primary THEN pg_current_wal_flush_lsn()
        ELSE greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn()) END - '0/0',
    'replayed', pg_last_wal_replay_lsn() - '0/0',
    'history', pg_read_file('pg_wal/' || timeline || '.history', 0, 1 << 24, true),
    'replicas', ARRAY(SELECT application_name FROM pg_stat_replication
        WHERE state = 'streaming' AND sync_state = 'quorum'),
    'pulse_age', extract(epoch FROM clock_timestamp()
        - (pg_stat_file(current_setting('cofit.state') || '/pulse', true)).modification),
    'is_uncopied', (pg_stat_file('{UNCOPIED}', true)).size IS NOT NULL,
    'marks', ARRAY(SELECT pg_ls_dir(current_setting('cofit.state'))))
FROM (SELECT NOT pg_is_in_recovery() AS is_primary OFFSET 0) AS role,
    (SELECT left(max(name COLLATE "C"), 8) AS timeline FROM pg_ls_dir('pg_wal') AS name
     WHERE name ~ '^[0-9A-F]{{24}}$') AS log
"""
# In these states, a Patroni whose role is "uninitialized" has not started PostgreSQL.
EMPTY_STATES = ("stopped", "creating replica", "initializing new cluster", "initdb failed")
last_errors = {}


@dataclass
class Report:
    """One member's answer. The defaults describe a member with an empty disk."""

    name: str
    run: str | None = None
    started: str | None = None
    system: int | None = None
    is_primary: bool = False
    receiver: int | None = None
    is_streaming: bool = False
    has_read_log: bool = True
    timeline: int = 0
    end: int = 0
    replayed: int | None = None
    history: str | None = None
    replicas: list = field(default_factory=list)
    is_uncopied: bool = False
    marks: list = field(default_factory=list)
    pulse_age: float | None = None  # An earlier guard has no pulse.

    @property
    def is_empty(self):
        return self.run is None

    @property
    def log(self):
        """Of two logs, the later one sorts higher."""
        return self.timeline, self.end

    @property
    def term(self):
        return max(highest_term(self.marks), self.timeline)

    @property
    def is_settled(self):
        """Whether `log` is the whole of a replica's log, and has reached the timeline it names."""
        return self.has_read_log and self.end >= max(forks(self.history).values(), default=0)

    def is_rival_of(self, other):
        """Whether both won the same term, which takes two members that went back to old disks."""
        return self.timeline == other.timeline and forks(self.history) != forks(other.history)

    @property
    def has_pulse(self):
        """Whether its watch runs, and its disk takes writes."""
        return (self.pulse_age or 0) <= MAX_PULSE_AGE_S

    @property
    def is_current(self):
        return f"current.{self.run}" in self.marks


def forks(history):
    """From the text of a history file: where each earlier timeline ends."""
    ends = {}
    for line in (history or "").splitlines():
        if line.strip() and not line.startswith("#"):
            timeline, end = line.split()[:2]
            high, low = end.split("/")
            ends[int(timeline)] = int(high, 16) << 32 | int(low, 16)
    return ends


def sql(member, name, script, timeout=ANSWER_TIMEOUT_S):
    """What a member's PostgreSQL answers, or None."""
    command = [member.bin / "psql", "-XAtqw", "-vON_ERROR_STOP=1"]
    options = {"env": member.login(name, "superuser"), "capture_output": True, "text": True}
    try:
        done = subprocess.run(command, input=script, timeout=timeout, **options)
    except subprocess.TimeoutExpired:
        last_errors[name] = f"no answer in {timeout} s"
        return None
    last_errors[name] = done.stderr.partition("\n")[0]
    return None if done.returncode else done.stdout


def run_guard(member, name, words, timeout=ANSWER_TIMEOUT_S):
    """Has a member's PostgreSQL run a command of its guard, and returns whether that succeeded."""
    program = f"current_setting('cofit.guard') || ' {words}'"
    script = f"SELECT format('COPY (SELECT WHERE false) TO PROGRAM %L', {program}) \\gexec"
    return sql(member, name, script, timeout) is not None


def ask_patroni(member, name, path="patroni", body=None):
    """What a member's Patroni answers, or None."""
    from patroni.request import PatroniRequest
    from urllib3.exceptions import HTTPError

    url, method = f"{member.members[name]['api']}/{path}", "POST" if body else "GET"
    try:
        answer = PatroniRequest(member.settings).request(method, url, body, timeout=3, retries=0)
        return {**json.loads(answer.data), "started_empty": answer.headers.get(EMPTY_HEADER)}
    except (HTTPError, ValueError):
        return None


def ask_postgres(member, name):
    answer = sql(member, name, REPORT)
    return Report(name, **json.loads(answer)) if answer else None


def ask(member, name):
    """A member's report, or None if it gives none."""
    if report := ask_postgres(member, name):
        return report
    answer = ask_patroni(member, name) or {}
    # Patroni gives the same role and state for a disk that it cannot read.
    is_idle = answer.get("role") == "uninitialized" and answer.get("state") in EMPTY_STATES
    # Patroni can forget a log that it has had, so the member's guard must agree.
    is_empty = is_idle and has_seen_no_log(answer) and says_it_is_empty(member, name)
    return Report(name) if is_empty else None


def has_seen_no_log(answer):
    """Of a Patroni's answer. It remembers a log's identifier until it begins a copy."""
    return answer.get("started_empty") == "yes" and not answer.get("database_system_identifier")


def survey(member, names=None):
    """The reports of these members, or of all, by name."""
    names = list(names or member.members)
    with ThreadPoolExecutor(len(names)) as pool:
        return dict(zip(names, pool.map(lambda name: ask(member, name), names)))


def newest_primary(reports):
    """The primary, unless one of these members knows of a later election."""
    answers = [report for report in reports.values() if report]
    term = max((report.term for report in answers), default=0)
    return next((it for it in answers if it.is_primary and it.timeline == term), None)


def are_of_one_ledger(reports):
    return len({report.system for report in reports if not report.is_empty}) <= 1


def problems(reports):
    """Why the ledger could not afford to lose a member now."""
    primary = newest_primary(reports)
    found = [] if primary else ["The ledger is not ready: it has no primary."]
    for name, report in reports.items():
        if not report:
            why = f"it does not answer ({last_errors.get(name)})"
        elif report.is_empty:
            why = "its disk is empty"
        elif not report.has_pulse:
            why = (
                f"its guard has written nothing for {report.pulse_age:.0f} s, "
                "so its disk takes no writes or `guard watch` does not run"
            )
        elif not report.is_current:
            why = "it has not caught up since it was started"
        elif primary and name not in (primary.name, *primary.replicas):
            why = "it does not follow the primary"
        else:
            continue
        found.append(f"{name} is not ready: {why}.")
    return found
