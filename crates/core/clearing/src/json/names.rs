//! Every field that any transaction has, and what it holds, as the table of operations gives them.

use std::sync::LazyLock;

use super::forms::Form;
use crate::{BrokerId, Operation};

/// What a field holds. It is the same in every operation that has the field.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each is named after its type")]
pub enum FieldKind {
    Account,
    Asset,
    Amount,
    Price,
    Number,
    Flag,
    Date,
    /// One of a few words, such as an `op`.
    Keyword,
    Text,
    List,
}

/// The name and the kind of every field, each once, in the table's order.
pub fn all_fields() -> &'static [(&'static str, FieldKind)] {
    static ALL: LazyLock<Names> = LazyLock::new(|| {
        let mut names = Names(Vec::new());
        names.push("op", FieldKind::Keyword).add::<BrokerId>("by");
        names.push("reference", FieldKind::Text).push("memo", FieldKind::Text);
        Operation::list_fields(&mut names);
        names
    });
    &ALL.0
}

pub(crate) struct Names(Vec<(&'static str, FieldKind)>);

impl Names {
    pub fn add<T: Form>(&mut self, name: &'static str) -> &mut Self {
        T::list(name, self);
        self
    }

    /// As [`Self::add`], with the type of a struct's field.
    pub fn add_field<Struct, T: Form>(&mut self, name: &'static str, _: fn(&Struct) -> &T) -> &mut Self {
        self.add::<T>(name)
    }

    pub fn push(&mut self, name: &'static str, kind: FieldKind) -> &mut Self {
        match self.0.iter().find(|(known, _)| *known == name) {
            Some(&(_, known)) => assert_eq!(known, kind, "two operations disagree on what `{name}` holds"),
            None => self.0.push((name, kind)),
        }
        self
    }
}
