//! What a write replaced, so that a request which is struck halfway can be taken back.

use keelhaul_clearing::{Amount, Asset, Authority, Row, RowValue, View, Write};

/// What was where a write went. The write itself says where that is.
#[derive(Clone)]
pub(crate) enum Replaced {
    Balance(Amount),
    Authority(Option<Authority>),
    Row(RowValue),
    Asset(Box<Asset>),
}

impl Replaced {
    /// `None` if nothing could take the write back. Only the venue's own operations make such writes.
    pub fn by(write: &Write, state: &impl View) -> Option<Self> {
        Some(match *write {
            Write::Balance { account, asset, .. } => Self::Balance(state.balance(account, asset)),
            Write::Authority { account, broker, .. } => Self::Authority(state.authority(account, broker)),
            Write::Row(ref row) => Self::Row(state.row(row.key).unwrap_or_default().into()),
            Write::Asset { asset, .. } => Self::Asset(Box::new(state.asset(asset)?.clone())),
            Write::Accounts { .. }
            | Write::Credit { .. }
            | Write::Rule { .. }
            | Write::Date(_)
            | Write::DayClosed(_)
            | Write::DateLimit(_)
            | Write::FeatureLevel(_) => return None,
        })
    }

    /// The write that takes back the one by which this was replaced.
    pub fn restored(self, write: Write) -> Write {
        match (self, write) {
            (Self::Balance(amount), Write::Balance { account, asset, .. }) => {
                Write::Balance { account, asset, amount }
            }
            (Self::Authority(record), Write::Authority { account, broker, .. }) => {
                Write::Authority { account, broker, record: record.map(Box::new) }
            }
            (Self::Row(value), Write::Row(row)) => Write::Row(Box::new(Row { key: row.key, value })),
            (Self::Asset(record), Write::Asset { asset, .. }) => Write::Asset { asset, record },
            _ => unreachable!("a write replaces something of its own kind"),
        }
    }
}
