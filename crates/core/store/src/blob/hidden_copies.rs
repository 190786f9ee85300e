//! Erases the copies that a bucket keeps although their key is deleted: the parts of unfinished
//! multipart uploads, and old versions. The crate `object_store` has no calls for listing those.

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

type Failure = Box<dyn std::error::Error + Send + Sync>;

/// One endpoint of a bucket.
pub(super) struct BucketClient {
    pub(super) http: HttpClient,
    pub(super) credentials: AwsCredentialProvider,
    pub(super) region: String,
    pub(super) bucket_url: String,
}

/// The fields that matter in a listing of uploads, in one of versions, and in the state of versioning.
#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct Page {
    upload: Vec<HiddenCopy>,
    version: Vec<HiddenCopy>,
    common_prefixes: Vec<CommonPrefix>,
    status: String,
    is_truncated: bool,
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

/// Aborts the uploads of these objects, even in a week of staging that has no key yet. Call this
/// before deleting the keys, because an upload may still be completed.
pub(super) async fn abort_uploads(
    clients: &[Arc<BucketClient>],
    doomed: &Generations,
) -> Result<(), Error> {
    let object_of = |key: &str| keys::parse_name(key.rsplit('/').next()?);
    let abort = |client: Arc<BucketClient>| async move {
        let root = "ListMultipartUploadsResult";
        for upload in client.list(&[("uploads", "")], root, "upload-id-marker").await?.upload {
            if object_of(&upload.key).is_some_and(|object| doomed.contains(&object)) {
                client.delete(&upload, "uploadId").await?;
            }
        }
        Ok(())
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
        let client = &*client;
        if client.page(&[("versioning", "")], "VersioningConfiguration").await?.status.is_empty() {
            return Ok(());
        }
        let delete_all_of = |key: String| async move {
            for it in client.list_versions(&[("prefix", &key)]).await?.version {
                // The prefix also matches the keys of later generations.
                if it.key == key {
                    client.delete(&it, "versionId").await?;
                }
            }
            Ok(())
        };
        stream::iter(keys_in(&client.areas_with_versions().await?, doomed))
            .map(Ok)
            .try_for_each_concurrent(KEYS_AT_ONCE, delete_all_of)
            .await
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
        let found = self.list_versions(&[("delimiter", "/"), ("prefix", &prefix)]).await?;
        // A server that ignores the delimiter lists the versions themselves.
        let folders = found.common_prefixes.iter().map(|it| &it.prefix);
        let names = folders.chain(found.version.iter().map(|it| &it.key));
        let weeks: BTreeSet<u64> =
            names.filter_map(|name| name.split('/').nth(1)?.parse().ok()).collect();
        Ok(weeks.into_iter().map(Area::Staging).chain([Area::Permanent]).collect())
    }

    async fn list_versions(&self, filter: &[(&str, &str)]) -> Result<Page, String> {
        let query = [filter, &[("versions", "")]].concat();
        self.list(&query, "ListVersionsResult", "version-id-marker").await
    }

    /// Joins all pages of a listing.
    async fn list(
        &self,
        query: &[(&str, &str)],
        root: &str,
        id_marker: &str,
    ) -> Result<Page, String> {
        let (mut copies, mut after) = (Page::default(), (String::new(), String::new()));
        loop {
            let mut markers = vec![("key-marker", after.0.as_str()), (id_marker, &after.1)];
            markers.retain(|(_, value)| !value.is_empty());
            let page = self.page(&[&markers, query].concat(), root).await?;
            copies.upload.extend(page.upload);
            copies.version.extend(page.version);
            copies.common_prefixes.extend(page.common_prefixes);
            let next = (page.next_key_marker, page.next_id_marker);
            match page.is_truncated {
                false => return Ok(copies),
                true if next == after || next.0.is_empty() => {
                    return Err("a listing is cut off".into());
                }
                true => after = next,
            }
        }
    }

    /// A server that does not know the request gives an empty page.
    async fn page(&self, query: &[(&str, &str)], root: &str) -> Result<Page, String> {
        let (status, body) = self.send(Method::GET, "", query).await?;
        match root_of(&body).filter(|_| status.is_success()) {
            Some(found) if found == root => {
                quick_xml::de::from_reader(&body[..]).map_err(|cause| cause.to_string())
            }
            // The server has ignored the query, and has answered another request of S3.
            Some(other) if other.ends_with("Result") => Ok(Page::default()),
            _ if status == StatusCode::NOT_IMPLEMENTED || says(&body, "NoSuchKey") => {
                Ok(Page::default())
            }
            _ => Err(refusal(status, &body)),
        }
    }

    async fn delete(&self, copy: &HiddenCopy, id_name: &str) -> Result<(), String> {
        let (status, body) =
            self.send(Method::DELETE, &format!("/{}", copy.key), &[(id_name, &copy.id)]).await?;
        // Another replica may have been quicker.
        let is_gone =
            ["NoSuchUpload", "NoSuchVersion", "NoSuchKey"].iter().any(|it| says(&body, it));
        if status.is_success() || is_gone { Ok(()) } else { Err(refusal(status, &body)) }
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

fn says(body: &[u8], code: &str) -> bool {
    String::from_utf8_lossy(body).contains(&format!("<Code>{code}<"))
}

fn refusal(status: StatusCode, body: &[u8]) -> String {
    format!("{status}: {:.300}", String::from_utf8_lossy(body))
}
