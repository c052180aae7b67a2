//! A gateway's `/metrics`. No key is refused here, since monitoring is needed most when keys cannot be checked.

use std::{sync::Arc, time::Duration};

use axum::{
    extract::State,
    http::HeaderMap,
    routing::{MethodRouter, get},
};
use keelhaul_clearing::BrokerId;
use keelhaul_http_server::Coalesced;
use keelhaul_protocol::{
    api::Failure,
    keys::{Access, KeyProof},
};

use crate::{
    api::bearer,
    error_response::ErrorResponse,
    metrics::{PrometheusPage, prometheus_page},
    service::Service,
};

/// Anyone may ask for a page, so however many do, each is made only now and then.
struct Pages {
    service: Service,
    public: Coalesced<Result<PrometheusPage, Failure>>,
    whole: Coalesced<Result<PrometheusPage, Failure>>,
}

pub fn route(service: Service) -> MethodRouter {
    get(metrics).with_state(Arc::new(Pages {
        service,
        public: Coalesced::default(),
        whole: Coalesced::default(),
    }))
}

/// Whether this is surely a key of the venue's that is in force.
async fn is_venues(service: &Service, key: &str) -> bool {
    let is_current =
        service.key_check().learns_what_it_heard_of(Duration::ZERO).await && !service.may_be_replaced();
    let grant = service.admit_at_once(key, &KeyProof::of(key), false).and_then(Result::ok);
    is_current
        && grant.is_some_and(|grant| grant.broker == BrokerId::VENUE && grant.access != Access::Auditor)
}

async fn metrics(
    State(pages): State<Arc<Pages>>,
    headers: HeaderMap,
) -> Result<PrometheusPage, ErrorResponse> {
    let service = pages.service.clone();
    let (page, reader) = match bearer(&headers) {
        Some(key) if is_venues(&service, key).await => (&pages.whole, Some(BrokerId::VENUE)),
        _ => (&pages.public, None),
    };
    let make_page = async move {
        let reports = service.overview().await?.nodes.into_iter().map(|node| {
            (node.id, node.report.gauge("up", "Whether the gateway hears from the node.", node.is_up))
        });
        Ok(prometheus_page(reports, reader))
    };
    page.get(make_page).await.map_err(ErrorResponse)
}
