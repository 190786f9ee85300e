//! Erases the copies that a bucket keeps although their key is deleted: the parts of unfinished
//! multipart uploads, and old versions. The crate `object_store` has no calls for listing those.
//!
//! No read can check this work. So a copy counts as gone only once a whole listing lacks it, and any
//! answer that is not understood fails the erasure.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::{AwsAuthorizer, AwsCredentialProvider};
use object_store::client::{HttpClient, HttpRequest, HttpRequestBody};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use quick_xml::events::Event;
use reqwest::{Method, StatusCode};
use serde::Deserialize;
use tokio::time::{sleep, timeout};
use trunkline_model::ObjectId;

use super::endpoints::TIMEOUT;
use super::{Area, Error, keys, staging};

const KEYS_AT_ONCE: usize = 16;
/// A busy server gets a request again after each of these pauses, so that it does not fail a whole pass.
const RETRY_PAUSES_MS: [u64; 7] = [50, 100, 200, 400, 800, 1600, 3200];
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');

const UNLISTED_UPLOADS: &str = "the bucket takes multipart uploads, but cannot list the unfinished \
    ones. If an interrupted put leaves its earlier value intact, clear those uploads on the server and \
    set `atomic_puts = true`. Otherwise move to another bucket";

const UPLOADS: Listing = Listing {
    call: "uploads",
    root: "ListMultipartUploadsResult",
    id: "uploadId",
    id_marker: "upload-id-marker",
};
const VERSIONS: Listing = Listing {
    call: "versions",
    root: "ListVersionsResult",
    id: "versionId",
    id_marker: "version-id-marker",
};

/// The names with which S3 lists and deletes one kind of hidden copy.
struct Listing {
    call: &'static str,
    root: &'static str,
    id: &'static str,
    id_marker: &'static str,
}

type Failure = Box<dyn std::error::Error + Send + Sync>;

/// One endpoint of a bucket.
pub(super) struct BucketClient {
    pub(super) http: HttpClient,
    pub(super) credentials: AwsCredentialProvider,
    pub(super) region: String,
    pub(super) bucket_url: String,
    /// Whether large objects are written as multipart uploads, which can be left unfinished.
    pub(super) begins_uploads: bool,
}

/// The fields that matter in a listing of uploads, in one of versions, and in the state of versioning.
#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct Page {
    #[serde(rename = "Upload", alias = "Version")]
    copies: Vec<HiddenCopy>,
    common_prefixes: Vec<CommonPrefix>,
    status: String,
    is_truncated: Option<bool>,
    next_key_marker: String,
    #[serde(rename = "NextUploadIdMarker", alias = "NextVersionIdMarker")]
    next_id_marker: String,
}

#[derive(Deserialize)]
struct CommonPrefix {
    #[serde(rename = "Prefix")]
    prefix: String,
}

#[derive(Deserialize)]
struct HiddenCopy {
    #[serde(rename = "Key")]
    key: String,
    #[serde(rename = "UploadId", alias = "VersionId")]
    id: String,
}

/// Objects, each with the generation of a key that it has had.
pub(super) type Generations = BTreeSet<(ObjectId, u32)>;

/// Aborts the uploads of these objects, in `areas` and in any other that the bucket shows. Call this
/// before deleting the keys, because an upload may still be completed.
pub(super) async fn abort_uploads(
    clients: &[Arc<BucketClient>],
    areas: &[Area],
    doomed: &Generations,
) -> Result<(), Error> {
    let is_doomed = |key: &String| {
        let object = key.rsplit('/').next().and_then(keys::parse_name);
        object.is_some_and(|object| doomed.contains(&object))
    };
    let abort = |client: Arc<BucketClient>| async move {
        let Some(all) = client.list_if_offered(&UPLOADS, &[]).await? else { return Ok(()) };
        // After a restart, MinIO lists an upload only if the prefix is its whole key.
        let mut keys = BTreeSet::from_iter(keys_in(areas, doomed));
        keys.extend(all.copies.into_iter().map(|upload| upload.key).filter(is_doomed));
        client.erase_all(&UPLOADS, Vec::from_iter(keys)).await
    };
    let purpose = "abort unfinished uploads, which takes s3:ListBucketMultipartUploads and \
                   s3:AbortMultipartUpload";
    through_any(clients, purpose, abort).await
}

/// Deletes every version of these objects, if the bucket has ever kept versions.
pub(super) async fn delete_versions(
    clients: &[Arc<BucketClient>],
    doomed: &Generations,
) -> Result<(), Error> {
    let delete = |client: Arc<BucketClient>| async move {
        let versioning = client.page(&[("versioning", "")], "VersioningConfiguration").await?;
        if versioning.is_none_or(|it| it.status.is_empty()) {
            return Ok(());
        }
        client.erase_all(&VERSIONS, keys_in(&client.areas_with_versions().await?, doomed)).await
    };
    let purpose = "delete old versions, which takes s3:GetBucketVersioning, s3:ListBucketVersions \
                   and s3:DeleteObjectVersion";
    through_any(clients, purpose, delete).await
}

/// The keys of these objects in each of these areas.
pub(super) fn keys_in(areas: &[Area], objects: &Generations) -> Vec<String> {
    let keys = |&area: &Area| objects.iter().map(move |&(id, generation)| area.key(id, generation));
    areas.iter().flat_map(keys).collect()
}

async fn through_any<F: Future<Output = Result<(), String>>>(
    clients: &[Arc<BucketClient>],
    purpose: &str,
    work: impl Fn(Arc<BucketClient>) -> F,
) -> Result<(), Error> {
    let mut outcome = Ok(());
    for client in clients {
        outcome = work(client.clone()).await;
        if outcome.is_ok() {
            break;
        }
    }
    outcome.map_err(|cause| Error::Unavailable(format!("cannot {purpose}: {cause}")))
}

impl BucketClient {
    /// A plain listing leaves out each week whose keys have all been deleted.
    async fn areas_with_versions(&self) -> Result<Vec<Area>, String> {
        let prefix = format!("{}/", staging::PREFIX);
        let found = self.list(&VERSIONS, &[("delimiter", "/"), ("prefix", &prefix)]).await?;
        // A server that ignores the delimiter lists the versions themselves.
        let folders = found.common_prefixes.iter().map(|it| &it.prefix);
        let names = folders.chain(found.copies.iter().map(|it| &it.key));
        let weeks: BTreeSet<u64> =
            names.filter_map(|name| name.split('/').nth(1)?.parse().ok()).collect();
        Ok(weeks.into_iter().map(Area::Staging).chain([Area::Permanent]).collect())
    }

    async fn erase_all(&self, kind: &Listing, keys: Vec<String>) -> Result<(), String> {
        let erase = |key: String| async move { self.erase(kind, &key).await };
        stream::iter(keys).map(Ok).try_for_each_concurrent(KEYS_AT_ONCE, erase).await
    }

    async fn erase(&self, kind: &Listing, key: &str) -> Result<(), String> {
        let copies = async || {
            let mut copies = self.list(kind, &[("prefix", key)]).await?.copies;
            // The prefix also matches the keys of later generations.
            copies.retain(|copy| copy.key == key);
            Ok::<_, String>(copies)
        };
        let found = copies().await?;
        for copy in &found {
            self.delete(copy, kind.id).await?;
        }
        // A server that ignores the id in a deletion also answers with success.
        if !found.is_empty() && !copies().await?.is_empty() {
            return Err(format!(
                "the bucket still lists {} of {key} after their deletion",
                kind.call
            ));
        }
        Ok(())
    }

    async fn list(&self, kind: &Listing, filter: &[(&str, &str)]) -> Result<Page, String> {
        self.list_if_offered(kind, filter).await?.ok_or_else(|| {
            format!(
                "the bucket has {}, but does not list them in a {} as Amazon S3 does; move to a \
                 bucket that does, or that has never had versioning",
                kind.call, kind.root
            )
        })
    }

    /// Joins all pages of a listing. Gives `None` if the server lacks the call.
    async fn list_if_offered(
        &self,
        kind: &Listing,
        filter: &[(&str, &str)],
    ) -> Result<Option<Page>, String> {
        const CUT_OFF: &str = "a listing is cut off";
        let (mut whole, mut after) = (Page::default(), (String::new(), String::new()));
        loop {
            let mut markers = vec![("key-marker", after.0.as_str()), (kind.id_marker, &after.1)];
            markers.retain(|(_, value)| !value.is_empty());
            let query = [&markers, filter, &[(kind.call, "")]].concat();
            let Some(page) = self.page(&query, kind.root).await? else {
                return if markers.is_empty() { Ok(None) } else { Err(CUT_OFF.into()) };
            };
            whole.copies.extend(page.copies);
            whole.common_prefixes.extend(page.common_prefixes);
            let next = (page.next_key_marker, page.next_id_marker);
            match page.is_truncated.unwrap_or(!next.0.is_empty()) {
                false => return Ok(Some(whole)),
                true if next == after || next.0.is_empty() => return Err(CUT_OFF.into()),
                true => after = next,
            }
        }
    }

    /// Gives `None` if the server lacks the call.
    async fn page(&self, query: &[(&str, &str)], root: &str) -> Result<Option<Page>, String> {
        let (status, body) = self.send(Method::GET, "", query).await?;
        match (status, root_of(&body).as_deref()) {
            (StatusCode::OK, Some(found)) if found == root => {
                quick_xml::de::from_reader(&body[..]).map(Some).map_err(|cause| cause.to_string())
            }
            (StatusCode::NOT_IMPLEMENTED, _) if root == UPLOADS.root && self.begins_uploads => {
                Err(UNLISTED_UPLOADS.into())
            }
            (StatusCode::NOT_IMPLEMENTED, _) => Ok(None),
            // Other servers take the request for the one that it resembles: for a read of the empty key,
            // a listing of keys, or the start of an upload.
            (StatusCode::NOT_FOUND, _) if says(&body, "NoSuchKey") => Ok(None),
            (StatusCode::OK, Some("ListBucketResult" | "InitiateMultipartUploadResult"))
                if !names_hidden_copy(&body) =>
            {
                Ok(None)
            }
            _ => Err(unexpected(status, &body)),
        }
    }

    async fn delete(&self, copy: &HiddenCopy, id_name: &str) -> Result<(), String> {
        let (status, body) =
            self.send(Method::DELETE, &format!("/{}", copy.key), &[(id_name, &copy.id)]).await?;
        // Another replica may have been quicker.
        let is_gone =
            ["NoSuchUpload", "NoSuchVersion", "NoSuchKey"].iter().any(|it| says(&body, it));
        if status.is_success() || is_gone { Ok(()) } else { Err(unexpected(status, &body)) }
    }

    async fn send(
        &self,
        method: Method,
        path: &str,
        query: &[(&str, &str)],
    ) -> Result<(StatusCode, Bytes), String> {
        for pause_ms in RETRY_PAUSES_MS {
            let answer = self.send_once(method.clone(), path, query).await?;
            if !matches!(answer.0.as_u16(), 429 | 500 | 503) {
                return Ok(answer);
            }
            sleep(Duration::from_millis(pause_ms)).await;
        }
        self.send_once(method, path, query).await
    }

    async fn send_once(
        &self,
        method: Method,
        path: &str,
        query: &[(&str, &str)],
    ) -> Result<(StatusCode, Bytes), String> {
        let pair = |(name, value): &(&str, &str)| {
            format!("{name}={}", utf8_percent_encode(value, ESCAPED))
        };
        let url = format!(
            "{}{path}?{}",
            self.bucket_url,
            Vec::from_iter(query.iter().map(pair)).join("&")
        );
        let exchange = async {
            let mut request = HttpRequest::new(HttpRequestBody::empty());
            (*request.method_mut(), *request.uri_mut()) = (method, url.parse()?);
            let credential = self.credentials.get_credential().await?;
            AwsAuthorizer::new(&credential, "s3", &self.region)
                .try_authorize(&mut request, None)?;
            let response = self.http.execute(request).await?;
            Ok::<_, Failure>((response.status(), response.into_body().bytes().await?))
        };
        let outcome =
            timeout(TIMEOUT, exchange).await.map_err(|_| format!("no answer in {TIMEOUT:?}"))?;
        outcome.map_err(|cause| cause.to_string())
    }
}

fn root_of(body: &[u8]) -> Option<String> {
    let mut reader = quick_xml::Reader::from_reader(body);
    loop {
        match reader.read_event().ok()? {
            Event::Start(tag) | Event::Empty(tag) => return Some(tag.local_name().as_ref().into()),
            Event::Eof => return None,
            _ => {}
        }
    }
}

fn names_hidden_copy(body: &[u8]) -> bool {
    !quick_xml::de::from_reader(body).is_ok_and(|page: Page| page.copies.is_empty())
}

fn says(body: &[u8], code: &str) -> bool {
    String::from_utf8_lossy(body).contains(&format!("<Code>{code}<"))
}

fn unexpected(status: StatusCode, body: &[u8]) -> String {
    format!("the bucket answers {status}: {:.300}", String::from_utf8_lossy(body))
}
