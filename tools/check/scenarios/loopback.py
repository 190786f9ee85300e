"""An HTTP server on loopback, for the scenarios in which the cluster calls out."""

import contextlib
import threading
from collections.abc import Callable
from email.message import Message
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

Response = tuple[int, dict[str, str], bytes]


def serve(answer: Callable[[str, Message, bytes], Response | None]) -> str:
    """Returns the server's URL. `answer` gets the path, the headers and the body. If it returns None, the server hangs up."""

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            with contextlib.suppress(ConnectionError):
                body = self.rfile.read(length := int(self.headers.get("Content-Length", 0)))
                if len(body) == length and (response := answer(self.path, self.headers, body)):
                    status, headers, body = response
                    self.send_response(status)
                    for name, value in (headers | {"Content-Length": str(len(body))}).items():
                        self.send_header(name, value)
                    self.end_headers()
                    self.wfile.write(body)

        do_GET = do_POST

        def log_message(self, *_: object) -> None:
            pass

    server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"
