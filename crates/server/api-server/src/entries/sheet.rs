//! Writing an entry out as the API's message.

use std::mem::take;

use keelhaul_api_types::{self as rpc, typed};
use keelhaul_clearing::{BrokerId, Date, Notes, Seq, SettledLeg, json};
use keelhaul_protocol::{Timestamp, history::Entry, log::Reference};

use super::excerpt::{Excerpt, Reader};
use crate::caller::Form;

/// One message, in which a feed's entries are written one after another. A new one for each would take ten allocations.
#[derive(Default)]
pub struct Sheet {
    shown: rpc::LogEntry,
    /// The time and the date whose texts it has. Hundreds of entries in a row have the same.
    stamp: Option<(Timestamp, Date)>,
    spare_legs: Vec<rpc::Leg>,
    spare_id: String,
}

impl Sheet {
    /// All that a reader sees of its entry, which came with this reference.
    pub(super) fn write(
        &mut self,
        reader: Reader,
        reference: Option<&Reference>,
        form: Form,
    ) -> &rpc::LogEntry {
        let Self { shown, stamp, spare_legs, spare_id } = self;
        let (&Entry { seq, time, date, .. }, excerpt) = (reader.entry, Excerpt::of(reader));
        write_briefly(shown, seq, &excerpt, form);
        if stamp.replace((time, date)) != Some((time, date)) {
            (shown.time, shown.date) = (time.to_string(), date.to_string());
        }
        let mut leg_count = 0;
        reader.for_each_leg(|leg| {
            if leg_count == shown.legs.len() {
                shown.legs.push(spare_legs.pop().unwrap_or_default());
            }
            write_leg(&mut shown.legs[leg_count], leg);
            leg_count += 1;
        });
        spare_legs.extend(shown.legs.drain(leg_count..));
        let reference = reference.filter(|it| [BrokerId::VENUE, it.broker()].contains(&reader.broker));
        if let Some(last) = shown.id.take() {
            *spare_id = last;
        }
        shown.id = reference.and_then(Reference::id).map(|id| {
            str::from_utf8(&id.text()).expect("an id is text").clone_into(spare_id);
            take(spare_id)
        });
        let stream = reference.and_then(Reference::stream);
        (shown.stream, shown.number) = stream.map(|(stream, number)| (stream.name.clone(), number)).unzip();
        shown.member = excerpt.failed_member.map(u32::from);
        shown
    }

    /// The entry that was written last.
    pub(super) fn into_entry(self) -> rpc::LogEntry {
        self.shown
    }
}

pub fn shown_leg(leg: SettledLeg) -> rpc::Leg {
    let mut shown = rpc::Leg::default();
    write_leg(&mut shown, leg);
    shown
}

fn write_leg(shown: &mut rpc::Leg, leg: SettledLeg) {
    let rpc::Leg { kind, from, to, asset, amount } = shown;
    leg.kind.name().clone_into(kind);
    (*from, *to) = (leg.from.map(|account| account.0), leg.to.map(|account| account.0));
    (*asset, *amount) = (leg.asset.0, leg.amount.0);
}

/// Only the transaction and its result.
pub(super) fn brief(seq: Seq, excerpt: &Excerpt, form: Form) -> rpc::LogEntry {
    let mut shown = rpc::LogEntry::default();
    write_briefly(&mut shown, seq, excerpt, form);
    shown
}

fn write_briefly(shown: &mut rpc::LogEntry, seq: Seq, excerpt: &Excerpt, form: Form) {
    let Excerpt { transaction, note, outcome, reason, .. } = excerpt;
    (shown.seq, shown.amount, shown.reason) = (seq.0, outcome.amount.0, reason.map(|it| it.to_string()));
    outcome.status.name().clone_into(&mut shown.status);
    if form == Form::Packed {
        shown.packed = postcard::to_stdvec(transaction).expect("encoding into memory cannot fail").into();
        shown.packed_note = Notes::from_iter(note.has_text().then_some(*note)).bytes().clone();
        return;
    }
    let mut text = take(&mut shown.tx).into_bytes();
    text.clear();
    text.reserve(128);
    json::write_quoted(transaction, *note, &mut text);
    shown.tx = String::from_utf8(text).expect("JSON is text");
    shown.transaction = (form == Form::Typed).then(|| typed::noted_transaction(transaction, *note));
}
