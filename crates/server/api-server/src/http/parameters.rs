//! Refuses a query parameter that a route does not know, so that a mistyped filter cannot pass for none.

use std::{collections::BTreeMap, sync::Arc};

use axum::{
    extract::{MatchedPath, Query, Request, State},
    http::Uri,
    middleware::Next,
    response::{IntoResponse, Response},
};
use keelhaul_protocol::api::Code;
use utoipa::openapi::{OpenApi, RefOr, path::ParameterIn};

use crate::error_response::ErrorResponse;

/// The query parameters of each path. They are taken from the API's description, so the two cannot disagree.
#[derive(Clone)]
pub struct KnownParameters(Arc<BTreeMap<String, Vec<String>>>);

impl KnownParameters {
    pub fn of(description: OpenApi) -> Self {
        let paths = description.paths.paths.into_iter().map(|(path, item)| {
            let operations = [item.get, item.post, item.delete].into_iter().flatten();
            let parameters = operations.flat_map(|operation| operation.parameters.unwrap_or_default());
            let in_query = parameters.filter_map(|parameter| match parameter {
                RefOr::T(parameter) if parameter.parameter_in == ParameterIn::Query => Some(parameter.name),
                _ => None,
            });
            (path, in_query.collect())
        });
        Self(Arc::new(paths.collect()))
    }
}

pub async fn refuse_unknown(
    State(known): State<KnownParameters>,
    path: MatchedPath,
    request: Request,
    next: Next,
) -> Response {
    let known = known.0.get(path.as_str()).map_or(&[][..], Vec::as_slice);
    match check(known, request.uri()) {
        Ok(()) => next.run(request).await,
        Err(refusal) => refusal.into_response(),
    }
}

pub fn check(known: &[String], uri: &Uri) -> Result<(), ErrorResponse> {
    let given = Query::<Vec<(String, String)>>::try_from_uri(uri).map(|query| query.0);
    let problem = match given.map(|given| given.into_iter().find(|(name, _)| !known.contains(name))) {
        Ok(None) => return Ok(()),
        Ok(Some((name, _))) if known.is_empty() => {
            format!("unknown query parameter `{name}`: this call takes none")
        }
        Ok(Some((name, _))) => {
            format!("unknown query parameter `{name}`: this call takes {}", known.join(", "))
        }
        Err(fault) => fault.body_text(),
    };
    Err(ErrorResponse(Code::Malformed.because(problem)))
}
