"""An S3 bucket on loopback that acknowledges a put before it has synced it, as SeaweedFS 4.18 does.

The server is a process of its own and keeps its objects in memory. It checks no signature.
"""

import contextlib
import hashlib
import http.client
import json
import multiprocessing
import os
import re
import signal
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any
from urllib.parse import parse_qs, unquote, urlsplit
from xml.sax.saxutils import escape

PAGE_KEYS = 1000
UNSYNCED_SECONDS_MAX = 30


@dataclass
class Contents:
    objects: dict[str, bytes] = field(default_factory=dict)
    parts: dict[str, dict[int, bytes]] = field(default_factory=dict)
    # The time of each recent put, its key, and what that key held before.
    unsynced: list[tuple[float, str, bytes | None]] = field(default_factory=list)
    # For each port, the status and the code with which it refuses every request.
    refusals: dict[int, tuple[int, str] | None] = field(default_factory=dict)
    upload_keys: dict[str, str] = field(default_factory=dict)
    may_delete: bool = True
    lock: threading.Lock = field(default_factory=threading.Lock)

    def put(self, key: str, data: bytes) -> None:
        while self.unsynced and self.unsynced[0][0] < time.monotonic() - UNSYNCED_SECONDS_MAX:
            self.unsynced.pop(0)
        self.unsynced.append((time.monotonic(), key, self.objects.get(key)))
        self.objects[key] = data

    def holders(self, samples: list[bytes]) -> list[str]:
        unfinished = {f"the unfinished upload {upload}": b"".join(parts.values()) for upload, parts in self.parts.items()}
        return [key for key, data in (self.objects | unfinished).items() if any(sample in data for sample in samples)]

    def forget(self, seconds: float) -> int:
        """Takes back the newest puts, and returns their count. Older puts then count as synced."""
        since = time.monotonic() - seconds
        lost = [(key, before) for at, key, before in reversed(self.unsynced) if at > since]
        for key, before in lost:
            self.objects.pop(key, None)
            if before is not None:
                self.objects[key] = before
        self.unsynced.clear()
        return len(lost)


@dataclass
class Answer:
    status: int = 200
    body: bytes = b""
    headers: dict[str, str] = field(default_factory=dict)


def xml(tag: str, inner: str, status: int = 200) -> Answer:
    return Answer(status, f"<{tag}>{inner}</{tag}>".encode())


def error(status: int, code: str) -> Answer:
    return xml("Error", f"<Code>{code}</Code><Message>{code}</Message>", status)


class Handler(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True
    contents = Contents()

    def serve(self) -> None:
        url, length = urlsplit(self.path), int(self.headers["Content-Length"] or 0)
        query = {name: values[0] for name, values in parse_qs(url.query, keep_blank_values=True).items()}
        body = self.rfile.read(length)
        if len(body) < length:  # The client died, and half an object must not be stored.
            self.close_connection = True
            return
        with self.contents.lock:
            if url.path == "/control":
                answer = self.control(json.loads(body))
            elif refusal := self.contents.refusals.get(self.connection.getsockname()[1]):
                answer = error(*refusal)
            else:
                answer = self.answer(unquote(url.path).removeprefix("/bucket").lstrip("/"), query, body)
        self.send_response(answer.status)
        headers = {"Content-Length": str(len(answer.body)), "ETag": '"0"', "Last-Modified": self.date_time_string()}
        for name, value in (headers | answer.headers).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else answer.body)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = serve

    def control(self, order: dict) -> Answer:
        if "refuse" in order:
            self.contents.refusals[order["port"]] = order["refuse"]
        self.contents.may_delete = order.get("may_delete", self.contents.may_delete)
        if "holders" in order:
            return Answer(body=json.dumps(self.contents.holders(list(map(bytes.fromhex, order["holders"])))).encode())
        count = self.contents.forget(**order["forget"]) if "forget" in order else len(self.contents.objects)
        return Answer(body=str(count).encode())

    def answer(self, key: str, query: dict[str, str], body: bytes) -> Answer:
        objects = self.contents.objects
        if "list-type" in query:
            return self.listing(query)
        if "uploads" in query or "uploadId" in query:
            return self.multipart(key, query, body)
        if "delete" in query:
            keys = re.findall("<Key>(.*?)</Key>", body.decode())
            if not self.contents.may_delete:  # S3 answers 200, and names each key that it has kept.
                denial = "<Code>AccessDenied</Code><Message>Access Denied</Message>"
                return xml("DeleteResult", "".join(f"<Error><Key>{kept}</Key>{denial}</Error>" for kept in keys))
            for deleted in keys:
                objects.pop(deleted, None)
            return xml("DeleteResult", "".join(f"<Deleted><Key>{deleted}</Key></Deleted>" for deleted in keys))
        if self.command == "DELETE":
            if not self.contents.may_delete:
                return error(403, "AccessDenied")
            objects.pop(key, None)
            return Answer(204)
        if self.command == "PUT":
            if self.headers["If-None-Match"] == "*" and key in objects:
                return error(412, "PreconditionFailed")
            if self.headers["x-amz-copy-source"]:
                return error(501, "NotImplemented")
            self.contents.put(key, body)
            return Answer(headers={"ETag": f'"{hashlib.md5(body).hexdigest()}"'})
        return self.read(objects[key]) if key in objects else error(404, "NoSuchKey")

    def read(self, data: bytes) -> Answer:
        if not (asked := re.fullmatch(r"bytes=(\d*)-(\d*)", self.headers["Range"] or "")):
            return Answer(body=data)
        first = int(asked[1]) if asked[1] else max(0, len(data) - int(asked[2]))
        part = data[first : int(asked[2]) + 1 if asked[1] and asked[2] else None]
        return Answer(206, part, {"Content-Range": f"bytes {first}-{first + len(part) - 1}/{len(data)}"})

    def listing(self, query: dict[str, str]) -> Answer:
        objects, prefix = self.contents.objects, query.get("prefix", "")
        after = query.get("continuation-token") or query.get("start-after", "")
        names = {key for key in objects if key.startswith(prefix)}
        if "delimiter" in query:
            names = {prefix + "".join(key.removeprefix(prefix).partition("/")[:2]) for key in names}
        rest = sorted(name for name in names if name > after)
        page = rest[:PAGE_KEYS]
        items = [
            f"<Contents><Key>{escape(name)}</Key><Size>{len(objects[name])}</Size>"
            "<LastModified>2026-01-01T00:00:00Z</LastModified></Contents>"
            for name in page
            if name in objects
        ]
        items += [f"<CommonPrefixes><Prefix>{escape(name)}</Prefix></CommonPrefixes>" for name in page if name not in objects]
        if len(page) < len(rest):
            items.append(f"<IsTruncated>true</IsTruncated><NextContinuationToken>{page[-1]}</NextContinuationToken>")
        return xml("ListBucketResult", "".join(items))

    def multipart(self, key: str, query: dict[str, str], body: bytes) -> Answer:
        parts = self.contents.parts
        if "uploads" in query and self.command == "GET":
            keys = self.contents.upload_keys
            items = [f"<Upload><Key>{escape(keys[id])}</Key><UploadId>{id}</UploadId></Upload>" for id in parts]
            return xml("ListMultipartUploadsResult", "".join(items))
        if "uploads" in query:
            parts[upload := os.urandom(8).hex()] = {}
            self.contents.upload_keys[upload] = key
            return xml("InitiateMultipartUploadResult", f"<UploadId>{upload}</UploadId>")
        if (upload := query["uploadId"]) not in parts:
            return error(404, "NoSuchUpload")
        if self.command == "PUT":
            parts[upload][int(query["partNumber"])] = body
            return Answer()
        received = parts.pop(upload)
        if self.command == "DELETE":
            return Answer(204)
        self.contents.put(key, b"".join(received[number] for number in sorted(received)))
        return xml("CompleteMultipartUploadResult", "<ETag>0</ETag>")

    def log_message(self, *_: object) -> None:
        pass


class Endpoint(ThreadingHTTPServer):
    request_queue_size = 1024

    def handle_error(self, *_: object) -> None:
        """Nodes are killed in the middle of their requests all the time."""


class Bucket:
    """Starts the server with two endpoints, and writes the file that `up --store` and `backup` take."""

    def __init__(self, settings: Path) -> None:
        endpoints = [Endpoint(("127.0.0.1", 0), Handler) for _ in range(2)]
        self.ports, self.settings = [endpoint.server_port for endpoint in endpoints], settings
        self.urls = [f"http://127.0.0.1:{port}" for port in self.ports]

        def serve() -> None:
            threading.Thread(target=endpoints[0].serve_forever).start()
            endpoints[1].serve_forever()

        self.server = multiprocessing.Process(target=serve, daemon=True)
        self.server.start()
        settings.with_suffix(".secret").write_text("secret")
        settings.write_text(
            f'[store.s3]\nendpoints = {json.dumps(self.urls)}\nbucket = "bucket"\nregion = "local"\n'
            f'access_key_id = "id"\nsecret_key_file = "{settings.with_suffix(".secret")}"\nallow_http = true\n'
        )

    def order(self, **order: object) -> Any:
        link = http.client.HTTPConnection("127.0.0.1", self.ports[0])
        link.request("POST", "/control", json.dumps(order))
        return json.load(link.getresponse())

    def object_count(self) -> int:
        return self.order()

    def forget(self, seconds: float) -> int:
        """Loses the puts of the last seconds, as a power cut does."""
        return self.order(forget={"seconds": seconds})

    def holders(self, samples: list[bytes]) -> list[str]:
        """The objects and unfinished uploads that have one of the samples."""
        return self.order(holders=[sample.hex() for sample in samples])

    @contextlib.contextmanager
    def refusing_deletes(self) -> Iterator[None]:
        self.order(may_delete=False)
        yield
        self.order(may_delete=True)

    @contextlib.contextmanager
    def paused(self) -> Iterator[None]:
        assert self.server.pid
        os.kill(self.server.pid, signal.SIGSTOP)
        try:
            yield
        finally:
            os.kill(self.server.pid, signal.SIGCONT)

    def refuse(self, ports: list[int], refusal: tuple[int, str] | None) -> None:
        """Makes these endpoints answer every request with a status and a code, or serve again."""
        for port in ports:
            self.order(port=port, refuse=refusal)
