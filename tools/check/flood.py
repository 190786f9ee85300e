"""Floods one node with one token: `flood.py URL`, with the token in TRUNKLINE_TOKEN. It runs until it is killed."""

import asyncio
import base64
import contextlib
import json
import os
import re
import sys

HOST, PORT = sys.argv[1].split("/")[2].split(":")


def request(line, body=b""):
    token = os.environ["TRUNKLINE_TOKEN"]
    return f"{line} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body


async def repeat(sent, reads_answers):
    while True:
        with contextlib.suppress(OSError, EOFError):
            reader, writer = await asyncio.open_connection(HOST, PORT)
            with contextlib.closing(writer):
                while True:
                    writer.write(sent)
                    if not reads_answers:
                        await asyncio.sleep(60)
                    headers = await reader.readuntil(b"\r\n\r\n")
                    await reader.readexactly(int(re.search(rb"(?i)content-length: (\d+)", headers)[1]))
        await asyncio.sleep(0.1)


async def flood():
    # The land deletes a file that does not exist, so it passes through the log and is then refused.
    changes = [{"path": "flood", "base64": base64.b64encode(os.urandom(190_000)).decode()}, {"path": "absent", "delete": True}]
    land = request("POST /v1/land", json.dumps({"change_id": "flood", "base": 0, "changes": changes}).encode())
    unread = [request(f"GET {path}") for path in ("/v1/watch?from=1", "/v1/drafts/watch?from=1", "/v1/tree/head/?recursive=true")]
    await asyncio.gather(*[repeat(land, True) for _ in range(200)], *[repeat(it, False) for it in unread * 30])


asyncio.run(flood())
