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
pub struct ErrorResponse(pub Failure);

#[derive(Serialize, ToSchema)]
pub struct ErrorBody {
    error: rpc::Error,
}

impl IntoResponse for ErrorResponse {
    fn into_response(self) -> Response {
        let code = self.0.code;
        let status = StatusCode::from_u16(code.http_status()).expect("every code has a valid status");
        let mut response = (status, Json(ErrorBody { error: self.0.into() })).into_response();
        let advice = match code {
            Code::Overloaded | Code::Unavailable => Some((header::RETRY_AFTER, "1")),
            Code::SettlementBacklog => Some((header::RETRY_AFTER, "5")),
            Code::Unauthenticated => Some((header::WWW_AUTHENTICATE, "Bearer")),
            _ => None,
        };
        response.headers_mut().extend(advice.map(|(name, value)| (name, HeaderValue::from_static(value))));
        response
    }
}
