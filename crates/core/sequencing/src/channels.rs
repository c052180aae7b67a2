//! Which bundle each channel expects next.
//!
//! Channels come and go with gateways' lives, so the least recently used are forgotten. A forgotten channel
//! must not be taken for a new one, or its first bundle could count twice. It cannot be: it was opened
//! before it was last used, and no channel opened before that point is accepted as new.

use std::collections::BTreeMap;

use keelhaul_protocol::log::{Channel, LogIndex};
use serde::{Deserialize, Serialize};

const CHANNELS_MAX: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Use {
    next: u64,
    last: LogIndex,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Channels {
    open: BTreeMap<Channel, Use>,
    /// The last use of any forgotten channel.
    forgotten: LogIndex,
}

impl Channels {
    /// Whether the bundle at `index` is the one that its channel expects.
    pub fn accept(&mut self, channel: Channel, number: u64, index: LogIndex) -> bool {
        let expected = match self.open.get(&channel) {
            Some(known) => known.next,
            None if channel.opened < self.forgotten => return false,
            None => 0,
        };
        if number != expected {
            return false;
        }
        self.open.insert(channel, Use { next: number + 1, last: index });
        if self.open.len() > CHANNELS_MAX {
            let (&oldest, used) =
                self.open.iter().min_by_key(|(_, used)| used.last).expect("it is not empty");
            self.forgotten = used.last;
            self.open.remove(&oldest);
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use keelhaul_protocol::{NodeId, Role};

    use super::*;

    fn channel(opened: u64) -> Channel {
        Channel { gateway: NodeId { role: Role::Gateway, index: 0 }, nonce: opened, opened: LogIndex(opened) }
    }

    #[test]
    fn bundles_count_once_and_in_order() {
        let mut channels = Channels::default();
        let accepted = [1, 0, 0, 2, 1, 2].map(|number| channels.accept(channel(0), number, LogIndex(1)));
        assert_eq!(accepted, [false, true, false, false, true, true]);
    }

    #[test]
    fn a_forgotten_channel_cannot_begin_again() {
        let mut channels = Channels::default();
        for opened in 0..=CHANNELS_MAX as u64 {
            assert!(channels.accept(channel(opened), 0, LogIndex(opened + 1)));
        }
        assert_eq!(channels.open.len(), CHANNELS_MAX);
        assert!(!channels.accept(channel(0), 0, LogIndex(5000)));
        assert!(channels.accept(channel(1), 1, LogIndex(5001)));
    }
}
