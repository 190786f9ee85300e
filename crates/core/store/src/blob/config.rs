//! Where the blob store is, and how a node connects to it.

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, Checksum};
use object_store::client::HttpConnector;
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use object_store::{ClientOptions, ObjectStore, RetryConfig};
use serde::{Deserialize, Serialize};

use super::Error;
use super::checked_http::CheckingConnector;
use super::folder::{self, Folder};
use super::hidden_copies::BucketClient;

/// In TOML, `[store]` with `folder = "..."`, or a table `[store.s3]`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Config {
    /// A folder that every node can reach, created if need be.
    Folder(PathBuf),
    /// A bucket behind the S3 API.
    S3(S3Config),
}

/// A bucket behind the S3 API.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct S3Config {
    /// URLs that all serve the bucket. Requests are spread over those that answer.
    pub endpoints: Vec<String>,
    /// The name of the bucket, which must exist.
    pub bucket: String,
    /// The region that requests are signed for.
    pub region: String,
    /// The id of the access key. Without it, credentials come from the usual `AWS_*` variables.
    pub access_key_id: Option<String>,
    /// A file that holds the key's secret, so that this configuration holds none.
    pub secret_key_file: Option<PathBuf>,
    /// Allows `http://` endpoints, which carry contents in the clear.
    #[serde(default)]
    pub allow_http: bool,
    /// Set this if an interrupted PUT always leaves the key unchanged, as on AWS. Never set it for
    /// Garage. Without it, larger objects are written as multipart uploads, which take three
    /// requests.
    #[serde(default)]
    pub atomic_puts: bool,
    /// Sends a SHA-256 checksum with each upload. Turn it on for a bucket with Object Lock, which takes
    /// no upload without one. It is off because some other stores refuse the checksum, and every read is
    /// verified anyway. See `journal/181-a-second-blob-store.md`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub checksums: bool,
    /// How many reads this node may have under way at once, and likewise plain and multipart writes.
    #[serde(default = "S3Config::default_requests_max")]
    pub requests_max: usize,
}

/// Garage writes an object up to this size in one step. A larger PUT first replaces the old
/// version. If the PUT is interrupted then, Garage also withdraws the new version, and neither
/// remains.
const GARAGE_INLINE_BYTES_MAX: usize = 3071;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

/// A store's endpoints and concurrency limits.
pub(super) struct Backend {
    pub(super) endpoints: Vec<Arc<dyn ObjectStore>>,
    pub(super) bucket_clients: Vec<Arc<BucketClient>>,
    pub(super) reads_max: usize,
    pub(super) writes_max: usize,
    pub(super) folder: Option<Folder>,
    pub(super) plain_put_bytes_max: usize,
}

impl Backend {
    pub(super) fn behind(endpoints: Vec<Arc<dyn ObjectStore>>) -> Self {
        let concurrency = S3Config::default_requests_max();
        Backend {
            endpoints,
            bucket_clients: Vec::new(),
            reads_max: concurrency,
            writes_max: concurrency,
            folder: None,
            plain_put_bytes_max: usize::MAX,
        }
    }
}

impl Config {
    /// A hash of where the store is. Keys and limits do not change it.
    pub(super) fn location(&self) -> u64 {
        let text = match self {
            Config::Folder(path) => {
                // Each node names the folder from its own, and a folder that is down cannot be resolved.
                let mut plain = PathBuf::new();
                for part in path {
                    if part != ".." || !plain.pop() {
                        plain.push(part);
                    }
                }
                plain.display().to_string()
            }
            Config::S3(s3) => format!("{} {}", s3.bucket, s3.endpoints.join(" ")),
        };
        xxhash_rust::xxh3::xxh3_64(text.as_bytes())
    }

    pub(super) fn connect(
        &self,
        open_folder: impl Fn(&Path) -> io::Result<Folder>,
    ) -> Result<Backend, Error> {
        match self {
            Config::Folder(path) => open_folder(path).and_then(folder_backend).map_err(|cause| {
                Error::Config(format!("cannot use the folder {}: {cause}", path.display()))
            }),
            Config::S3(s3) if s3.endpoints.is_empty() || s3.requests_max == 0 => {
                Err(Error::Config("give at least one endpoint, and requests_max above 0".into()))
            }
            Config::S3(s3) => {
                s3.endpoints.iter().map(|url| s3.open(url)).collect::<Result<_, _>>().map(
                    |(endpoints, bucket_clients)| Backend {
                        endpoints,
                        bucket_clients,
                        reads_max: s3.requests_max,
                        writes_max: s3.requests_max,
                        folder: None,
                        plain_put_bytes_max: if s3.atomic_puts {
                            usize::MAX
                        } else {
                            GARAGE_INLINE_BYTES_MAX
                        },
                    },
                )
            }
        }
    }
}

fn folder_backend(folder: Folder) -> io::Result<Backend> {
    let mut endpoints = Vec::<Arc<dyn ObjectStore>>::new();
    // A node does without the general client, which would make the folder again if it has just gone.
    if !folder.is_guarded() {
        let prefix =
            object_store::path::Path::from_absolute_path(&folder.path).map_err(io::Error::other)?;
        endpoints.push(Arc::new(PrefixStore::new(LocalFileSystem::new().with_fsync(true), prefix)));
    }
    Ok(Backend {
        endpoints,
        bucket_clients: Vec::new(),
        reads_max: folder::READ_THREADS,
        writes_max: folder::THREADS,
        folder: Some(folder),
        plain_put_bytes_max: usize::MAX,
    })
}

impl S3Config {
    /// The default for [`Self::requests_max`].
    pub fn default_requests_max() -> usize {
        128
    }

    /// Takes from the environment only credentials, and none that would alter those of the file. Any
    /// other `AWS_*` variable could send the objects elsewhere.
    fn credentials_from(
        &self,
        variables: impl Iterator<Item = (OsString, OsString)>,
    ) -> AmazonS3Builder {
        use AmazonS3ConfigKey::*;
        let is_wanted = |key: &AmazonS3ConfigKey| match key {
            AccessKeyId => self.access_key_id.is_none(),
            SecretAccessKey
            | Token
            | WebIdentityTokenFile
            | RoleArn
            | RoleSessionName
            | StsEndpoint
            | ContainerCredentialsRelativeUri
            | ContainerCredentialsFullUri
            | ContainerAuthorizationTokenFile
            | MetadataEndpoint
            | ImdsV1Fallback => self.secret_key_file.is_none(),
            _ => false,
        };
        let settings = variables.filter_map(|(name, value)| {
            let name = name.to_str().filter(|name| name.starts_with("AWS_"))?;
            Some((
                name.to_ascii_lowercase().parse().ok().filter(is_wanted)?,
                value.into_string().ok()?,
            ))
        });
        settings
            .fold(AmazonS3Builder::new(), |builder, (key, value)| builder.with_config(key, value))
    }

    fn open(&self, endpoint: &str) -> Result<(Arc<dyn ObjectStore>, Arc<BucketClient>), Error> {
        let is_plain = endpoint.starts_with("http://");
        if !(endpoint.starts_with("https://") || is_plain && self.allow_http) {
            return Err(Error::Config(format!(
                "the endpoint {endpoint} is not https://; use that, or http:// with allow_http"
            )));
        }
        // This fails only if the process has chosen its provider already.
        #[allow(deprecated, reason = "ring is the provider of the whole project")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let client = ClientOptions::new()
            .with_allow_http(is_plain)
            .with_no_system_certificates(is_plain)
            .with_connect_timeout(CONNECT_TIMEOUT);
        let wrong = |cause: object_store::Error| Error::Config(cause.to_string());
        let http = CheckingConnector.connect(&client).map_err(wrong)?;
        let mut builder = self
            .credentials_from(std::env::vars_os())
            .with_client_options(client)
            .with_http_connector(CheckingConnector)
            .with_endpoint(endpoint)
            .with_bucket_name(&self.bucket)
            .with_region(&self.region)
            // Our own retries can go to another endpoint.
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });
        if self.checksums {
            builder = builder.with_checksum_algorithm(Checksum::SHA256);
        }
        if let Some(id) = &self.access_key_id {
            builder = builder.with_access_key_id(id);
        }
        if let Some(file) = &self.secret_key_file {
            let secret = fs::read_to_string(file).map_err(|cause| {
                Error::Config(format!("cannot read secret_key_file {}: {cause}", file.display()))
            })?;
            builder = builder.with_secret_access_key(secret.trim());
        }
        let store = builder.build().map_err(wrong)?;
        let bucket_url = format!("{}/{}", endpoint.trim_end_matches('/'), self.bucket);
        let (credentials, region) = (store.credentials().clone(), self.region.clone());
        let begins_uploads = !self.atomic_puts;
        let client = BucketClient { http, credentials, region, bucket_url, begins_uploads };
        Ok((Arc::new(store), Arc::new(client)))
    }
}

#[cfg(test)]
mod tests {
    use AmazonS3ConfigKey::{
        AccessKeyId, S3Endpoint, SecretAccessKey, Token, VirtualHostedStyleRequest,
    };

    use super::*;

    #[test]
    fn the_environment_supplies_only_the_credentials_that_the_file_lacks() {
        let taken = |keys: &str| {
            let file = format!("endpoints = []\nbucket = 'b'\nregion = 'r'\n{keys}");
            let names = "ACCESS_KEY_ID SECRET_ACCESS_KEY SESSION_TOKEN ENDPOINT_URL_S3 VIRTUAL_HOSTED_STYLE_REQUEST";
            let variables =
                names.split(' ').map(|name| (format!("AWS_{name}").into(), "true".into()));
            let builder = toml::from_str::<S3Config>(&file).unwrap().credentials_from(variables);
            let keys = [AccessKeyId, SecretAccessKey, Token, S3Endpoint, VirtualHostedStyleRequest];
            let is_set = |key: &_| builder.get_config_value(key).as_deref() == Some("true");
            Vec::from_iter(keys.into_iter().filter(is_set))
        };
        assert_eq!(taken(""), [AccessKeyId, SecretAccessKey, Token]);
        assert_eq!(taken("access_key_id = 'id'\nsecret_key_file = 'secret'"), []);
    }
}
