//! Erases the copies that a bucket keeps although their key is deleted: the parts of unfinished
//! multipart uploads, and old versions. The crate `object_store` has no calls for listing those.

use std::collections::HashSet;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::{AwsAuthorizer, AwsCredentialProvider};
use object_store::client::{HttpClient, HttpRequest, HttpRequestBody};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use quick_xml::events::Event;
use reqwest::{Method, StatusCode};
use serde::Deserialize;
use tokio::time::timeout;
use trunkline_model::ObjectId;

use super::endpoints::TIMEOUT;
use super::{Error, keys};

const KEYS_AT_ONCE: usize = 16;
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
    status: String,
    is_truncated: bool,
    next_key_marker: String,
    #[serde(rename = "NextUploadIdMarker", alias = "NextVersionIdMarker")]
    next_id_marker: String,
}

#[derive(Deserialize)]
struct HiddenCopy {
    #[serde(rename = "Key")]
    key: String,
    #[serde(rename = "UploadId", alias = "VersionId")]
    id: String,
}

/// Aborts the uploads of these keys' objects, even in a week of staging that has no key yet. Call this
/// before deleting the keys, because an upload may still be completed.
pub(super) async fn abort_uploads(
    clients: &[Arc<BucketClient>],
    keys: &[String],
) -> Result<(), Error> {
    let object_of = |key: &str| keys::parse_name(key.rsplit('/').next()?);
    let doomed =
        &HashSet::<(ObjectId, u32)>::from_iter(keys.iter().filter_map(|key| object_of(key)));
    let abort = |client: Arc<BucketClient>| async move {
        let root = "ListMultipartUploadsResult";
        for upload in client.list("uploads", root, "upload-id-marker", "").await? {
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

/// Deletes every version of these keys, if the bucket has ever kept versions.
pub(super) async fn delete_versions(
    clients: &[Arc<BucketClient>],
    keys: &[String],
) -> Result<(), Error> {
    let delete = |client: Arc<BucketClient>| async move {
        let client = &*client;
        if client.page(&[("versioning", "")], "VersioningConfiguration").await?.status.is_empty() {
            return Ok(());
        }
        let delete_all_of = |key: String| async move {
            for it in
                client.list("versions", "ListVersionsResult", "version-id-marker", &key).await?
            {
                // The prefix also matches the keys of later generations.
                if it.key == key {
                    client.delete(&it, "versionId").await?;
                }
            }
            Ok(())
        };
        stream::iter(keys.to_vec())
            .map(Ok)
            .try_for_each_concurrent(KEYS_AT_ONCE, delete_all_of)
            .await
    };
    let purpose = "delete old versions, which takes s3:GetBucketVersioning, s3:ListBucketVersions \
                   and s3:DeleteObjectVersion";
    through_any(clients, purpose, delete).await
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
    async fn list(
        &self,
        kind: &str,
        root: &str,
        id_marker: &str,
        prefix: &str,
    ) -> Result<Vec<HiddenCopy>, String> {
        let (mut copies, mut after) = (Vec::new(), (String::new(), String::new()));
        loop {
            let mut query =
                vec![("prefix", prefix), ("key-marker", &after.0), (id_marker, &after.1)];
            query.retain(|(_, value)| !value.is_empty());
            query.push((kind, ""));
            let page = self.page(&query, root).await?;
            copies.extend(page.upload.into_iter().chain(page.version));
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
