//! Promise 3, for batches whose bodies may still wait in the backlog: their headers form one chain, and
//! commit to the log.

use keelhaul_audit::LedgerSource;
use keelhaul_clearing::{Packed, Seq};
use keelhaul_ledger_format::{ChainState, Claim, Kind, Ruling, Signed};
use keelhaul_protocol::{
    ledger::{Height, PAGE_ENTRIES_MAX},
    settlement::Header,
};
use keelhaul_state::genesis_root;
use serde::{Serialize, de::DeserializeOwned};

use crate::{Check, Log, Record, Violation, violation::require};

/// The headers in the ledger's final entries. All is checked but their roots, which takes execution.
pub(crate) fn check(
    record: &Record,
    log: &Log,
    ledger: &mut dyn LedgerSource,
) -> Result<Vec<Header>, Violation> {
    let headers = read(record, ledger)?;
    let (mut parent, mut root, mut last) = ([0; 32], genesis_root(), 0);
    for (number, header) in (1..).zip(&headers) {
        let place = (header.number.0, header.first.0, header.parent, header.previous_root);
        require!(place == (number, last + 1, parent, root), Chain, "batch {number} is due, not {header:?}");
        let batch = log.get(last as usize..header.last.0 as usize).unwrap_or_default();
        let hashes = (hash(batch.iter().map(|entry| &entry.0)), hash(batch.iter().map(|entry| &entry.1)));
        let is_logged = !batch.is_empty() && hashes == (header.transactions_hash, header.results_hash);
        require!(is_logged, Chain, "batch {number} does not commit to the log: {header:?}");
        (parent, root, last) = (header.hash(), header.root, header.last.0);
    }
    let end = Seq(log.len() as u64);
    require!(last == end.0, Recovery, "only {last} of {end} transactions were anchored for good");
    Ok(headers)
}

/// An audit passes over entries that do not count. Here each must be a known forgery, or of a superseded generation.
pub(crate) fn read(record: &Record, ledger: &mut dyn LedgerSource) -> Result<Vec<Header>, Violation> {
    let top = ledger.head().map_err(|error| Check::Chain.fails(error))?.finalized.height;
    let key = ledger.published_key().map_err(|error| Check::Chain.fails(error))?;
    let (mut headers, mut next, mut state) = (Vec::new(), Height(1), ChainState::default());
    let mut generations = vec![state.generation];
    while next <= top {
        let (_, entries) =
            ledger.entries(next, PAGE_ENTRIES_MAX).map_err(|error| Check::Chain.fails(error))?;
        require!(!entries.is_empty(), Chain, "the ledger has lost its final entry {}", next.0);
        next.0 += entries.len() as u64;
        for entry in entries.iter().filter(|entry| entry.height <= top) {
            let claim = Claim::of(entry, key.as_ref());
            match state.step(&claim) {
                Ruling::Counts => headers.extend(claim.into_payload().into_iter().flat_map(|it| it.headers)),
                Ruling::Skipped => {
                    let is_excused = match &claim {
                        Claim::Signed(Signed { kind: Kind::Succession { previous, .. }, .. }) => {
                            generations.contains(previous)
                        }
                        Claim::Signed(signed) => generations.contains(&signed.generation),
                        other => matches!(other, Claim::Filler | Claim::Void(_)),
                    } || record.forgeries.iter().any(|forgery| *forgery == entry.payload);
                    require!(is_excused, Chain, "the venue's own entry {} does not count", entry.height.0);
                }
                Ruling::Unreadable(error) => return Err(Check::Chain.fails(error)),
            }
            if generations.last() != Some(&state.generation) {
                generations.push(state.generation);
            }
        }
    }
    Ok(headers)
}

fn hash<'a, T: Serialize + DeserializeOwned + 'a>(items: impl Iterator<Item = &'a T>) -> [u8; 32] {
    blake3::hash(items.collect::<Packed<T>>().bytes()).into()
}

#[cfg(test)]
mod tests {
    use keelhaul_base_ledger::Chain;
    use keelhaul_ledger_format::{Payload, Watermarks};
    use keelhaul_protocol::{ledger::Append, settlement::BatchNumber};
    use keelhaul_state::Serial;

    use super::*;
    use crate::replay;

    /// Anchors a log as two batches, with no bodies, after `tamper` has had its way with their headers.
    fn check_after(tamper: impl FnOnce(&mut Vec<Header>)) -> Result<(), Check> {
        let (mut serial, mut log, mut headers) = (Serial::new(), Vec::new(), Vec::<Header>::new());
        for (number, batch) in (1..).zip(keelhaul_workload::conflict::random(1, 300).chunks(150)) {
            let (previous_root, outcomes) = (serial.root(), serial.execute_all(batch));
            headers.push(Header {
                number: BatchNumber(number),
                first: Seq(log.len() as u64 + 1),
                last: Seq((log.len() + batch.len()) as u64),
                parent: headers.last().map_or([0; 32], Header::hash),
                previous_root,
                root: serial.root(),
                transactions_hash: hash(batch.iter()),
                results_hash: hash(outcomes.iter()),
            });
            log.extend(batch.iter().cloned().zip(outcomes));
        }
        tamper(&mut headers);
        let mut chain = Chain::default();
        for header in headers {
            let entry = Payload {
                headers: vec![header],
                watermarks: Watermarks::default(),
                body: Default::default(),
            };
            let tip = chain.head().tip();
            chain
                .append(Append { height: tip.height.next(), parent: tip.hash, payload: entry.encode() })
                .unwrap();
            (0..4).for_each(|_| chain.tick());
        }
        let checked = check(&Record::default(), &log, &mut chain)
            .and_then(|headers| replay::check(&Record::default(), &log, &headers));
        checked.map_err(|violation| violation.check)
    }

    #[test]
    fn headers_without_bodies_pass_only_if_they_are_right() {
        assert_eq!(check_after(|_| {}), Ok(()));
        assert_eq!(check_after(|headers| headers.truncate(1)), Err(Check::Recovery));
        let forgeries: [fn(&mut Vec<Header>); 6] = [
            |headers| headers[1].root[0] ^= 1,
            |headers| headers[1].previous_root[0] ^= 1,
            |headers| headers[1].transactions_hash[0] ^= 1,
            |headers| headers[1].results_hash[0] ^= 1,
            |headers| headers.push(headers[1]),
            |headers| _ = headers.remove(0),
        ];
        assert_eq!(forgeries.map(check_after), [Err(Check::Chain); 6]);
    }
}
