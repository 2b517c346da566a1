"""A command's round trips to the coordinator do not grow with its input."""

import select
import socket
import socketserver
import threading
from contextlib import suppress

from e2e.settings import amend

from .marker import known_issue, require
from .support import WORKER

ROWS = 60


class CountingTunnel(socketserver.BaseRequestHandler):
    """An HTTP proxy's tunnel to a loopback port, which counts how often the far end takes a turn."""

    def handle(self):
        port = int(self.request.recv(4096).split()[1].rpartition(b":")[2])
        with socket.create_connection(("127.0.0.1", port)) as far, suppress(OSError):
            self.request.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
            other, last = {self.request: far, far: self.request}, None
            while data := (sender := select.select(list(other), [], [])[0][0]).recv(1 << 16):
                self.server.round_trips += sender is far and last is not far
                other[last := sender].sendall(data)


@known_issue("the overview and the charter are fetched again for each row")
def test_a_study_is_submitted_in_fewer_round_trips_than_it_has_rows(start, undo, tmp_path):
    cluster = start()
    cluster.kill(WORKER)
    proxy = undo.enter_context(socketserver.ThreadingTCPServer(("127.0.0.1", 0), CountingTunnel))
    proxy.round_trips = 0
    threading.Thread(target=proxy.serve_forever).start()
    undo.callback(proxy.shutdown)
    amend(cluster.profile, proxy=f"http://127.0.0.1:{proxy.server_address[1]}")
    rows = "".join(f"scan{k},height\n" for k in range(ROWS))
    (plan := tmp_path / "plan.csv").write_text(f"name,pheno\n{rows}")
    cluster.run("study", "submit", plan, "--name", "wide")
    assert proxy.round_trips
    require(proxy.round_trips < ROWS / 2, f"{ROWS} rows take {proxy.round_trips} round trips")
