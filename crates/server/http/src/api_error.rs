//! Errors as HTTP responses.

use axum::Json;
use axum::response::{IntoResponse, Response};
use http::header::{RETRY_AFTER, WWW_AUTHENTICATE};
use http::{HeaderValue, StatusCode};
use trunkline_protocol::{Error, ErrorBody, ErrorCode};

/// What a handler returns.
pub type ApiResult<T = Response> = Result<T, ApiError>;

/// An error on its way to the client. Outer layers find it among the response's extensions.
pub struct ApiError(pub(crate) Error);

impl<E: Into<Error>> From<E> for ApiError {
    fn from(error: E) -> Self {
        ApiError(error.into())
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let ApiError(error) = self;
        tracing::debug!(code = ?error.code, %error, "refused");
        let status =
            StatusCode::from_u16(error.code.http_status()).expect("each code has a status");
        let mut response = (status, Json(ErrorBody::from(&error))).into_response();
        if error.is_retryable() {
            response.headers_mut().insert(RETRY_AFTER, error.retry_after_s.unwrap_or(1).into());
        } else if error.code == ErrorCode::Unauthenticated {
            response.headers_mut().insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response.extensions_mut().insert(error);
        response
    }
}
