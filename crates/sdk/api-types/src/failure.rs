//! A [`Failure`] on the wire: as a message, or as the status of a gRPC call.

use keelhaul_public_types::api::{Code, Failure};
use tonic::{Status, metadata::MetadataValue};

use crate::Error;

const CODE_TRAILER: &str = "keelhaul-code";
const NEXT_TRAILER: &str = "keelhaul-next";

impl From<Failure> for Error {
    fn from(failure: Failure) -> Self {
        Self { code: failure.code.name().to_owned(), message: failure.message, next: failure.next }
    }
}

impl From<Error> for Failure {
    /// A code that this version does not know promises nothing.
    fn from(error: Error) -> Self {
        let code = Code::from_name(&error.code).unwrap_or(Code::OutcomeUnknown);
        Self { code, message: error.message, next: error.next }
    }
}

/// The gRPC status that reports a failure.
pub fn status_of(failure: Failure) -> Status {
    let code = match failure.code {
        Code::Malformed | Code::TooLarge => tonic::Code::InvalidArgument,
        Code::Unauthenticated => tonic::Code::Unauthenticated,
        Code::Forbidden => tonic::Code::PermissionDenied,
        Code::NotFound => tonic::Code::NotFound,
        Code::Pruned => tonic::Code::OutOfRange,
        Code::OutOfOrder | Code::StreamConflict | Code::Halted => tonic::Code::FailedPrecondition,
        Code::AlreadyApplied => tonic::Code::AlreadyExists,
        Code::Overloaded | Code::SettlementBacklog => tonic::Code::ResourceExhausted,
        Code::Unavailable => tonic::Code::Unavailable,
        Code::OutcomeUnknown => tonic::Code::DeadlineExceeded,
    };
    let mut status = Status::new(code, failure.message);
    status.metadata_mut().insert(CODE_TRAILER, MetadataValue::from_static(failure.code.name()));
    if let Some(next) = failure.next {
        status.metadata_mut().insert(NEXT_TRAILER, next.into());
    }
    status
}

/// The failure that a status reports, or `None` if it came from the transport and not from a gateway.
pub fn failure_of(status: &Status) -> Option<Failure> {
    let trailer = |name| status.metadata().get(name)?.to_str().ok();
    Some(Failure {
        code: Code::from_name(trailer(CODE_TRAILER)?)?,
        message: status.message().to_owned(),
        next: trailer(NEXT_TRAILER).and_then(|next| next.parse().ok()),
    })
}
