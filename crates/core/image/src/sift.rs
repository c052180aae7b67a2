//! Loading only some of a state's accounts.

use std::io;

use keelhaul_clearing::{AccountId, Write};
use keelhaul_state::State;

use crate::{
    Piece,
    accounts::{Holdings, take_apart},
};

/// Applies what a partition's pieces say of some accounts, which must be in order and new to the state.
pub fn sift_accounts(state: &mut State, pieces: &[Piece], wanted: &[AccountId]) -> io::Result<()> {
    let ((mut accounts, writes), mut holdings) = (take_apart(pieces)?, Holdings::default());
    for &account in wanted {
        while accounts.peek().is_some_and(|(next, _)| next < account) {
            accounts.advance()?;
        }
        if accounts.peek().is_some_and(|(next, _)| next == account) {
            accounts.read_account(account, &mut holdings)?;
            state.load_account(account, holdings.record, &holdings.balances);
            holdings.authority_writes(account).for_each(|write| state.apply(&write));
        }
    }
    let within = |first: AccountId, count: u32| {
        let later = &wanted[wanted.partition_point(|&it| it < first)..];
        later.iter().copied().take_while(move |it| it.0 - first.0 < count)
    };
    for write in writes {
        match write {
            Write::Balance { account, .. } | Write::Authority { account, .. } => {
                within(account, 1).for_each(|_| state.apply(&write));
            }
            Write::Credit { first, count, asset, amount } => within(first, count)
                .for_each(|first| state.apply(&Write::Credit { first, count: 1, asset, amount })),
            Write::Accounts { first, count, record } => within(first, count)
                .for_each(|first| state.apply(&Write::Accounts { first, count: 1, record })),
            _ => {}
        }
    }
    Ok(())
}
