//! Keeps a listing that has failed from counting as an empty one.
//!
//! S3 can report an error with the status 200, and a proxy can answer with a page of its own. The crate
//! `object_store` reads any well-formed XML as a listing without keys.

use std::io;

use async_trait::async_trait;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use serde::Deserialize;

/// Makes HTTP clients that check the answer to each listing.
#[derive(Debug)]
pub(super) struct CheckingConnector;

impl HttpConnector for CheckingConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        ReqwestConnector::default().connect(options).map(CheckingClient).map(HttpClient::new)
    }
}

#[derive(Debug)]
struct CheckingClient(HttpClient);

#[async_trait]
impl HttpService for CheckingClient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let query = request.uri().query().unwrap_or_default();
        let is_listing = query.split('&').any(|parameter| parameter == "list-type=2");
        let response = self.0.execute(request).await?;
        if !is_listing || !response.status().is_success() {
            return Ok(response);
        }
        let (head, body) = response.into_parts();
        let body = body.bytes().await?;
        if !is_page_of_listing(&body) {
            let text = format!("this is no listing: {:.300}", String::from_utf8_lossy(&body));
            return Err(HttpError::new(HttpErrorKind::Decode, io::Error::other(text)));
        }
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

/// Whether this is the last page of a listing, or a page that names the next one.
fn is_page_of_listing(body: &[u8]) -> bool {
    /// The variant is the name of the root element.
    #[derive(Deserialize)]
    enum Root {
        #[serde(rename_all = "PascalCase")]
        ListBucketResult { is_truncated: Option<bool>, next_continuation_token: Option<String> },
    }
    quick_xml::de::from_reader(body).is_ok_and(
        |Root::ListBucketResult { is_truncated, next_continuation_token: token }| {
            is_truncated != Some(true) || token.is_some_and(|token| !token.is_empty())
        },
    )
}
