"""A new machine checks out beside a peer that lies on purpose.

The machine reaches the regional caches through relays, which put the liar's port and certificate in place of each peer's.
The liar asks the real peer, and spoils the answer. So it needs to know nothing of the peers' protocol."""

import contextlib
import functools
import re
import socket
import ssl
import threading
import time
from collections.abc import Callable, Iterable, Iterator

from harness import files_in, free_ports, need, run
from record import now
from scenarios.actor import Actor
from scenarios.node_cache import differences
from scenarios.peers import peer_bytes
from scenarios.servers import note_fault

Lie = Callable[[bytes], Iterable[bytes]]
# In CBOR: the address 127.0.0.1, a port, and the length of the certificate that follows.
OFFER = re.compile(rb"\x44\x7f\0\0\x01\x19(..)\x59(..)", re.DOTALL)
HTTP2_HEADER_BYTES = 9
# The manual allows slow peers 22 s. The rest is for the checkout itself, on a busy machine.
CHECKOUT_SECONDS_MAX = 50


def listen(serve: Callable[[socket.socket], None]) -> int:
    """Serves each connection in a thread, and returns the port, which has five digits like those of the nodes."""
    listener = socket.create_server(("127.0.0.1", 0))

    def serve_quietly(caller: socket.socket) -> None:
        with caller, contextlib.suppress(OSError):
            serve(caller)

    def accept() -> None:
        while True:
            threading.Thread(target=serve_quietly, args=listener.accept()[:1], daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return listener.getsockname()[1]


def read_until_silent(source: socket.socket) -> bytes:
    received = bytearray(source.recv(1 << 16))
    source.settimeout(0.3)
    with contextlib.suppress(OSError):
        while piece := source.recv(1 << 16):
            received += piece
    return bytes(received)


def forward(source: socket.socket, target: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while piece := source.recv(1 << 16):
            target.sendall(piece)


class Liar:
    def __init__(self, actor: Actor) -> None:
        self.actor, self.lock, self.answer_count = actor, threading.Lock(), 0
        self.lie: Lie = lambda answer: [answer]
        self.identities: dict[int, tuple[bytes, ssl.SSLContext]] = {}
        self.urls = {
            cache["url"]: f"http://127.0.0.1:{listen(functools.partial(self.relay, cache))}" for cache in actor.rig.caches
        }

    def identity(self, size: int) -> tuple[bytes, ssl.SSLContext]:
        """A certificate of exactly this size, so that no length in the message around it changes."""
        place, padding, serial = self.actor.rig.tmp / f"liar-{size}.pem", 120, 1
        with self.lock:
            while size not in self.identities:
                run(
                    *("openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-config", "/dev/null", "-subj", "/CN=liar"),
                    *("-addext", "subjectAltName=DNS:peer.trunkline.invalid", "-addext", "nsComment=" + "x" * padding),
                    *("-set_serial", str(serial), "-keyout", place, "-out", place),
                )
                certificate = run("openssl", "x509", "-in", place, "-outform", "DER")[1]
                # A longer comment can lengthen its own headers too, so the serial number makes up the last bytes.
                if 0 < (missing := size - len(certificate)) < 19:
                    serial <<= 8 * missing
                elif missing:
                    padding += missing - 10
                else:
                    (context := ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)).load_cert_chain(place)
                    self.identities[size] = certificate, context
        return self.identities[size]

    def relay(self, cache: dict, caller: socket.socket) -> None:
        with socket.create_connection(("127.0.0.1", int(cache["url"].rpartition(":")[2]))) as upstream:
            threading.Thread(target=forward, args=(caller, upstream), daemon=True).start()
            frames = upstream.makefile("rb")
            while header := frames.read(HTTP2_HEADER_BYTES):
                body = bytearray(frames.read(int.from_bytes(header[:3])))
                for url, relayed in self.urls.items():
                    body = body.replace(url.encode(), relayed.encode())
                for offer in OFFER.finditer(bytes(body)):
                    certificate, context = self.identity(int.from_bytes(offer[2]))
                    port = listen(functools.partial(self.answer, context, int.from_bytes(offer[1])))
                    body[offer.start(1) : offer.end(1)] = port.to_bytes(2)
                    body[offer.end() : offer.end() + len(certificate)] = certificate
                caller.sendall(header + body)

    def answer(self, context: ssl.SSLContext, real_port: int, connection: socket.socket) -> None:
        dialer = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        dialer.check_hostname, dialer.verify_mode = False, ssl.CERT_NONE
        with (
            context.wrap_socket(connection, server_side=True) as caller,
            dialer.wrap_socket(socket.create_connection(("127.0.0.1", real_port))) as peer,
        ):
            peer.sendall(read_until_silent(caller))
            pieces = self.lie(read_until_silent(peer))
            self.answer_count += 1
            for piece in pieces:
                caller.sendall(piece)


def trickle(answer: bytes) -> Iterator[bytes]:
    for start in range(0, len(answer), 2000):
        time.sleep(0.5)
        yield answer[start : start + 2000]


def lies(actor: Actor, contents: list[bytes]) -> dict[str, Lie]:
    def replacing(changes: Iterable[tuple[bytes, bytes]]) -> Lie:
        def lie(answer: bytes) -> list[bytes]:
            spoiled = bytearray(answer)
            for old, new in pairs:
                if (start := answer.find(old)) >= 0:
                    spoiled[start : start + len(old)] = new
            need(spoiled != answer, "the liar found no content in a peer's answer")
            return [bytes(spoiled)]

        pairs = list(changes)
        return lie

    return {
        "the truth": lambda answer: [answer],
        "each file has another's bytes": replacing(zip(contents, contents[::-1], strict=True)),
        "a few files have a flipped bit": replacing((data, data[:-1] + bytes([data[-1] ^ 1])) for data in contents[::50]),
        "half an answer": lambda answer: [answer[: len(answer) // 2]],
        "half an answer, and then all of it": lambda answer: [answer[: len(answer) // 2], answer],
        "random bytes": lambda answer: [answer[:64], actor.rng.randbytes(len(answer))],
        "the largest lengths": lambda _: [b"\xff" * 4096] * 100_000,
        "a flood of zeros": lambda _: iter(lambda: bytes(4096), None),
        "a trickle": trickle,
    }


def a_peer_lies(actor: Actor) -> None:
    rig, liar = actor.rig, Liar(actor)
    actor.put(files := {f"d{number % 9}/f{number}": ("file", actor.rng.randbytes(1000)) for number in range(1200)})

    def new_machine(**settings: str) -> Actor:
        machine = Actor(rig, actor.mark())
        machine.env |= {"TRUNKLINE_PEER_ADDRESS": f"127.0.0.1:{free_ports()}"} | settings
        return machine

    def check_out(machine: Actor, method: str, description: str) -> None:
        began, root = now(), rig.tmp / actor.mark()
        code = machine.cli("checkout", root, "--method", method)[0]["code"]
        seconds = now() - began
        result = [code, differences(files_in(root / actor.folder), files)]
        actor.observe("P107 P210", "the exit code and wrong files of a checkout after a lie", result, [0, []], description)
        actor.observe("P210", "whether a lie cost little time", seconds < CHECKOUT_SECONDS_MAX, True, (description, seconds))
        machine.attempt("release", "--force", root)

    for description, liar.lie in lies(actor, [data for _, data in files.values()]).items():
        # This machine may fetch from the last one that was lied to. It then is a peer for the next.
        check_out(new_machine(), "overlay", f"before {description}")
        # A machine does without peers if their list comes late.
        liar.answer_count, deadline = 0, now() + 60
        while not liar.answer_count:
            need(now() < deadline, f"nobody asked the liar for {description}")
            machine = new_machine(TRUNKLINE_URL=",".join(liar.urls.values()))
            for method in "overlay", "plain":
                check_out(machine, method, description)
        if description == "the truth":
            need(peer_bytes(machine.do("daemon", "status")), "the liar is not believed even when it tells the truth")
        else:
            note_fault(actor, "lying_peer")


ALONE = [a_peer_lies]
