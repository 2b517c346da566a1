"""cofit logs in to PostgreSQL wherever psql does, and nowhere that psql refuses."""

import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest
from e2e.cluster import cofit
from e2e.ports import free_port

PASSWORD = "Xk3?Wq9"
PROGRAMS = max(Path("/usr/lib/postgresql").glob("*/bin"))
SERVER_USER = "nobody" if os.geteuid() == 0 else None
AUTHORITY = "basicConstraints=critical,CA:true"
# Each certificate's name, common name, issuer and extensions. Without any, OpenSSL 3.0 writes
# version 1, as it does for the recipes in PostgreSQL's manual.
CERTIFICATES = [
    ("root", "root", None, None),
    ("public", "public", None, None),
    ("impostor", "root", None, None),
    ("self", "localhost", None, None),
    ("signed", "localhost", "root", None),
    ("forged", "localhost", "impostor", None),
    ("expired", "localhost", "root", None),
    ("wildcard", "*.example", "root", None),
    ("elsewhere", "localhost", "public", "subjectAltName=DNS:elsewhere.example"),
    ("intermediate", "intermediate", "root", AUTHORITY),
    ("deep", "localhost", "intermediate", None),
    ("server", "server", "root", "basicConstraints=CA:false"),
    ("by-server", "localhost", "server", None),
    ("by-version-1", "localhost", "wildcard", None),
    ("limited", "limited", "root", f"{AUTHORITY}\nnameConstraints=permitted;DNS:other.example"),
    ("beyond", "db.example", "limited", "basicConstraints=CA:false"),
]
FULL, CA = "sslmode=verify-full&sslrootcert=", "sslmode=verify-ca&sslrootcert="


class Server:
    def __init__(self, folder):
        self.folder, self.port = folder, free_port()
        folder.chmod(0o755)
        for certificate in CERTIFICATES:
            self.issue(*certificate)
        (folder / "password").write_text(PASSWORD)
        (folder / "data").mkdir()
        self.own(folder / "data")
        self.run("initdb", "-N", "-Ucofit", "-Ascram-sha-256", "--pwfile=password", "data")

    def issue(self, name, subject, issuer, extensions):
        def openssl(words):
            subprocess.run(["openssl", *words.split()], cwd=self.folder, check=True)

        new = f"req -new -nodes -keyout {name}.key -subj /CN={subject}"
        if not issuer:
            return openssl(f"{new} -x509 -out {name}.crt")
        openssl(f"{new} -out request")
        (self.folder / "extensions").write_text(extensions or "")
        options = f"-days {-1 if name == 'expired' else 9}"
        options += " -extfile extensions" if extensions else ""
        openssl(f"x509 -req -in request -CA {issuer}.crt -CAkey {issuer}.key {options} -out own")
        chain = [(self.folder / file).read_text() for file in ("own", f"{issuer}.crt")]
        (self.folder / f"{name}.crt").write_text("".join(chain))

    def own(self, path):
        if SERVER_USER:
            shutil.chown(path, SERVER_USER)

    def run(self, program, *words, check=True):
        options = {"cwd": self.folder, "user": SERVER_USER, "capture_output": True}
        subprocess.run([PROGRAMS / program, *words], check=check, **options)

    def stop(self):
        self.run("pg_ctl", "-Ddata", "-mimmediate", "stop", check=False)

    def start(self, certificate, version="TLSv1.3", more=""):
        self.stop()
        options = f"-p {self.port} -h 127.0.0.1 -c unix_socket_directories= {more}"
        for kind in ("crt", "key") if certificate else ():
            copy = self.folder / f"data/server.{kind}"
            shutil.copy(self.folder / f"{certificate}.{kind}", copy)
            self.own(copy)
            options += f" -c ssl=on -c ssl_max_protocol_version={version}"
        self.run("pg_ctl", "-Ddata", "-ldata/log", "-o", options, "-w", "start")

    def log_in(self, query, host="localhost", **variables):
        """Returns whether psql logs in, whether cofit does, and what cofit said."""
        url = f"postgres://cofit:{PASSWORD}@{host}:{self.port}/postgres?hostaddr=127.0.0.1"
        url += f"&{query}" if query else ""
        env = {"HOME": str(self.folder), "SSL_CERT_FILE": "public.crt", **variables}
        options = {"cwd": self.folder, "env": env}
        theirs = subprocess.run([PROGRAMS / "psql", "-w", url, "-c", "SELECT 1"], **options)
        said = cofit("ledger", "check", "--ledger", url, check=False, **options).stderr
        assert not any(piece in said for piece in PASSWORD.split("?"))
        # The database is empty, and only a client that has logged in can say so.
        return theirs.returncode == 0, "the database postgres" in said, said


@pytest.fixture(scope="module")
def server():
    # pytest's own folders are closed to the server's user.
    with tempfile.TemporaryDirectory() as folder:
        server = Server(Path(folder))
        yield server
        server.stop()


@pytest.mark.parametrize(
    "certificate, host, query, is_accepted",
    [
        (None, "localhost", "", True),
        (None, "localhost", "sslmode=require", False),
        ("self", "localhost", f"{FULL}self.crt", True),
        ("self", "db.example", f"{FULL}self.crt", False),
        ("signed", "localhost", "", True),
        ("signed", "localhost", "sslmode=require&channel_binding=require", True),
        ("signed", "localhost", f"{FULL}root.crt", True),
        ("signed", "db.example", f"{FULL}root.crt", False),
        ("signed", "db.example", f"{CA}root.crt", True),
        ("forged", "localhost", f"{CA}root.crt", False),
        ("expired", "localhost", f"{CA}root.crt", False),
        ("wildcard", "db.example", f"{FULL}root.crt", True),
        ("wildcard", "a.db.example", f"{FULL}root.crt", False),
        ("elsewhere", "localhost", f"{FULL}public.crt", False),
        ("elsewhere", "elsewhere.example", f"{FULL}public.crt", True),
        ("elsewhere", "localhost", "sslmode=verify-ca", False),
        ("elsewhere", "localhost", f"{CA}system", False),
        ("deep", "localhost", f"{FULL}root.crt", True),
        ("by-server", "localhost", f"{CA}root.crt", False),
        ("by-version-1", "localhost", f"{CA}root.crt", False),
        ("beyond", "db.example", f"{FULL}root.crt", False),
    ],
)
def test_a_url_means_what_it_does_to_psql(server, certificate, host, query, is_accepted):
    for version in "TLSv1.2", "TLSv1.3":
        server.start(certificate, version)
        theirs, ours, said = server.log_in(query, host)
        assert theirs == ours == is_accepted, said


@pytest.mark.parametrize("certificate, is_accepted", [("signed", True), ("elsewhere", False)])
def test_the_roots_in_the_home_directory_apply(server, tmp_path, certificate, is_accepted):
    (tmp_path / ".postgresql").mkdir()
    shutil.copy(server.folder / "root.crt", tmp_path / ".postgresql")
    server.start(certificate)
    for mode in "require", "verify-ca", "verify-full":
        for query, variables in [(f"sslmode={mode}", {}), ("", {"PGSSLMODE": mode})]:
            theirs, ours, said = server.log_in(query, HOME=str(tmp_path), **variables)
            assert theirs == ours == is_accepted, said


def test_a_server_with_another_machines_name_is_verified_by_default(server):
    for certificate in None, "wildcard", "elsewhere":
        server.start(certificate)
        _, ours, said = server.log_in("", "db.example")
        assert not ours and "sslrootcert=FILE" in said
        assert server.log_in("sslmode=prefer", "db.example")[1]
    assert server.log_in("", "elsewhere.example")[1]


@pytest.mark.parametrize(
    "name, value, is_accepted",
    [
        ("PGSSLCRLDIR", "lists", False),
        ("PGSSLMINPROTOCOLVERSION", "TLSv1.3", False),
        ("PGGSSENCMODE", "require", False),
        ("PGSSLMINPROTOCOLVERSION", "TLSv1.2", True),
        ("PGSSLCOMPRESSION", "0", True),
    ],
)
def test_no_variable_that_protects_a_connection_is_ignored(server, name, value, is_accepted):
    server.start("signed", "TLSv1.2")
    theirs, ours, said = server.log_in(f"{FULL}root.crt", **{name: value})
    assert theirs == ours == is_accepted, said
    assert is_accepted or "cofit cannot obey" in said


def test_a_client_may_have_a_certificate_of_version_1(server):
    server.issue("client", "cofit", "root", None)
    rules = server.folder / "data/pg_hba.conf"
    former = rules.read_text()
    rules.write_text("hostssl all all 127.0.0.1/32 cert\n")
    try:
        server.start("signed", more="-c ssl_ca_file=../root.crt")
        query = f"{FULL}root.crt&sslcert=client.crt&sslkey="
        theirs, ours, said = server.log_in(f"{query}client.key")
        assert theirs and ours, said
        assert server.log_in(f"{query}signed.key")[:2] == (False, False)
    finally:
        rules.write_text(former)
