"""Single PostgreSQL servers, as a consortium that runs its own would have them."""

import os
import shutil
import subprocess
import tempfile
from contextlib import ExitStack, contextmanager
from pathlib import Path

from e2e.cluster import until
from e2e.ports import free_port

BINARIES = max(Path("/usr/lib/postgresql").glob("*/bin"), default=Path("/usr/bin"))
# PostgreSQL and PgBouncer refuse to run as root.
UNPRIVILEGED = {"user": "nobody"} if os.geteuid() == 0 else {}


class Server:
    """A new server, or a streaming replica of `primary`."""

    def __init__(self, primary=None):
        self.primary, self.port = primary, free_port()

    def __enter__(self):
        with ExitStack() as undo:
            self.folder = Path(undo.enter_context(tempfile.TemporaryDirectory()))
            if UNPRIVILEGED:
                shutil.chown(self.folder, "nobody")
            self.options = f"-p {self.port} -c unix_socket_directories="
            undo.callback(self.crash)
            self.start_afresh()
            self._undo = undo.pop_all()
        return self

    def __exit__(self, *_):
        self._undo.close()

    def url(self, database="postgres", port=None):
        return f"postgres://cofit@127.0.0.1:{port or self.port}/{database}"

    def run(self, program, *words, check=True, **options):
        command = [BINARIES / program, *words]
        options |= {"cwd": self.folder, "capture_output": True, "text": True, **UNPRIVILEGED}
        done = subprocess.run(command, **options)
        assert done.returncode == 0 or not check, done.stderr
        return done.stdout.strip()

    def sql(self, script, database="postgres"):
        return self.run("psql", "-Atq", "-vON_ERROR_STOP=1", self.url(database), input=script)

    def configure(self, **settings):
        for name, value in settings.items():
            self.sql(f"ALTER SYSTEM SET {name} = '{value}'; SELECT pg_reload_conf()")
            until(lambda n=name, v=value: self.sql(f"SHOW {n}") == v, f"the setting {name}")

    def start(self, **options):
        self.run("pg_ctl", "-D", "data", "-l", "log", "-o", self.options, "start", **options)

    def start_afresh(self):
        """Starts the server on a new disk, which is empty or a copy of the primary's."""
        self.crash()
        shutil.rmtree(self.folder / "data", ignore_errors=True)
        if self.primary:
            self.run("pg_basebackup", "-R", "-c", "fast", "-D", "data", "-d", self.primary.url())
        else:
            self.run("initdb", "--no-sync", "-A", "trust", "-U", "cofit", "--locale=C", "data")
        self.start()

    def crash(self):
        self.run("pg_ctl", "-D", "data", "-m", "immediate", "stop", check=False)

    @contextmanager
    def pooler(self):
        """Gives the URL of a PgBouncer that resets the session after every transaction."""
        port = free_port()
        (self.folder / "pooler.ini").write_text(
            f"[databases]\npostgres = host=127.0.0.1 port={self.port} user=cofit\n[pgbouncer]\n"
            f"listen_addr = 127.0.0.1\nlisten_port = {port}\nunix_socket_dir =\nauth_type = any\n"
            "pool_mode = transaction\nserver_reset_query_always = 1\n"
        )
        command = [shutil.which("pgbouncer") or "/usr/sbin/pgbouncer", "-q", "pooler.ini"]
        with subprocess.Popen(command, cwd=self.folder, **UNPRIVILEGED) as process:
            try:
                url = self.url(port=port)
                until(lambda: self.run("psql", "-Atc", "SELECT 1", url, check=False), "PgBouncer")
                yield url
            finally:
                process.kill()
