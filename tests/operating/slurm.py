"""A one-node Slurm of the test's own: its files, ports and munge key touch no other."""

import getpass
import os
import signal
import subprocess
from contextlib import suppress

from e2e.cluster import HANG_TIMEOUT_S, until
from e2e.ports import free_port

# `config_overrides` lets the node claim cores and memory that a small machine lacks.
CONFIG = """
ClusterName=cofit
SlurmctldHost=localhost(127.0.0.1)
SlurmctldPort={controller_port}
SlurmdPort={node_port}
CommunicationParameters=NoCtldInAddrAny,NoInAddrAny
SlurmUser={user}
SlurmdUser={user}
AuthInfo=socket={folder}/munge.socket
StateSaveLocation={folder}/state
SlurmdSpoolDir={folder}/spool
SlurmctldPidFile={folder}/slurmctld.pid
SlurmdPidFile={folder}/slurmd.pid
ProctrackType=proctrack/pgid
TaskPlugin=task/none
MpiDefault=none
MailProg=/bin/true
MessageTimeout=60
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU_Memory
SchedulerParameters=batch_sched_delay=0
SlurmdParameters=config_overrides
ReturnToService=2
NodeName=localhost NodeAddr=127.0.0.1 CPUs=8 RealMemory=65536
PartitionName=all Nodes=localhost Default=YES State=UP
"""


class Slurm:
    def __init__(self, folder):
        self.folder, self.daemons = folder, []
        self.env = {name: value for name, value in os.environ.items() if "SLURM" not in name}
        self.env["SLURM_CONF"] = str(folder / "slurm.conf")

    def __enter__(self):
        for name in ("state", "spool"):
            (self.folder / name).mkdir(parents=True)
        ports = {"controller_port": free_port(), "node_port": free_port()}
        config = CONFIG.format(folder=self.folder, user=getpass.getuser(), **ports)
        (self.folder / "slurm.conf").write_text(config)
        (self.folder / "munge.key").write_bytes(os.urandom(128))
        (self.folder / "munge.key").chmod(0o600)
        files = {"key-file": "key", "socket": "socket", "pid-file": "pid", "seed-file": "seed"}
        try:
            paths = [f"--{option}={self.folder}/munge.{end}" for option, end in files.items()]
            self.start("munged", "--foreground", "--force", *paths)
            self.wait_for((self.folder / "munge.socket").exists, "munged")
            self.start("slurmctld", "-D")
            self.start("slurmd", "-D", "-N", "localhost")
            self.wait_for(lambda: self.run("sinfo", "-ho%t", check=False) == ["idle"], "the node")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        try:
            if len(self.daemons) == 3 and self.are_alive():
                self.run("scancel", "--me", "--signal=KILL", "--full", check=False)
                self.wait_for(lambda: not self.run("squeue", "-h"), "the jobs to end")
        finally:
            for daemon in reversed(self.daemons):
                with suppress(ProcessLookupError):
                    os.killpg(daemon.pid, signal.SIGKILL)
                daemon.wait()

    def start(self, name, *words):
        with (self.folder / f"{name}.log").open("w") as log:
            streams = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log}
            command = [f"/usr/sbin/{name}", *words]
            self.daemons.append(
                subprocess.Popen(command, env=self.env, start_new_session=True, **streams)
            )

    def are_alive(self):
        return all(daemon.poll() is None for daemon in self.daemons)

    def wait_for(self, condition, what):
        def check():
            assert self.are_alive(), [log.read_text() for log in self.folder.glob("*d.log")]
            return condition()

        return until(check, what)

    def run(self, *words, check=True):
        """The words that the command printed."""
        options = {"env": self.env, "cwd": self.folder, "timeout": HANG_TIMEOUT_S, "text": True}
        done = subprocess.run([str(word) for word in words], capture_output=True, **options)
        assert done.returncode == 0 or not check, done.stderr
        return done.stdout.split()

    def log(self, job):
        path = self.folder / f"cofit-worker-{job}.log"
        return path.read_text() if path.exists() else ""
