//! What the answers of an S3 server mean. No real server gives these answers on demand.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::sync::{Arc, Mutex};

use trunkline_model::{ContentId, Mode, ObjectId, Tombstone, Tombstones, pack_content};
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
            let headers = format!("Connection: close\r\nETag: e\r\nContent-Length: {}", body.len());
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
    let id = ObjectId([1; 32]);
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

const SECRET: ContentId = ContentId([1; 32]);

fn purge_of(content: ContentId) -> Tombstones {
    Tombstones::from_iter([Tombstone::new(content, "key".parse().unwrap())])
}

/// A hidden copy: `Upload` or `Version`, and its key.
type Hidden = Arc<Mutex<Vec<(&'static str, String)>>>;

fn parameter(request: &str, name: &str) -> Option<String> {
    let value =
        request.split(['?', '&', ' ']).find_map(|it| it.strip_prefix(name)?.strip_prefix('='));
    value.map(|value| value.replace("%2F", "/"))
}

fn xml(root: &str, inner: &str) -> (u16, String) {
    (200, format!("<{root}>{inner}</{root}>"))
}

/// A bucket with versioning, which lists one hidden copy on each page. `quirk` may answer in its place.
fn bucket_with(
    hidden: &Hidden,
    quirk: impl Fn(usize, &str) -> Option<(u16, String)> + Send + 'static,
) -> BlobStore {
    let hidden = hidden.clone();
    let list = |hidden: &[(&str, String)], kind: &str, root, request: &str| {
        let [prefix, after] = ["prefix", "key-marker"].map(|it| parameter(request, it));
        let is_wanted = |key: &String| {
            key.starts_with(prefix.as_deref().unwrap_or("")) && Some(key) > after.as_ref()
        };
        let keys = hidden.iter().filter(|it| it.0 == kind).map(|it| &it.1);
        let page = keys.filter(|key| is_wanted(key)).min().map(|key| {
            format!(
                "<{kind}><Key>{key}</Key><{kind}Id>7</{kind}Id></{kind}>\
                 <IsTruncated>true</IsTruncated><NextKeyMarker>{key}</NextKeyMarker>"
            )
        });
        xml(root, &page.unwrap_or_default())
    };
    bucket(&[serve(move |number, request| {
        if let Some(answer) = quirk(number, request) {
            return answer;
        }
        let (mut hidden, has) = (hidden.lock().unwrap(), |name| parameter(request, name).is_some());
        if request.starts_with("DELETE") {
            let kind = if has("uploadId") { "Upload" } else { "Version" };
            hidden.retain(|it| it.0 != kind || !request.contains(&format!("/b/{}?", it.1)));
            (204, String::new())
        } else if has("list-type") {
            xml("ListBucketResult", "")
        } else if has("uploads") {
            list(&hidden, "Upload", "ListMultipartUploadsResult", request)
        } else if has("versioning") {
            xml("VersioningConfiguration", "<Status>Enabled</Status>")
        } else if has("versions") {
            list(&hidden, "Version", "ListVersionsResult", request)
        } else {
            xml("DeleteResult", "<Deleted><Key>any</Key></Deleted>")
        }
    })])
}

fn copies_of(keys: &[String]) -> Hidden {
    let both = |key: &String| ["Upload", "Version"].map(|kind| (kind, key.clone()));
    Arc::new(Mutex::new(keys.iter().flat_map(both).collect()))
}

#[tokio::test]
async fn a_purge_aborts_the_unfinished_uploads_and_deletes_the_old_versions_of_its_keys_only() {
    let secret = BlobStore::key(SECRET.into());
    let others = [BlobStore::key(ObjectId([0; 32])), format!("{secret}.1")];
    let hidden = copies_of(&[&others[..], &[secret]].concat());
    bucket_with(&hidden, |_, _| None).delete_purged(&purge_of(SECRET)).await.unwrap();
    assert_eq!(*hidden.lock().unwrap(), *copies_of(&others).lock().unwrap());
}

#[tokio::test]
async fn a_purge_finds_the_hidden_copies_of_a_collected_week_in_a_busy_bucket() {
    for is_whole_purge in [true, false] {
        let hidden = copies_of(&[format!("staging/4/{SECRET}")]);
        let store = bucket_with(&hidden, |number, request| {
            let slow_down = (503, "<Error><Code>SlowDown</Code></Error>".into());
            (request.contains("version") && number % 2 == 0).then_some(slow_down)
        });
        match is_whole_purge {
            true => store.delete_purged(&purge_of(SECRET)).await.unwrap(),
            false => store.delete_hidden_copies(&purge_of(SECRET)).await.unwrap(),
        }
        assert_eq!(*hidden.lock().unwrap(), []);
    }
}

/// The upload is the first write of its week, and is cut off.
#[tokio::test]
async fn a_purge_aborts_the_uploads_that_are_listed_only_by_their_whole_key() {
    let noise = Vec::from_iter((0..9000).map(|_| rand::random::<u8>()));
    let object = pack_content(&noise, Mode::File).1.remove(0);
    let hidden = copies_of(&[BlobStore::key(object.id()), format!("staging/4/{}", object.id())]);
    let has_week = Mutex::new(false);
    let store = bucket_with(&hidden, move |_, request| {
        let mut has_week = has_week.lock().unwrap();
        *has_week |= request.starts_with("PUT /b/staging/4/");
        let week = "<CommonPrefixes><Prefix>staging/4/</Prefix></CommonPrefixes>";
        match request.split(' ').next().unwrap() {
            "PUT" => Some((200, String::new())),
            "POST" if request.contains("uploads") => Some((403, String::new())),
            "GET" if request.contains("reopened") => Some((404, "NoSuchKey".into())),
            "GET" if request.contains("list-type") && *has_week => {
                Some(xml("ListBucketResult", week))
            }
            "GET" if request.contains("uploads") && !request.contains("prefix") => {
                Some(xml("ListMultipartUploadsResult", ""))
            }
            _ => None,
        }
    });
    assert!(store.stage_all(4, vec![object.clone()]).await.is_err());
    store.delete_purged(&purge_of(ContentId(object.id().0))).await.unwrap();
    assert_eq!(*hidden.lock().unwrap(), []);
}

#[tokio::test]
async fn an_answer_that_is_not_understood_fails_a_purge() {
    let key = BlobStore::key(SECRET.into());
    let generation = format!("<Version><Key>{key}</Key><Generation>7</Generation></Version>");
    let error = |status, code| (status, format!("<Error><Code>{code}</Code></Error>"));
    for (request_with, answer) in [
        ("versions=", xml("ListBucketResult", &generation)),
        ("versions=", xml("ListBucketResult", "")),
        ("versions=", xml("ListVersionsResult", &generation)),
        ("versions=", xml("ListVersionsResult", "<IsTruncated>true</IsTruncated>")),
        ("versions=", xml("ListVersionsResult", "<NextKeyMarker>next</NextKeyMarker>")),
        ("versions=", (200, "<ListVersionsResult><Name>b</Name>".into())),
        ("versions=", error(501, "NotImplemented")),
        ("versioning=", xml("VersioningResult", "<Status>Enabled</Status>")),
        ("versioning=", error(200, "NoSuchKey")),
        ("uploads=", xml("ListUploadsResult", "")),
        ("uploads=", error(501, "NotImplemented")),
        ("key-marker=", error(404, "NoSuchKey")),
        ("uploadId=", (204, String::new())),
        ("versionId=", (204, String::new())),
    ] {
        let case = format!("{request_with} {answer:?}");
        let store = bucket_with(&copies_of(std::slice::from_ref(&key)), move |_, request| {
            request.contains(request_with).then(|| answer.clone())
        });
        assert!(store.delete_purged(&purge_of(SECRET)).await.is_err(), "{case}");
        assert!(store.delete_hidden_copies(&purge_of(SECRET)).await.is_err(), "{case}");
    }
}
