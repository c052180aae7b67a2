//! Finding a broker's instructions, reservations and orders.
//!
//! Rows are in order of their owner, and nothing lists them by buyer or by broker. So a scan passes over those of
//! others, and stops after a fixed number of rows.

use keelhaul_clearing::{
    AccountId, AssetId, BrokerId, InstructionId, Lifecycle, Record, Ref, Reservation, RowKey, Shortfall,
    Status, Table, View,
};
use keelhaul_protocol::{
    Io,
    results::open_items::{CycleStage, ItemPage, ItemScan, OpenItem},
};
use keelhaul_rule_engine::Runner;
use keelhaul_state::State;

use crate::dry_run::{MeteredRules, RuleWork, Sideline};

/// About half a millisecond's worth.
pub(super) const ROWS_MAX: usize = 4_096;
/// Trying an instruction takes as long as passing over so many rows.
const ITEM_ROWS: usize = 16;

/// A scan that takes passes, as a dry run does, while an instruction's dear call is on the sideline.
pub(super) struct Listing {
    pub wanted: ItemScan,
    pub rules: RuleWork,
}

impl Listing {
    /// Makes one pass, and gives the page if no other is to follow.
    pub fn pass(
        &mut self,
        reader: BrokerId,
        state: &State,
        runner: &mut Runner,
        sideline: Option<&Sideline>,
        io: &dyn Io,
    ) -> Option<ItemPage> {
        let mut rules = MeteredRules::new(state, runner, sideline, &mut self.rules, io);
        match scan(reader, self.wanted, state, &mut 0, move |it| rules.try_alone(it)) {
            _ if self.rules.is_waiting() => None,
            // What its first call read has changed meanwhile, and may do so every time.
            Err(page) if page.items.is_empty() => Some(scan_at_once(reader, self.wanted, state, runner, io)),
            Ok(page) | Err(page) => Some(page),
        }
    }
}

fn scan_at_once(
    reader: BrokerId,
    wanted: ItemScan,
    state: &State,
    runner: &mut Runner,
    io: &dyn Io,
) -> ItemPage {
    let work = &mut RuleWork::default();
    let mut rules = MeteredRules::new(state, runner, None, work, io);
    let (Ok(page) | Err(page)) = scan(reader, wanted, state, &mut 0, |it| rules.try_alone(it));
    page
}

/// A page of any table but the instructions', and how many rows it counts for.
pub(super) fn scan_without_rules(reader: BrokerId, wanted: ItemScan, state: &State) -> (ItemPage, usize) {
    let mut rows = 0;
    let (Ok(page) | Err(page)) = scan(reader, wanted, state, &mut rows, |_| None);
    (page, rows)
}

/// The error is a page that ends early for want of a verdict.
fn scan(
    reader: BrokerId,
    wanted: ItemScan,
    state: &State,
    weight: &mut usize,
    mut try_alone: impl FnMut(InstructionId) -> Option<(Status, Option<Shortfall>)>,
) -> Result<ItemPage, ItemPage> {
    let carries = |account| state.account(account).is_some_and(|record| reader.carries(record));
    let rows =
        state.rows_between(RowKey::at(wanted.table, wanted.from), RowKey::at(wanted.table, wanted.through));
    let (mut items, mut passed) = (Vec::new(), None);
    for (count, (key, value)) in rows.enumerate() {
        let resume = Some(
            passed.replace(key.place()).map_or(wanted.from, |passed| roundest_after(passed, key.place())),
        );
        *weight = count + ITEM_ROWS * items.len();
        if *weight >= ROWS_MAX || items.len() == wanted.limit as usize {
            return Ok(ItemPage { items, resume });
        }
        let (owner, other) = (key.home(), AccountId(key.minor));
        let item = match key.table {
            Table::Instruction if carries(owner) || carries(other) => {
                let id = InstructionId { seller: owner, buyer: other, reference: Ref(key.major) };
                let Some((status, shortfall)) = try_alone(id) else {
                    return Err(ItemPage { items, resume });
                };
                OpenItem::Instruction(
                    id,
                    Record::decode(value),
                    shortfall.filter(|it| carries(it.account)),
                    status,
                )
            }
            Table::Reservation if carries(owner) || carries(Reservation::decode(value).pledge.to) => {
                OpenItem::Reservation(owner, Ref(key.major), Record::decode(value))
            }
            Table::Order if carries(owner) => {
                let asset = AssetId(key.major as u32);
                let stage = match Lifecycle::of(state, asset) {
                    Lifecycle { is_open_odd, .. } if u32::from(is_open_odd) == key.minor => CycleStage::Open,
                    Lifecycle { strike: None, .. } => CycleStage::Closed,
                    _ => CycleStage::Struck,
                };
                OpenItem::Order(asset, Record::decode(value), stage)
            }
            _ => continue,
        };
        items.push((key.place(), item));
    }
    Ok(ItemPage { items, resume: None })
}

/// The roundest place after one row and not after the next. That may be another broker's, whose key must not be shown.
fn roundest_after(passed: u128, next: u128) -> u128 {
    let shift = (passed ^ next).ilog2();
    next >> shift << shift
}
