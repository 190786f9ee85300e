//! What the answers of an S3 server mean. No real server gives these answers on demand.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;

use trunkline_store::{BlobStore, Config, Error};

/// An endpoint that gives these statuses and error codes in turn, and then repeats the last.
fn endpoint(answers: Vec<(u16, &'static str)>) -> String {
    serve(move |number, _| {
        let (status, code) = answers[number.min(answers.len() - 1)];
        (status, format!("<Error><Code>{code}</Code></Error>"))
    })
}

/// An endpoint whose statuses and bodies follow from each request's number and first line.
fn serve(answer: impl Fn(usize, &str) -> (u16, String) + Send + 'static) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for (number, mut link) in listener.incoming().flatten().enumerate() {
            let mut reader = BufReader::new(&link);
            let head = (&mut reader).lines().map_while(Result::ok);
            let head = Vec::from_iter(head.take_while(|line| !line.is_empty()));
            // Closing a connection with unread bytes would reset it.
            let length =
                head.iter().find_map(|it| it.strip_prefix("content-length: ")?.parse().ok());
            reader.read_exact(&mut vec![0; length.unwrap_or(0)]).ok();
            let (status, body) = answer(number, head.first().map_or("", String::as_str));
            let headers = format!("Connection: close\r\nContent-Length: {}", body.len());
            write!(link, "HTTP/1.1 {status} Refused\r\n{headers}\r\n\r\n{body}").ok();
        }
    });
    url
}

fn bucket(endpoints: &[String]) -> BlobStore {
    let secret = tempfile::NamedTempFile::new().unwrap();
    let file = format!(
        "endpoints = {endpoints:?}\nbucket = 'b'\nregion = 'r'\nallow_http = true\n\
         access_key_id = 'id'\nsecret_key_file = {:?}",
        secret.path()
    );
    BlobStore::open(&Config::S3(toml::from_str(&file).unwrap())).unwrap()
}

#[tokio::test]
async fn an_endpoint_without_the_bucket_says_nothing_about_a_key() {
    let (bad, good) = (endpoint(vec![(404, "NoSuchBucket")]), endpoint(vec![(404, "NoSuchKey")]));
    let id = trunkline_model::ObjectId([1; 32]);
    assert!(matches!(bucket(std::slice::from_ref(&bad)).get(id).await, Err(Error::Unavailable(_))));
    assert!(bucket(std::slice::from_ref(&bad)).get_named("name").await.is_err());
    assert!(bucket(&[bad, good]).get(id).await.unwrap().is_none());
}

#[tokio::test]
async fn a_request_outlasts_more_throttling_than_it_has_attempts() {
    let answers = [vec![(503, "SlowDown"); 3], vec![(429, ""), (404, "NoSuchKey")]].concat();
    assert_eq!(bucket(&[endpoint(answers)]).get_named("name").await.unwrap(), None);
}

#[tokio::test]
async fn a_listing_that_fails_with_the_status_200_is_not_an_empty_listing() {
    let list = async |body: &'static str| {
        bucket(&[serve(move |_, _| (200, body.into()))]).list_named("folder").await
    };
    for body in [
        "<Error><Code>InternalError</Code></Error>",
        "<html><body>Sign in</body></html>",
        "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>",
    ] {
        assert!(matches!(list(body).await, Err(Error::Unavailable(_))), "{body}");
    }
    let empty =
        "<?xml version='1.0'?>\n<ListBucketResult xmlns='s3'><Name>b</Name></ListBucketResult>";
    assert!(list(empty).await.unwrap().is_empty());
}

#[tokio::test]
async fn a_404_without_a_reason_counts_only_if_a_listing_lacks_the_key_too() {
    let listing = "<ListBucketResult><Contents><Key>notes/present</Key><Size>1</Size>\
                   <LastModified>2026-01-01T00:00:00Z</LastModified></Contents></ListBucketResult>";
    let store = bucket(&[serve(move |_, request| match request.contains("list-type") {
        true => (200, listing.into()),
        false => (404, String::new()),
    })]);
    assert!(store.get_named("notes/present").await.is_err());
    assert_eq!(store.get_named("notes/absent").await.unwrap(), None);

    let without_route = bucket(&[serve(|_, _| (404, String::new()))]);
    assert!(without_route.get_named("notes/absent").await.is_err());
    assert!(without_route.delete_named("notes/present").await.is_err());
}

#[tokio::test]
async fn a_purge_aborts_the_unfinished_uploads_and_deletes_the_old_versions_of_its_keys_only() {
    use trunkline_model::{ContentId, ObjectId, Tombstone, Tombstones};
    let [purged, other] = [1, 2].map(|byte| BlobStore::key(ObjectId([byte; 32])));
    let expected =
        ["uploadId", "versionId"].map(|id| format!("DELETE /b/{purged}?{id}=7 HTTP/1.1"));
    let (sender, deletions) = std::sync::mpsc::channel();
    let store = bucket(&[serve(move |_, request| {
        let item = |kind, key| format!("<{kind}><Key>{key}</Key><{kind}Id>7</{kind}Id></{kind}>");
        let next_page = "<IsTruncated>true</IsTruncated><NextKeyMarker>next</NextKeyMarker>";
        let answers = [
            ("list-type", "ListBucketResult", String::new()),
            ("key-marker=next", "ListMultipartUploadsResult", item("Upload", &purged)),
            ("uploads", "ListMultipartUploadsResult", item("Upload", &other) + next_page),
            ("versioning", "VersioningConfiguration", "<Status>Enabled</Status>".into()),
            ("versions", "ListVersionsResult", item("Version", &purged) + &item("Version", &other)),
            ("", "DeleteResult", format!("<Deleted><Key>{purged}</Key></Deleted>")),
        ];
        if request.starts_with("DELETE") {
            sender.send(request.to_owned()).unwrap();
        }
        let (_, root, inner) = answers.into_iter().find(|it| request.contains(it.0)).unwrap();
        (200, format!("<{root}>{inner}</{root}>"))
    })]);
    let tombstone = Tombstone::new(ContentId([1; 32]), "key".parse().unwrap());
    store.delete_purged(&Tombstones::from_iter([tombstone])).await.unwrap();
    assert_eq!(Vec::from_iter(deletions.try_iter()), expected);
}

#[tokio::test]
async fn a_purge_finds_the_old_versions_of_a_collected_week_in_a_busy_bucket() {
    use trunkline_model::{ContentId, Tombstone, Tombstones};
    let content = ContentId([1; 32]);
    let key = format!("staging/4/{content}");
    let expected = format!("DELETE /b/{key}?versionId=7 HTTP/1.1");
    let (sender, deletions) = std::sync::mpsc::channel();
    let store = bucket(&[serve(move |number, request| {
        if request.contains("version") && number % 2 == 0 {
            return (503, "<Error><Code>SlowDown</Code></Error>".into());
        } else if request.contains("versionId") {
            sender.send(request.to_owned()).unwrap();
        }
        let week = "<CommonPrefixes><Prefix>staging/4/</Prefix></CommonPrefixes>";
        let version = format!("<Version><Key>{key}</Key><VersionId>7</VersionId></Version>");
        let answers = [
            ("list-type", "ListBucketResult", ""),
            ("uploads", "ListMultipartUploadsResult", ""),
            ("versioning", "VersioningConfiguration", "<Status>Enabled</Status>"),
            ("delimiter", "ListVersionsResult", week),
            ("versions", "ListVersionsResult", &version),
            ("", "DeleteResult", "<Deleted><Key>any</Key></Deleted>"),
        ];
        let (_, root, inner) = answers.into_iter().find(|it| request.contains(it.0)).unwrap();
        (200, format!("<{root}>{inner}</{root}>"))
    })]);
    let tombstones = Tombstones::from_iter([Tombstone::new(content, "key".parse().unwrap())]);
    store.delete_purged(&tombstones).await.unwrap();
    store.delete_hidden_copies(&tombstones).await.unwrap();
    assert_eq!(Vec::from_iter(deletions.try_iter()), [expected.as_str(); 2]);
}
