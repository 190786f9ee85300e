"""A bucket with versioning, as Amazon S3's reference describes it."""

from access_lib import *


class VersionedBucket(Bucket):
    """Each write makes a version. A deletion hides the key from listings, and removes only a version that it names."""

    def __init__(self):
        super().__init__()
        self.versions, self.RequestHandlerClass = {}, VersionedHandler

    def holders(self, secret):
        """The keys of which any version has these bytes."""
        return sorted({key for key, body in list(self.versions.values()) if secret.encode() in body})


class VersionedHandler(BucketHandler):
    def serve(self):
        bucket, url = self.server, urlsplit(self.path)
        query = {name: values[0] for name, values in parse_qs(url.query, keep_blank_values=True).items()}
        action = next((name for name in ("versioning", "versions", "versionId") if name in query), None)
        if not action:
            return super().serve()
        if refusal := bucket.refuse(Request(action, query.get("prefix", ""), self.headers)):
            return self.error(*refusal)
        if action == "versioning":
            return self.answer(200, "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
        if action == "versionId":
            bucket.versions.pop(query["versionId"], None)
            return self.answer(204)
        items = "".join(
            f"<Version><Key>{key}</Key><VersionId>{id}</VersionId></Version>"
            for id, (key, _) in list(bucket.versions.items())
            if key.startswith(query.get("prefix", ""))
        )
        self.answer(200, f"<ListVersionsResult>{items}</ListVersionsResult>")

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = serve

    def s3_put(self, bucket, key, query, body):
        bucket.versions[os.urandom(8).hex()] = key, body
        super().s3_put(bucket, key, query, body)

    def s3_complete(self, bucket, key, query, body):
        bucket.versions[os.urandom(8).hex()] = key, bucket.uploads[query["uploadId"]]
        super().s3_complete(bucket, key, query, body)
