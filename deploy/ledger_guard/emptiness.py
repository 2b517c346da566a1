"""How a guard tells the others that its disk is empty now, which Patroni cannot know.

An empty member has no PostgreSQL, so its guard answers on that port until it has a log.
"""

import errno
import select
import socket
import time
from contextlib import ExitStack, suppress

PAUSE_S, TIMEOUT_S, PORT_PATIENCE_S = 0.1, 3, 10


def answer_of(name):
    """PostgreSQL's message for a server that takes no sessions yet, since its clients get it too."""
    fields = f"SFATAL\0C57P03\0Mthe disk of {name} is empty\0\0".encode()
    return b"E" + (4 + len(fields)).to_bytes(4, "big") + fields


def says_it_is_empty(member, name):
    """Whether that member's guard lists its disk now, and finds it empty."""
    other, expected = member.members[name], answer_of(name)
    try:
        with socket.create_connection((other["host"], other["port"]), TIMEOUT_S) as connection:
            with connection.makefile("rb") as stream:
                return stream.read(len(expected)) == expected
    except OSError:
        return False


def addresses(member):
    """Those at which this member's PostgreSQL listens, each with its family."""
    anywhere = f"*:{member.members[member.name]['port']}"
    listen = str(member.settings["postgresql"].get("listen", anywhere))
    hosts, port = listen.rsplit(":", 1) if ":" in listen else (listen, 5432)
    found = []
    for host in (it.strip("[] ") for it in hosts.split(",")):
        host = None if host in ("", "*") else host
        with suppress(socket.gaierror):
            found += socket.getaddrinfo(host, port, 0, socket.SOCK_STREAM, 0, socket.AI_PASSIVE)
    return [(family, address) for family, *_, address in found]


def listen(member, stack):
    """Like PostgreSQL, this passes over the addresses that it cannot have."""
    listeners = []
    for family, address in addresses(member):
        with suppress(OSError):
            listeners.append(stack.enter_context(socket.create_server(address, family=family)))
            listeners[-1].setblocking(False)
    return listeners


def answer_while_empty(member):
    if not member.is_empty():
        return
    with ExitStack() as stack:
        listeners = listen(member, stack)
        if not listeners:
            raise OSError(f"{member.name} is empty, but cannot say so at `postgresql.listen`")
        while member.is_empty():
            for listener in select.select(listeners, [], [], PAUSE_S)[0]:
                with suppress(ConnectionError, BlockingIOError), listener.accept()[0] as asker:
                    # The disk is listed after the question, so that no answer is out of date.
                    if member.is_empty():
                        asker.sendall(answer_of(member.name))


def is_taken(family, address):
    try:
        socket.create_server(address, family=family).close()
    except OSError as error:
        return error.errno == errno.EADDRINUSE
    return False


def wait_for_port(member):
    """Leaves the watch time to give up PostgreSQL's port. If it is late, Patroni tries again."""
    deadline = time.monotonic() + PORT_PATIENCE_S
    while time.monotonic() < deadline and any(is_taken(*it) for it in addresses(member)):
        time.sleep(PAUSE_S)
