//! The error that request handlers return.

use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use cofit_client::Error;

/// An HTTP error status, with a plain-text message for the analyst.
pub(crate) struct HttpError(pub StatusCode, pub String);

impl HttpError {
    pub(crate) fn unauthorised() -> Self {
        Self(StatusCode::UNAUTHORIZED, "run `cofit web` for a new link".into())
    }

    pub(crate) fn bad_request(why: impl ToString) -> Self {
        Self(StatusCode::BAD_REQUEST, why.to_string())
    }

    pub(crate) fn not_found(what: impl ToString) -> Self {
        Self(StatusCode::NOT_FOUND, what.to_string())
    }

    pub(crate) fn unavailable(why: impl ToString) -> Self {
        Self(StatusCode::SERVICE_UNAVAILABLE, why.to_string())
    }
}

impl From<Error> for HttpError {
    fn from(error: Error) -> Self {
        match error {
            Error::Unavailable(reason) => Self::unavailable(reason),
            error => Self(StatusCode::CONFLICT, error.to_string()),
        }
    }
}

impl IntoResponse for HttpError {
    fn into_response(self) -> Response {
        (self.0, self.1).into_response()
    }
}
