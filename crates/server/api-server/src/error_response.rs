//! A failure as an HTTP response.

use axum::{
    Json,
    http::{HeaderValue, StatusCode, header},
    response::{IntoResponse, Response},
};
use keelhaul_api_types as rpc;
use keelhaul_protocol::api::{Code, Failure};
use serde::Serialize;
use utoipa::ToSchema;

/// A failure on its way out.
#[derive(derive_more::From)]
pub struct ErrorResponse(pub Failure);

#[derive(Serialize, ToSchema)]
pub struct ErrorBody {
    error: rpc::Error,
}

impl IntoResponse for ErrorResponse {
    fn into_response(self) -> Response {
        let (code, retry_after) = (self.0.code, self.0.retry_after);
        let status = StatusCode::from_u16(code.http_status()).expect("every code has a valid status");
        let mut response = (status, Json(ErrorBody { error: self.0.into() })).into_response();
        let retry_after = |usual: u64| retry_after.map_or(usual, |wait| wait.as_secs() + 1).into();
        let advice = match code {
            Code::Overloaded | Code::Unavailable => Some((header::RETRY_AFTER, retry_after(1))),
            Code::SettlementBacklog | Code::StorageFull => Some((header::RETRY_AFTER, retry_after(5))),
            Code::Unauthenticated => Some((header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"))),
            _ => None,
        };
        response.headers_mut().extend(advice);
        response
    }
}
