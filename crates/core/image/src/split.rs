//! Sorting writes by shard: for all shards in one pass, as checkpoints need, or for one executor's.

use keelhaul_clearing::{
    AccountId, AssetId, Authority, BrokerId, GROUPS, PARTITION_RUN, Packed, Packer, Shard, Write, WriteRun,
};

use crate::Section;

/// Balances set lately are looked up in a table of this many places, which stays in the cache. Two that
/// share a place only miss a saving.
const RECENT_BITS: u32 = 11;
/// The first byte of an encoded [`Write::Balance`], and of a [`Write::Authority`].
pub(crate) const BALANCE_TAG: u8 = 0;
pub(crate) const AUTHORITY_TAG: u8 = 3;

/// Writes, divided. Each list keeps the log's order, and no list depends on another.
pub struct Split {
    /// Those that every shard needs.
    pub catalog: Packed<Write>,
    /// Each shard's own.
    pub shards: Vec<Packed<Write>>,
}

impl Split {
    /// Divides the writes of consecutive blocks among `count` shards. If each shard is made of whole groups, runs of
    /// balances are copied unread. Of the other balances, most that a later one replaces are left out.
    pub fn new<'a>(
        blocks: impl IntoIterator<Item = (&'a Packed<Write>, &'a Packed<WriteRun>)>,
        count: u16,
    ) -> Self {
        let (mut catalog, mut shards) =
            (Packer::default(), Vec::from_iter((0..count).map(|_| Packer::default())));
        split_onto(&mut catalog, &mut shards, blocks);
        Self { catalog: catalog.take(), shards: shards.iter_mut().map(Packer::take).collect() }
    }

    /// A section's writes, if there is a shard for each partition.
    pub fn of(&self, section: Section) -> &Packed<Write> {
        match section {
            Section::Catalog => &self.catalog,
            Section::Partition(number) => &self.shards[usize::from(number)],
        }
    }
}

/// Adds the writes of consecutive blocks to a list for the catalog and one for each shard. They are as in a [`Split`].
pub fn split_onto<'a>(
    catalog: &mut Packer<Write>,
    shards: &mut [Packer<Write>],
    blocks: impl IntoIterator<Item = (&'a Packed<Write>, &'a Packed<WriteRun>)>,
) {
    Splitter::new(Shard::WHOLE, catalog, shards).split_blocks(blocks);
}

/// The writes of consecutive blocks that one shard needs: the catalog's, and then its own. They are as in a [`Split`], but the
/// runs of other shards' groups are not read.
pub fn writes_for<'a>(
    shard: Shard,
    blocks: impl IntoIterator<Item = (&'a Packed<Write>, &'a Packed<WriteRun>)>,
) -> Packed<Write> {
    let (mut catalog, mut shards) = (Packer::default(), [Packer::default()]);
    Splitter::new(shard, &mut catalog, &mut shards).split_blocks(blocks);
    if catalog.count() == 0 {
        return shards[0].take();
    }
    catalog.drain_from(&mut shards[0]);
    catalog.take()
}

struct Splitter<'a, 'b> {
    /// Writes to other accounts are dropped. Either this is the whole, or there is only one of `shards`.
    kept: Shard,
    catalog: &'b mut Packer<Write>,
    shards: &'b mut [Packer<Write>],
    /// Balances that are held back in case a later one replaces them, still encoded.
    balances: Vec<(AccountId, AssetId, &'a [u8])>,
    /// Guesses of where in `balances` an account's asset is, by their hash.
    recent: Vec<u32>,
}

impl<'a, 'b> Splitter<'a, 'b> {
    fn new(kept: Shard, catalog: &'b mut Packer<Write>, shards: &'b mut [Packer<Write>]) -> Self {
        Self { kept, catalog, shards, balances: Vec::new(), recent: vec![0; 1 << RECENT_BITS] }
    }

    fn split_blocks(&mut self, blocks: impl IntoIterator<Item = (&'a Packed<Write>, &'a Packed<WriteRun>)>) {
        let count = self.shards.len() as u16;
        let are_groups_whole = GROUPS.is_multiple_of(count * self.kept.count);
        // A group has accounts of the kept shard only if their numbers agree in so many bits.
        let shared_bits = (1 << (self.kept.count | GROUPS).trailing_zeros()) - 1;
        for (writes, runs) in blocks {
            let mut rest = &writes.bytes()[..];
            let mut next = |bytes: u32| rest.split_off(..bytes as usize).expect("runs lie within their list");
            for run in runs.iter() {
                match run {
                    WriteRun::Balances { group, bytes, .. }
                        if (group ^ self.kept.index) & shared_bits != 0 =>
                    {
                        next(bytes);
                    }
                    WriteRun::Balances { group, count: balances, bytes } if are_groups_whole => {
                        self.flush_balances();
                        self.shards[usize::from(group % count)].append_encoded(balances, next(bytes));
                    }
                    WriteRun::Balances { bytes, .. } | WriteRun::Mixed { bytes } => {
                        self.split_all(next(bytes))
                    }
                }
            }
            self.split_all(rest);
        }
        self.flush_balances();
    }

    fn split_all(&mut self, mut bytes: &'a [u8]) {
        while !bytes.is_empty() {
            bytes = self.split_first(bytes).expect("a packed list holds whole items");
        }
    }

    /// Deals the first of some encoded writes, and gives the others.
    fn split_first(&mut self, bytes: &'a [u8]) -> postcard::Result<&'a [u8]> {
        // Nearly all are balances, whose fields are much quicker to read than a whole `Write`.
        if let [BALANCE_TAG, fields @ ..] = bytes {
            let (account, asset, fields_bytes) = skim_balance(fields);
            let (encoded, rest) = bytes.split_at(1 + fields_bytes);
            if self.kept.contains(account) {
                self.hold(account, asset, encoded);
            }
            return Ok(rest);
        }
        if let [AUTHORITY_TAG, fields @ ..] = bytes {
            let (account, _, fields_bytes) = skim_authority(fields);
            let (encoded, rest) = bytes.split_at(1 + fields_bytes);
            self.deal(account, |shard| shard.push_encoded(encoded));
            return Ok(rest);
        }
        let (write, rest) = postcard::take_from_bytes(bytes)?;
        let encoded = &bytes[..bytes.len() - rest.len()];
        match write {
            Write::Balance { .. } | Write::Authority { .. } => unreachable!("each begins with its tag"),
            Write::Row(ref row) => self.deal(row.key.home(), |shard| shard.push_encoded(encoded)),
            Write::Credit { first, count, asset, amount } => {
                self.flush_balances();
                self.split_range(first, count, |first, count| Write::Credit { first, count, asset, amount });
            }
            Write::Accounts { first, count, record } => {
                self.split_range(first, count, |first, count| Write::Accounts { first, count, record });
            }
            Write::Asset { .. }
            | Write::Rule { .. }
            | Write::Date(_)
            | Write::DayClosed(_)
            | Write::DateLimit(_)
            | Write::FeatureLevel(_) => self.catalog.push_encoded(encoded),
        }
        Ok(rest)
    }

    fn hold(&mut self, account: AccountId, asset: AssetId, encoded: &'a [u8]) {
        let key = u64::from(asset.0) << 32 | u64::from(account.0);
        let place =
            &mut self.recent[(key.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - RECENT_BITS)) as usize];
        match self.balances.get_mut(*place as usize) {
            Some(held) if (held.0, held.1) == (account, asset) => held.2 = encoded,
            _ => {
                *place = self.balances.len() as u32;
                self.balances.push((account, asset, encoded));
            }
        }
    }

    /// Only a credit or a run must wait for the balances before it. No other write depends on them.
    fn flush_balances(&mut self) {
        let count = self.shards.len() as u16;
        for (account, _, encoded) in self.balances.drain(..) {
            self.shards[usize::from(Shard::of(account, count).index)].push_encoded(encoded);
        }
    }

    /// Cuts a range wherever it passes from one shard to another.
    fn split_range(&mut self, first: AccountId, count: u32, write: impl Fn(AccountId, u32) -> Write) {
        let shards = self.shards.len() as u16 * self.kept.count;
        let (mut start, end) = (u64::from(first.0), (u64::from(first.0) + u64::from(count)).min(1 << 32));
        while start < end {
            let (account, mut next) = (AccountId(start as u32), start);
            let shard = Shard::of(account, shards);
            while next < end && shard.contains(AccountId(next as u32)) {
                next = (next + 1).next_multiple_of(PARTITION_RUN.into()).min(end);
            }
            self.deal(account, |shard| shard.push(&write(account, (next - start) as u32)));
            start = next;
        }
    }

    fn deal(&mut self, account: AccountId, push: impl FnOnce(&mut Packer<Write>)) {
        if self.kept.contains(account) {
            let index = Shard::of(account, self.shards.len() as u16).index;
            push(&mut self.shards[usize::from(index)]);
        }
    }
}

/// The account and the asset of the balance whose fields begin these bytes, and the size of all three fields.
///
/// Each is a varint, which ends at the first byte without its high bit. Their sizes are too random to branch
/// on, so all the ends are found at once.
#[inline]
pub(crate) fn skim_balance(fields: &[u8]) -> (AccountId, AssetId, usize) {
    const WINDOW_BYTES: usize = size_of::<u128>();
    let window = fields.first_chunk().map_or_else(|| padded(fields), |&bytes| u128::from_le_bytes(bytes));
    let ends = !window & u128::from_le_bytes([0x80; WINDOW_BYTES]);
    let without_lowest = |bits: u128| bits & bits.wrapping_sub(1);
    let fields_bytes = match without_lowest(without_lowest(ends)) {
        0 => WINDOW_BYTES + fields[WINDOW_BYTES..].iter().take_while(|&&byte| byte >= 0x80).count() + 1,
        amount_end => amount_end.trailing_zeros() as usize / 8 + 1,
    };
    let asset = window >> ((ends as u64).trailing_zeros() + 1);
    (AccountId(first_varint(window as u64)), AssetId(first_varint(asset as u64)), fields_bytes)
}

/// The same for an authority, with its broker. It needs no box.
pub(crate) fn skim_authority(fields: &[u8]) -> (AccountId, BrokerId, usize) {
    let ((account, broker, _), rest): ((_, _, Option<Authority>), _) =
        postcard::take_from_bytes(fields).expect("a packed list holds whole items");
    (account, broker, fields.len() - rest.len())
}

/// If this is inlined, the compiler loads every window a byte at a time.
#[inline(never)]
fn padded(bytes: &[u8]) -> u128 {
    bytes.iter().rev().fold(0, |window, &byte| window << 8 | u128::from(byte))
}

/// The 32-bit varint that begins eight little-endian bytes.
#[inline]
fn first_varint(bytes: u64) -> u32 {
    let ends = !bytes & u64::from_le_bytes([0x80; 8]);
    let own = bytes & (ends ^ ends.wrapping_sub(1));
    (0..5).fold(0, |value, group| value | (own >> group) as u32 & (0x7f << (7 * group)))
}

#[cfg(test)]
mod tests {
    use keelhaul_clearing::Amount;

    use super::*;

    #[test]
    fn a_balance_of_any_width_is_skimmed_as_postcard_would_read_it() {
        let widths =
            |bits: u32| (0..bits).flat_map(|shift| [(1 << shift) - 1, 1 << shift, u64::MAX >> (63 - shift)]);
        for (account, asset) in
            widths(32).flat_map(|one| widths(32).map(move |other| (one as u32, other as u32)))
        {
            for amount in widths(64).step_by(5) {
                let mut fields = postcard::to_stdvec(&(account, asset, amount)).unwrap();
                let expected = (AccountId(account), AssetId(asset), fields.len());
                assert_eq!(skim_balance(&fields), expected);
                fields.extend([0xff; 16]);
                assert_eq!(skim_balance(&fields), expected);
            }
        }
    }

    #[test]
    fn a_hot_balance_is_sent_once_between_credits() {
        let (account, asset) = (AccountId(17), AssetId(1));
        let balance = |amount| Write::Balance { account, asset, amount: Amount(amount) };
        let credit =
            |first, count| Write::Credit { first: AccountId(first), count, asset, amount: Amount(9) };
        let writes = [balance(1), balance(2), credit(10, 10), balance(3), balance(4)].iter().collect();
        let split = Split::new([(&writes, &Packed::default())], 2);
        let shards: Vec<Vec<_>> = split.shards.iter().map(|writes| writes.iter().collect()).collect();
        assert_eq!(shards, [vec![credit(10, 6)], vec![balance(2), credit(16, 4), balance(4)]]);
    }
}
