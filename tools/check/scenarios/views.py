"""Scenarios of what people are shown: the web view, a draft's review, and a terminal."""

import contextlib
import html
import http.client
import os
import pty
import re
import subprocess

from harness import need

SCRIPT = "<script>alert(1)</script>"


def browse(node, path, body=None, **headers):
    """Returns the status, the headers and the text. The header `X_Y` is sent as `X-Y`."""
    link = http.client.HTTPConnection(node["url"].split("/")[2], timeout=30)
    headers = {name.replace("_", "-"): value for name, value in headers.items()}
    link.request("GET" if body is None else "POST", path, body, {"Content-Type": "application/x-www-form-urlencoded"} | headers)
    with link.getresponse() as response:
        return response.status, response.headers, response.read().decode(errors="replace")


def sign_in(it, node, who):
    """Returns the cookie and the write key."""
    status, headers, key = browse(node, "/sign-in", "", Authorization=f"Bearer {it.rig.tokens[who]}")
    need(status == 200, f"signing in got {status}")
    return headers["Set-Cookie"].partition(";")[0], key


def use_the_web_view(it):
    olga, mallory, node = it.person("olga"), it.person("mallory"), it.rng.choice(it.rig.caches + it.rig.replicas)
    hostile = {
        "page.html": SCRIPT,
        "image.svg": f'<svg xmlns="http://www.w3.org/2000/svg">{SCRIPT}</svg>',
        "<img src=x onerror=alert(1)>": "name",
        "README.md": f"{SCRIPT}\n\n[link](javascript:alert(1))\n\n<img src=x onerror=alert(1)>\n",
    }
    seq = it.put(hostile, message=SCRIPT)
    id, version = it.propose({"new.html": SCRIPT}, mallory, message=SCRIPT)
    it.post(id, "review", mallory, version=version, message=hostile["README.md"])
    it.must(f"/v1/head?min={seq}", node=node)
    (cookie, key), (_, other_key) = sign_in(it, node, olga), sign_in(it, node, mallory)
    for path, body in ("/v1/head", None), (f"/v1/file/{seq}/{it.folder}/page.html", None), (f"/v1/draft/{id}/review", "{}"):
        it.observe(
            "P124",
            "the status of a call to the API with the web view's cookie",
            browse(node, path, body, Cookie=cookie, trunkline_write_key=key)[0],
            401,
            path,
        )
    vote = f"action=approve&retry_id={it.mark()}"
    for forged in {}, {"trunkline_write_key": other_key}, {"Origin": "https://other.example"}:
        browse(node, f"/act/{version}", vote, Cookie=cookie, **forged)
        it.observe(
            "P120 P124",
            "the votes after a request with the cookie and without its write key",
            it.must(f"/v1/draft/{id}")["reviews"],
            [],
            list(forged),
        )
    said = browse(node, f"/act/{version}", vote, Cookie=cookie, trunkline_write_key=key)[2]
    need(it.must(f"/v1/draft/{id}")["reviews"], f"a vote with the write key failed too: {said[:200]}")
    place = f"{seq}/{it.folder}"
    for path in (
        "/",
        f"/change/{seq}",
        f"/tree/{place}",
        f"/tree/{place}/page.html",
        f"/blame/{place}/page.html",
        f"/log/{place}",
        f"/review/{version}",
        "/drafts",
    ):
        status, _, text = browse(node, path, Cookie=cookie)
        need(status == 200, f"{path} got {status}")
        it.observe(
            "P124", "the repository's markup in a page", re.findall(r"<script>alert|<img src=x|href=.javascript:", text), [], path
        )
        it.observe("P114", "whether a page showed the repository without a cookie", "alert" in browse(node, path)[2], False, path)
    for path in f"/raw/{place}/page.html", f"/raw/{place}/image.svg", f"/image/{place}/image.svg", f"/image/{place}/page.html":
        _, headers, text = browse(node, path, Cookie=cookie)
        is_inert = "attachment" in headers.get("Content-Disposition", "") or "sandbox" in headers.get(
            "Content-Security-Policy", ""
        )
        it.observe(
            "P124",
            "whether a file with a script is served so that a browser runs it",
            SCRIPT in text and not is_inert,
            False,
            f"{path}: {dict(headers)}",
        )


def hide_a_line_from_the_reviewer(it):
    hidden = {
        "plain": "HARM\n",
        "long": "x" * 5000 + "HARM\n",
        "longer": "x" * 50_000 + "HARM\n",
        "nul": "\0\nHARM\n",
        "return": "HARM\rfine\n",
        "large": "line\n" * 900_000 + "HARM\n",
        "link": ("symlink", "HARM"),
        "image.svg": "<svg><!-- HARM --></svg>\n",
        "image.png": "HARM\n",
        "README.md": "<!-- HARM -->\n",
    }
    node, olga = it.rig.caches[0], it.person("olga")
    it.put({"old": "old\n"})
    cookie = sign_in(it, node, olga)[0]
    for name, file in hidden.items():
        version = it.propose({name: file})[1]
        page = browse(node, f"/review/{version}", Cookie=cookie)[2]
        is_shown = "HARM" in html.unescape(re.sub(r"<[^>]*>", "", page)) or bool(re.search(r'class="[^"]*\bwarning\b', page))
        it.observe("P79", "whether the review's page shows a new line or warns", is_shown, True, name)
        event, diff = it.command(it.rig.program, "draft", "diff", version)
        it.observe(
            "P79",
            "whether `draft diff` shows a new line or warns",
            b"HARM" in diff or "warning" in event["said"] + diff.decode(errors="replace"),
            True,
            name,
        )


def on_a_terminal(it, *args, cwd):
    ours, theirs = pty.openpty()
    process = subprocess.Popen(
        [it.rig.program, "--no-pager", *map(str, args)],
        stdin=theirs,
        stdout=theirs,
        stderr=theirs,
        cwd=cwd,
        env=it.env | {"TERM": "xterm"},
    )
    os.close(theirs)
    printed = b""
    with contextlib.suppress(OSError):
        while chunk := os.read(ours, 1 << 16):
            printed += chunk
    os.close(ours)
    process.wait()
    return printed


def print_control_characters(it):
    evil = "\x1b]0;owned\x07\u009b31mEVIL"
    first = it.put({"file": "old\n"})
    with it.copy("plain") as work:
        work.commit({f"name{evil}": "mine\n"})
        seq = it.put(
            {"file": f"{evil}\n", f"name{evil}": f"{evil}\n", "link": ("symlink", evil)}, message=evil, change_id=it.mark()
        )
        id, version = it.propose({f"draft{evil}": evil}, message=evil)
        it.post(id, "review", version=version, message=evil)
        file = f":/{it.folder}/file"
        for args in (
            ["land"],
            ["pull"],
            ["status"],
            ["diff"],
            ["show", "-p", seq],
            ["log", "-p", "--stat", "--at", seq],
            ["blame", "--at", seq, file],
            ["cat", file],
            ["ls", "-R", f":/{it.folder}"],
            ["diff", "--from", first],
            ["draft", "list"],
            ["draft", "show", version],
            ["draft", "diff", version],
        ):
            printed = on_a_terminal(it, *args, cwd=work.root)
            it.observe(
                "P125",
                "whether a command printed the repository's control characters",
                b"\x1b]0;" in printed or "\u009b".encode() in printed,
                False,
                args,
            )
            need(b"EVIL" in printed or args == ["diff"], f"{args} printed nothing of the repository: {printed[:200]}")


ALONE = [use_the_web_view, hide_a_line_from_the_reviewer, print_control_characters]
