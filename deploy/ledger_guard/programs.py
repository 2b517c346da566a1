"""What the guard does when Patroni runs it in place of one of PostgreSQL's programs."""

import json
import os
import re
import secrets
import shlex
import subprocess

from emptiness import wait_for_port
from founding import set_unfinished_log_aside
from member import EMPTY_HEADER, PATRONI_VARIABLE, RUN_VARIABLE, SERVICE
from reports import forks


def replace_process(member, program, words, **variables):
    path = str(member.bin / program)
    os.execve(path, [path, *words], {**os.environ, **variables})


def patroni(member, command):
    """Starts a run of Patroni, which tells the other members whether it began on an empty disk."""
    set_unfinished_log_aside(member)
    headers = member.settings.get("restapi", {}).get("http_extra_headers") or {}
    headers = {**headers, EMPTY_HEADER: "yes" if member.is_empty() else "no"}
    variables = {
        RUN_VARIABLE: secrets.token_hex(16),
        PATRONI_VARIABLE: f"{os.getpid()} {member.data_setting}",
        "PATRONI_RESTAPI_HTTP_EXTRA_HEADERS": json.dumps(headers),
    }
    os.execvpe(command[0], command, {**os.environ, **variables})


def postgres(member, words):
    if "--single" in words:
        # Recovery as a primary would add to the log, so that an old disk could look the latest.
        return
    if words[0] != "-D" or "-C" in words:
        replace_process(member, "postgres", words)
    run = member.run_of_patroni()
    wait_for_port(member)
    with member.lock():
        if not member.pulse.exists():
            member.mark("pulse")  # It grows old unless the watch runs.
        member.forget("follow", "won")
        member.forget("heard", "current", "leads", "reinit", but=run)
        still_leads = member.has(f"leads.{run}") and member.term() == member.timeline()
        if (member.data / "standby.signal").exists() or not still_leads:
            member.forget("leads")
            (member.data / "standby.signal").touch()
            forget_unreached_timelines(member)
    names = ", ".join(f'"{name}"' for name in member.others)
    settings = {
        "synchronous_standby_names": f"ANY 1 ({names})",
        "fsync": "on",
        "restart_after_crash": "off",  # Every start must come through here.
        "cofit.run": run,
        "cofit.state": member.state,
        "cofit.guard": shlex.quote(member.command),
    }
    words = [*words, *(f"--{key}={value}" for key, value in settings.items())]
    service = {"PGSERVICE": SERVICE, "PGSERVICEFILE": str(member.state / f"follow.{run}")}
    replace_process(member, "postgres", words, **service)


def forget_unreached_timelines(member):
    """Makes recovery replay the member's whole log, and not turn off to a timeline that it lacks."""
    timeline = member.timeline()
    if is_without_records(member, timeline):
        for file in member.segments():
            if int(file.name[:8], 16) == timeline:
                file.unlink()
    for file in member.later_history_files():
        file.unlink()


def is_without_records(member, timeline):
    """Whether a crash came between a timeline's first file and its first record.

    That file may lack the end of the timeline before, and recovery would prefer it all the same.
    """
    history = member.history_file(timeline)
    if not history.exists() or (member.data / "backup_label").exists():
        return False
    options = {"capture_output": True, "text": True, "env": {**os.environ, "LC_ALL": "C"}}
    control = subprocess.run([member.bin / "pg_controldata", member.data], **options).stdout
    reached = re.findall(r"(?:checkpoint's TimeLineID|loc's timeline): +(\d+)", control)
    if len(reached) != 2 or max(map(int, reached)) >= timeline:
        return False
    if not (fork := max(forks(history.read_text()).values(), default=0)):
        return False
    start = f"{fork >> 32:X}/{fork & 0xFFFFFFFF:X}"
    command = [member.bin / "pg_waldump", "-p", member.wal, f"-t{timeline}", "-s", start, "-n1"]
    errors = subprocess.run(command, **options).stderr
    return "could not find a valid record" in errors or "error in WAL record" in errors
