//! Reading what was just prefetched without searching for it again, also in a state that many threads share.

use keelhaul_clearing::{Account, AccountId, Amount, AssetId, Authority, BrokerId, RowKey, Transaction};

use crate::{
    State,
    holder::{Flag, Holder},
    memory::{ShortBytes, with_lists},
    prefetch::load_first,
    shortcuts::Shortcuts,
};

/// One thread's reader of a state that cannot change while it lasts.
pub struct Prepared<'a> {
    state: &'a State,
    shortcuts: Shortcuts,
}

/// The memory of a [`Prepared`], which is worth keeping for the next.
#[derive(Default)]
pub struct Tables(Shortcuts);

impl<'a> Prepared<'a> {
    /// It has loaded nothing yet.
    pub fn new(state: &'a State, Tables(mut shortcuts): Tables) -> Self {
        shortcuts.forget_all();
        Self { state, shortcuts }
    }

    /// As [`State::prepare`].
    #[expect(unsafe_code, reason = "the addresses outlive the search")]
    pub fn prepare(&mut self, transactions: &[Transaction]) -> usize {
        with_lists(|lists| {
            let (count, loaded) = load_first(self.reader(), transactions, lists);
            // SAFETY: they were just found in a state that is borrowed, they are only read, and `new` forgets them.
            unsafe { loaded.note_in(&mut self.shortcuts) };
            count
        })
    }

    /// It may be asked for anything, and is quick for what was prepared.
    #[inline]
    pub fn reader(&self) -> Reader<'_> {
        Reader { state: self.state, shortcuts: &self.shortcuts }
    }

    /// Gives its memory back.
    pub fn into_tables(self) -> Tables {
        Tables(self.shortcuts)
    }
}

/// A state, and addresses within it. Its reads are those of a [`View`](keelhaul_clearing::View).
#[derive(Clone, Copy)]
pub struct Reader<'a> {
    pub(crate) state: &'a State,
    pub(crate) shortcuts: &'a Shortcuts,
}

#[expect(missing_docs, reason = "`View` has them")]
impl<'a> Reader<'a> {
    #[inline]
    fn holder(self, account: AccountId) -> Option<Holder<'a>> {
        #[inline(never)]
        fn search(state: &State, account: AccountId) -> Option<Holder<'_>> {
            state.holder(account)
        }
        self.shortcuts.slots.get(account).map(Holder).or_else(|| search(self.state, account))
    }

    #[inline]
    pub fn account(self, account: AccountId) -> Option<Account> {
        self.holder(account).map(Holder::record)
    }

    #[inline]
    pub fn authority(self, account: AccountId, broker: BrokerId) -> Option<Authority> {
        let searched = || self.state.given_by(account)?.get(broker);
        self.shortcuts.authorities.get((account, broker)).or_else(searched).copied()
    }

    #[inline]
    pub fn row(self, key: RowKey) -> Option<&'a [u8]> {
        if self.state.uses(key.table) { self.find_row(key) } else { None }
    }

    /// The search is kept out of the code of every leg, which in most venues never needs it.
    #[inline(never)]
    fn find_row(self, key: RowKey) -> Option<&'a [u8]> {
        let searched = || self.state.rows_beside(key)?.get(key.into());
        match Flag::rows(key.table) {
            Some(flag) if !self.holder(key.home())?.0.has(flag) => None,
            _ => self.shortcuts.rows.get(key).or_else(searched).map(ShortBytes::as_slice),
        }
    }

    #[inline]
    pub fn balance(self, account: AccountId, asset: AssetId) -> Amount {
        let searched = || self.holder(account).map_or(Amount(0), |holder| holder.balance(asset));
        self.shortcuts.balances.get((account, asset)).copied().unwrap_or_else(searched)
    }
}
