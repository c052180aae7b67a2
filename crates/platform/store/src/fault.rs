//! Why a call to the store failed, and what may be concluded from that.
//!
//! Only [`Fault::Missing`] says that an object is absent, and only bytes that were read can be [`damaged`]. The verdict
//! travels inside the error, and is never inferred from an [`io::ErrorKind`], which any library may choose. So an error
//! that nobody has classified says nothing about any object.

use std::{fmt, io};

/// What a failed call has shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq, derive_more::Display)]
pub enum Fault {
    /// The store says that it has no such object.
    #[display("is missing")]
    Missing,
    /// The object was read, and failed its check.
    #[display("is damaged")]
    Damaged,
    /// The object is intact, but [was not kept](crate::VenueStore::ensure_kept).
    #[display("is of a history that a recovery gave up")]
    GivenUp,
    /// The object could not be read, and a view that can do without it has made sure that it comes to no harm.
    #[display("is passed over")]
    PassedOver,
    /// A folder's medium fails under the file. It can be kept under another name without being read.
    #[display("cannot be read")]
    BadSector,
    /// The store will not do it, as for want of a right, or for an object in cold storage.
    #[display("is refused")]
    Refused,
    /// The store is busy, or the answer was cut off. The same call may soon work.
    #[display("gave no whole answer")]
    Passing,
    /// No connection could be made.
    #[display("is out of reach")]
    Unreachable,
}

#[derive(Debug, derive_more::Display)]
#[display("{key} in the store {fault}: {cause}")]
struct Failure {
    fault: Fault,
    key: String,
    cause: String,
}

impl std::error::Error for Failure {}

impl Fault {
    /// What an error has shown, if anything.
    pub fn of(error: &io::Error) -> Option<Self> {
        error.get_ref()?.downcast_ref::<Failure>().map(|failure| failure.fault)
    }

    /// The error that says this of an object.
    pub(crate) fn at(self, key: &str, cause: impl fmt::Display) -> io::Error {
        let kind = match self {
            Self::Missing => io::ErrorKind::NotFound,
            Self::Damaged | Self::GivenUp => io::ErrorKind::InvalidData,
            Self::PassedOver | Self::BadSector | Self::Refused | Self::Passing | Self::Unreachable => {
                io::ErrorKind::Other
            }
        };
        io::Error::new(kind, Failure { fault: self, key: key.to_owned(), cause: cause.to_string() })
    }
}

/// The error for an object whose bytes were read, and have failed their check.
pub fn damaged(key: &str, cause: impl fmt::Display) -> io::Error {
    Fault::Damaged.at(key, cause)
}

/// Whether a read has shown that an object is there, and is of no use.
pub fn is_spoilt(error: &io::Error) -> bool {
    matches!(Fault::of(error), Some(Fault::Damaged | Fault::GivenUp | Fault::PassedOver))
}

/// Whether a read has shown that an object is missing or [of no use](is_spoilt).
pub fn is_damage(error: &io::Error) -> bool {
    is_spoilt(error) || Fault::of(error) == Some(Fault::Missing)
}

/// Gives nothing for an object that [is missing or of no use](is_damage), and an error if that is not known.
pub fn if_intact<T>(read: io::Result<T>) -> io::Result<Option<T>> {
    read.map(Some).or_else(|error| if is_damage(&error) { Ok(None) } else { Err(error) })
}
