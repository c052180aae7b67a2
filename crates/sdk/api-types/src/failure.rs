//! A [`Failure`] on the wire: as a message, or as the status of a gRPC call.

use std::time::Duration;

use keelhaul_public_types::api::{Code, Failure, GENERATION_HEADER, Recovered};
use tonic::{Status, metadata::MetadataValue};

use crate::Error;

const CODE_TRAILER: &str = "keelhaul-code";
const NEXT_TRAILER: &str = "keelhaul-next";
const FINAL_TRAILER: &str = "keelhaul-final";
const FITS_TRAILER: &str = "keelhaul-fits";
const SHARE_TRAILER: &str = "keelhaul-share";
const RETRY_AFTER_TRAILER: &str = "keelhaul-retry-after-ms";
const KEPT_THROUGH_TRAILER: &str = "keelhaul-kept-through";

/// The value of a `Trailer` header that announces all that can end a call.
pub fn trailer_names() -> String {
    [
        "grpc-status",
        "grpc-message",
        CODE_TRAILER,
        NEXT_TRAILER,
        FINAL_TRAILER,
        FITS_TRAILER,
        SHARE_TRAILER,
        RETRY_AFTER_TRAILER,
        KEPT_THROUGH_TRAILER,
        GENERATION_HEADER,
    ]
    .join(", ")
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Self {
        Self {
            code: failure.code.name().to_owned(),
            message: failure.message,
            next: failure.next,
            fits: failure.fits,
            share: failure.share.map(|share| share.name().to_owned()),
            retry_after_ms: failure.retry_after.map(|wait| wait.as_millis() as u32),
            r#final: failure.is_final.then_some(true),
            kept_through: failure.recovered.as_ref().map(|it| it.kept_through),
            generation: failure.recovered.map(|it| it.generation),
        }
    }
}

impl From<Error> for Failure {
    /// A code that this version does not know promises nothing.
    fn from(error: Error) -> Self {
        let code = error.code.parse::<Code>().unwrap_or(Code::OutcomeUnknown);
        Self {
            code,
            message: error.message,
            next: error.next,
            fits: error.fits,
            share: error.share.as_deref().and_then(|share| share.parse().ok()),
            retry_after: error.retry_after_ms.map(|wait| Duration::from_millis(wait.into())),
            is_final: error.r#final == Some(true) && code.may_be_final(),
            progress: None,
            recovered: recovered(error.generation, error.kept_through),
        }
    }
}

fn recovered(generation: Option<String>, kept_through: Option<u64>) -> Option<Box<Recovered>> {
    Some(Box::new(Recovered { generation: generation?, kept_through: kept_through? }))
}

/// The gRPC status that reports a failure.
pub fn status_of(failure: Failure) -> Status {
    let code = match failure.code {
        Code::Malformed | Code::TooLarge => tonic::Code::InvalidArgument,
        Code::Unauthenticated => tonic::Code::Unauthenticated,
        Code::Forbidden => tonic::Code::PermissionDenied,
        Code::NotFound => tonic::Code::NotFound,
        Code::Pruned => tonic::Code::OutOfRange,
        Code::OutOfOrder
        | Code::StreamConflict
        | Code::IdConflict
        | Code::Expired
        | Code::Halted
        | Code::Recovered => tonic::Code::FailedPrecondition,
        Code::AlreadyApplied => tonic::Code::AlreadyExists,
        Code::Overloaded | Code::SettlementBacklog | Code::StorageFull => tonic::Code::ResourceExhausted,
        Code::Unavailable => tonic::Code::Unavailable,
        Code::OutcomeUnknown => tonic::Code::DeadlineExceeded,
    };
    let mut status = Status::new(code, failure.message);
    status.metadata_mut().insert(CODE_TRAILER, MetadataValue::from_static(failure.code.name()));
    if let Some(share) = failure.share {
        status.metadata_mut().insert(SHARE_TRAILER, MetadataValue::from_static(share.name()));
    }
    if failure.is_final {
        status.metadata_mut().insert(FINAL_TRAILER, MetadataValue::from_static("true"));
    }
    if let Some(name) = failure.recovered.as_ref().and_then(|it| it.generation.parse().ok()) {
        status.metadata_mut().insert(GENERATION_HEADER, name);
    }
    let numbers = [
        (KEPT_THROUGH_TRAILER, failure.recovered.map(|it| it.kept_through)),
        (NEXT_TRAILER, failure.next),
        (FITS_TRAILER, failure.fits.map(u64::from)),
        (RETRY_AFTER_TRAILER, failure.retry_after.map(|wait| wait.as_millis() as u64)),
    ];
    for (trailer, number) in numbers {
        if let Some(number) = number {
            status.metadata_mut().insert(trailer, number.into());
        }
    }
    status
}

/// The failure that a status reports, or `None` if it came from the transport and not from a gateway.
pub fn failure_of(status: &Status) -> Option<Failure> {
    let trailer = |name| status.metadata().get(name)?.to_str().ok();
    let code = trailer(CODE_TRAILER)?.parse::<Code>().ok()?;
    Some(Failure {
        code,
        message: status.message().to_owned(),
        next: trailer(NEXT_TRAILER).and_then(|next| next.parse().ok()),
        fits: trailer(FITS_TRAILER).and_then(|fits| fits.parse().ok()),
        share: trailer(SHARE_TRAILER).and_then(|share| share.parse().ok()),
        retry_after: trailer(RETRY_AFTER_TRAILER)
            .and_then(|wait| wait.parse().ok())
            .map(Duration::from_millis),
        is_final: trailer(FINAL_TRAILER) == Some("true") && code.may_be_final(),
        progress: None,
        recovered: recovered(
            trailer(GENERATION_HEADER).map(str::to_owned),
            trailer(KEPT_THROUGH_TRAILER).and_then(|seq| seq.parse().ok()),
        ),
    })
}
