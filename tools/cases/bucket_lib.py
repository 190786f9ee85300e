"""What these cases share: the harness, and a bucket on loopback that answers as Amazon S3's reference says."""

import re
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qs, unquote, urlsplit

sys.dont_write_bytecode = True
from draft_lib import *
from use_lib import repo_file, said, within

for name in [name for name in os.environ if name.startswith("AWS_") or name.lower().endswith("_proxy")]:
    del os.environ[name]

CONTROL = os.environ.get("CONTROL") == "1"  # Leaves out the trigger, so that a case should hold.
Request = namedtuple("Request", "action key headers")  # For a listing, `key` is the prefix.


def listing(objects, target):
    """The answer to a request that lists the bucket `b`, whose objects are keyed by their URL's path."""
    prefix = parse_qs(urlsplit(target).query).get("prefix", [""])[0]
    keys = [(unquote(path)[len("/b/") :], len(body)) for path, body in sorted(objects.items())]
    items = "".join(
        f"<Contents><Key>{key}</Key><Size>{size}</Size><LastModified>2026-01-01T00:00:00Z</LastModified></Contents>"
        for key, size in keys
        if key.startswith(prefix)
    )
    return f"<ListBucketResult>{items}</ListBucketResult>".encode()


class Bucket(ThreadingHTTPServer):
    """The bucket `b`. A case sets `refuse` to a function from a Request to None or (status, code, message)."""

    daemon_threads, request_queue_size = True, 1024

    def __init__(self, objects=None):
        super().__init__(("127.0.0.1", 0), BucketHandler)
        self.objects, self.uploads, self.seen = {} if objects is None else objects, {}, []
        self.refuse, self.url = lambda request: None, f"http://127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_):
        pass

    def describe(self, path, *others):
        """Writes the bucket's TOML file. It always names the endpoint and the keys."""
        path.with_name("secret").write_text("secret")
        path.write_text(
            f'[store.s3]\nendpoints = {json.dumps([it.url for it in (self, *others)])}\nbucket = "b"\n'
            'region = "r"\naccess_key_id = "id"\nsecret_key_file = "secret"\nallow_http = true\n'
        )
        return path

    def contents(self):
        return [key for key in list(self.objects) if re.match("[0-9a-f]{2}/", key)]


class BucketHandler(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def answer(self, status, body=b"", *headers):
        body = body.encode() if isinstance(body, str) else body
        self.send_response(status)
        for header in [*headers, ("Content-Length", len(body)), ("ETag", '"e"'), ("Last-Modified", self.date_time_string())]:
            self.send_header(*header)
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else body)

    def error(self, status, code, message):
        self.answer(status, f"<Error><Code>{code}</Code><Message>{message}</Message></Error>")

    def serve(self):
        bucket, url = self.server, urlsplit(self.path)
        query = {name: values[0] for name, values in parse_qs(url.query, keep_blank_values=True).items()}
        body, key = self.rfile.read(int(self.headers["Content-Length"] or 0)), unquote(url.path)[len("/b/") :]
        action = (
            "list"
            if "list-type" in query
            else "delete_many"
            if "delete" in query
            else "begin"
            if "uploads" in query
            else {"PUT": "part", "POST": "complete", "DELETE": "abort"}[self.command]
            if "uploadId" in query
            else {"HEAD": "get"}.get(self.command, self.command.lower())
        )
        request = Request(action, query.get("prefix", "") if action == "list" else key, self.headers)
        refusal = bucket.refuse(request)
        bucket.seen.append((time.monotonic(), request, refusal))
        self.error(*refusal) if refusal else getattr(self, "s3_" + action)(bucket, key, query, body)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = serve

    def s3_get(self, bucket, key, query, body):
        found = bucket.objects.get(key)
        if found is None:
            return self.error(404, "NoSuchKey", "The specified key does not exist.")
        if not (asked := re.fullmatch(r"bytes=(\d*)-(\d*)", self.headers["Range"] or "")):
            return self.answer(200, found)
        first = int(asked[1]) if asked[1] else max(0, len(found) - int(asked[2]))
        part = found[first : int(asked[2]) + 1 if asked[1] and asked[2] else None]
        self.answer(206, part, ("Content-Range", f"bytes {first}-{first + len(part) - 1}/{len(found)}"))

    def s3_put(self, bucket, key, query, body):
        bucket.objects[key] = body
        self.answer(200)

    def s3_list(self, bucket, key, query, body):
        """Pages are short, and the first is empty, as S3 allows."""
        prefix, after = query.get("prefix", ""), query.get("continuation-token")
        cut = lambda key: prefix + "".join(key[len(prefix) :].partition("/")[:2]) if "delimiter" in query else key
        names = sorted({cut(key) for key in list(bucket.objects) if key.startswith(prefix)})
        names = [name for name in names if after is None or name > after]
        page = [] if after is None else names[:100]
        items = "".join(
            f"<Contents><Key>{name}</Key><Size>{len(bucket.objects.get(name, b''))}</Size>"
            "<LastModified>2026-01-01T00:00:00Z</LastModified></Contents>"
            for name in page
            if name[-1] != "/"
        )
        items += "".join(f"<CommonPrefixes><Prefix>{name}</Prefix></CommonPrefixes>" for name in page if name[-1] == "/")
        if len(page) < len(names):
            items += f"<IsTruncated>true</IsTruncated><NextContinuationToken>{page[-1] if page else '!'}</NextContinuationToken>"
        self.answer(200, f"<ListBucketResult>{items}</ListBucketResult>")

    def s3_delete(self, bucket, key, query, body):
        bucket.objects.pop(key, None)
        self.answer(204)

    def s3_delete_many(self, bucket, key, query, body):
        keys = re.findall("<Key>(.*?)</Key>", body.decode())
        for name in keys:
            bucket.objects.pop(name, None)
        self.answer(200, "<DeleteResult>" + "".join(f"<Deleted><Key>{key}</Key></Deleted>" for key in keys) + "</DeleteResult>")

    def s3_begin(self, bucket, key, query, body):
        bucket.uploads[id := os.urandom(8).hex()] = b""
        self.answer(200, f"<InitiateMultipartUploadResult><UploadId>{id}</UploadId></InitiateMultipartUploadResult>")

    def s3_part(self, bucket, key, query, body):
        bucket.uploads[query["uploadId"]] += body
        self.answer(200)

    def s3_complete(self, bucket, key, query, body):
        bucket.objects[key] = bucket.uploads.pop(query["uploadId"])
        self.answer(200, "<CompleteMultipartUploadResult><ETag>e</ETag></CompleteMultipartUploadResult>")

    def s3_abort(self, bucket, key, query, body):
        bucket.uploads.pop(query["uploadId"], None)
        self.answer(204)

    def log_message(self, *_):
        pass


def cluster_on(tmp, bucket, *others, replicas=1):
    return Cluster(tmp, replicas=replicas, caches=1, flags=("--store", bucket.describe(tmp / "store.toml", *others)))


def some_files(count, folder="src", size=40):
    return {f"{folder}/{n}.txt": rng.randbytes(size).hex() for n in range(count)}


def node_log(cluster, node):
    return (cluster.dir / node["name"] / "node.log").read_text(errors="replace")


def in_documents(pattern):
    """Whether a guide or a reference page says this. Some cases accept that as a fix."""
    return any(re.search(pattern, page.read_text()) for page in repo_file("docs").rglob("*.md"))


def behind_nginx(tmp, node, listen=""):
    """Starts nginx with its default settings in front of a node, and gives its URL."""
    program = os.environ.get("NGINX_BIN") or shutil.which("nginx")
    need(program, "this needs nginx on PATH, or NGINX_BIN")
    folder, port = Path(tempfile.mkdtemp(dir=tmp)), free_ports()
    paths = "".join(f"{kind}_temp_path {folder}/{kind};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    (folder / "conf").write_text(
        f"{'user root;' * (os.geteuid() == 0)} daemon off; master_process off; pid {folder}/pid; events {{}} "
        f"http {{ access_log {folder}/access; {paths} server {{ listen 127.0.0.1:{port} {listen}; "
        f"location / {{ proxy_pass {node['url']}; }} }} }}"
    )
    subprocess.Popen([program, "-e", folder / "errors", "-c", folder / "conf"])
    until((folder / "pid").exists, "nginx to start")
    return f"http://127.0.0.1:{port}"
