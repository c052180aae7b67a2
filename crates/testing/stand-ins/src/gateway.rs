//! A gateway with no clients and no admission. It sends reads, and times those and the results.

use std::{
    collections::{BTreeMap, HashMap},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use keelhaul_bench::Record;
use keelhaul_clearing::{AssetId, BrokerId, Outcome, Packed, Seq, Transaction};
use keelhaul_client::Code;
use keelhaul_protocol::{
    Io, Message, NodeId, Time,
    log::LogIndex,
    results::{BundleResult, Disposition, READ_RECORDS_MAX, Read, ReadResult, ResultMessage},
};

use crate::{RESOLVER, host::StandIn};

/// With this pause between pages, a million assets take over 3 s to list, as they do through a real gateway.
const ASSET_PAGE_GAP: Duration = Duration::from_millis(25);
/// A page that has not come by then was dropped.
const ASSET_PAGE_TIMEOUT: Duration = Duration::from_secs(1);
const ASSET_PAGE_ID: u64 = 0;
/// It asks for nothing else, as the listing uses up a broker's share of the time for reads.
const LISTING_BROKER: BrokerId = BrokerId(u16::MAX);

/// A request, and when each of its transactions was due.
pub type Sent = (Packed<Transaction>, Vec<Duration>);
/// Each request that was sequenced with its results, by its first sequence number.
pub type Answers = BTreeMap<Seq, (Packed<Transaction>, Vec<Outcome>)>;

pub struct Gateway {
    pub start: Instant,
    pub record: Record,
    /// Kept only if they are to be checked.
    pub answers: Option<Answers>,
    /// Whether the resolver has said that it is current.
    pub hears_progress: bool,
    /// The next asset to list, and when. There is none while it lists none.
    pub listing: Option<(AssetId, Time)>,
    /// By their channel's nonce and their number.
    bundles: HashMap<(u64, u64), Vec<Sent>>,
    reads: HashMap<u64, Duration>,
    last_read: u64,
    /// The transactions that have no result yet, at all gateways.
    in_flight: Arc<AtomicUsize>,
}

impl Gateway {
    pub fn new(in_flight: Arc<AtomicUsize>, is_checked: bool) -> Self {
        Self {
            start: Instant::now(),
            record: Record::default(),
            answers: is_checked.then(Answers::new),
            hears_progress: false,
            listing: None,
            bundles: HashMap::new(),
            reads: HashMap::new(),
            last_read: ASSET_PAGE_ID,
            in_flight,
        }
    }

    pub fn expect(&mut self, nonce: u64, number: u64, requests: Vec<Sent>) {
        let oldest = requests.iter().map(|(_, due)| due[0]).min();
        oldest.into_iter().for_each(|due| self.record.sent(due, self.start.elapsed()));
        self.bundles.insert((nonce, number), requests);
    }

    pub fn read(&mut self, reader: BrokerId, read: Read, due: Duration, io: &mut dyn Io) {
        self.last_read += 1;
        self.reads.insert(self.last_read, due);
        ask(self.last_read, reader, read, io);
    }

    pub fn awaits_reads(&self) -> bool {
        !self.reads.is_empty()
    }

    /// A read that still has no answer counts as unknown.
    pub fn take_record(&mut self) -> Record {
        let lost = Code::OutcomeUnknown.because("the resolver dropped it");
        self.reads.drain().for_each(|(_, due)| self.record.read(due, due, Some(&lost)));
        self.listing = None;
        std::mem::take(&mut self.record)
    }

    fn on_result(&mut self, result: &BundleResult) {
        let Some(requests) = self.bundles.remove(&(result.channel.nonce, result.number)) else { return };
        let (now, mut outcomes, mut results) = (self.start.elapsed(), result.outcomes.iter(), Vec::new());
        let count = requests.iter().map(|(_, due)| due.len()).sum();
        for ((transactions, due), disposition) in requests.into_iter().zip(&result.dispositions) {
            let &Disposition::Sequenced { first, count } = disposition else {
                self.record.answer(&due, now, Err(&Code::Overloaded.because(format!("{disposition:?}"))));
                continue;
            };
            results.clear();
            results.extend((first.0..first.0 + u64::from(count)).map(Seq).zip(&mut outcomes));
            self.record.answer(&due, now, Ok(&results));
            if let Some(answers) = &mut self.answers {
                answers.insert(first, (transactions, results.iter().map(|&(_, outcome)| outcome).collect()));
            }
        }
        self.in_flight.fetch_sub(count, Relaxed);
    }
}

fn ask(id: u64, reader: BrokerId, read: Read, io: &mut dyn Io) {
    io.send(
        RESOLVER,
        ResultMessage::Read { id, reader, min_seq: Seq(0), min_index: LogIndex(0), read }.into(),
    );
}

impl StandIn for Gateway {
    fn receive(&mut self, _: NodeId, message: Message, io: &mut dyn Io) {
        let Message::Results(message) = message else { return };
        match message {
            ResultMessage::Results(results) => results.iter().for_each(|result| self.on_result(result)),
            ResultMessage::Progress(_) => self.hears_progress = true,
            ResultMessage::ReadResult { found: ReadResult::Assets(page), .. } => {
                let last = page.records.iter().nth(READ_RECORDS_MAX - 1).map_or(AssetId(0), |asset| asset.0);
                self.listing = self.listing.and(Some((last, io.now() + ASSET_PAGE_GAP)));
            }
            ResultMessage::ReadResult { id, found, .. } => {
                let failure = (!matches!(found, ReadResult::Balances(..)))
                    .then(|| Code::Overloaded.because("it was not read"));
                if let Some(due) = self.reads.remove(&id) {
                    self.record.read(due, self.start.elapsed(), failure.as_ref());
                }
            }
            _ => {}
        }
    }

    fn advance(&mut self, io: &mut dyn Io) -> Time {
        let Some((first, due)) = &mut self.listing else { return Time::MAX };
        if io.now() >= *due {
            *due = io.now() + ASSET_PAGE_TIMEOUT;
            let page = Read::AssetsFrom { first: *first, limit: READ_RECORDS_MAX as u32 };
            ask(ASSET_PAGE_ID, LISTING_BROKER, page, io);
        }
        *due
    }
}
