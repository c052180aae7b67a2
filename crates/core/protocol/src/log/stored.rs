//! A [`Request`] as logs, blocks and backups hold it. Postcard is positional, so a new field needs a new variant.

use std::borrow::Cow;

use keelhaul_clearing::{Notes, Packed, Transaction};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{KeyChange, Recall, Reference, Request};
use crate::old_runs::RunChange;

#[derive(Serialize, Deserialize)]
#[serde(rename = "Request")]
enum Stored<'a> {
    Submit {
        reference: Cow<'a, Option<Reference>>,
        transactions: Cow<'a, Packed<Transaction>>,
        recall: Option<Recall>,
    },
    SetKey(Cow<'a, KeyChange>),
    Unauthorized,
    FileRun(Cow<'a, RunChange>),
    Struck,
    MisplacedDate,
    SubmitWithNotes {
        reference: Cow<'a, Option<Reference>>,
        transactions: Cow<'a, Packed<Transaction>>,
        recall: Option<Recall>,
        notes: Cow<'a, Notes>,
    },
}

impl Serialize for Request {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let stored = match *self {
            Self::Submit { ref reference, ref transactions, ref notes, recall } => {
                let (reference, transactions) = (Cow::Borrowed(reference), Cow::Borrowed(transactions));
                if notes.is_empty() {
                    Stored::Submit { reference, transactions, recall }
                } else {
                    Stored::SubmitWithNotes { reference, transactions, recall, notes: Cow::Borrowed(notes) }
                }
            }
            Self::SetKey(ref change) => Stored::SetKey(Cow::Borrowed(change)),
            Self::Unauthorized => Stored::Unauthorized,
            Self::FileRun(ref change) => Stored::FileRun(Cow::Borrowed(change)),
            Self::Struck => Stored::Struck,
            Self::MisplacedDate => Stored::MisplacedDate,
        };
        stored.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Request {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let submit = |reference: Cow<_>, transactions: Cow<_>, recall, notes| Self::Submit {
            reference: Cow::<Option<Reference>>::into_owned(reference),
            transactions: Cow::<Packed<Transaction>>::into_owned(transactions),
            notes,
            recall,
        };
        Ok(match Stored::deserialize(deserializer)? {
            Stored::Submit { reference, transactions, recall } => {
                submit(reference, transactions, recall, Notes::NONE)
            }
            Stored::SubmitWithNotes { reference, transactions, recall, notes } => {
                submit(reference, transactions, recall, notes.into_owned())
            }
            Stored::SetKey(change) => Self::SetKey(change.into_owned()),
            Stored::Unauthorized => Self::Unauthorized,
            Stored::FileRun(change) => Self::FileRun(change.into_owned()),
            Stored::Struck => Self::Struck,
            Stored::MisplacedDate => Self::MisplacedDate,
        })
    }
}
