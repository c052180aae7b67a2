//! The answers that an entry of the log gives.

use std::{
    mem::{replace, take},
    ops::Range,
};

use anyhow::Context;
use keelhaul_amounts::Measure;
use keelhaul_clearing::{
    AccountId, AssetId, BrokerId, Date, Deal, InstructionId, Item, Note, Operation, Ref, Seq,
    Status as Outcome,
};
use keelhaul_client::{
    Client, Code, Entry,
    rpc::{InstructionRecord, Leg, LogEntry, Transaction, transaction::Operation as Typed},
};

use crate::{
    STREAM,
    answers::{Answer, Names, Reason, Settlement, Status},
    intake::{Memo, denial, fingerprint},
    mark::Mark,
    request::Side,
    state::{Cursor, Instruction, Stage, Step},
    statements,
};

pub const NOT_FOLLOWED: &str =
    "its account has been with another broker, so it gets no more answers here: see the API or the statement";
const MATCHED: Status = Status("MtchgSts/Mtchd", None);

pub struct Follower<'a, 'state> {
    pub client: &'a Client,
    pub names: Names<'a>,
    pub step: &'a mut Step<'state>,
    pub cursor: &'a mut Cursor,
    pub seq: u64,
    /// The one instruction whose past is being answered, if that is so.
    pub recalled: Option<InstructionId>,
}

impl Follower<'_, '_> {
    pub async fn follow(&mut self, logged: &LogEntry, entry: Entry) -> anyhow::Result<()> {
        if self.is_message(logged, &entry) {
            self.cursor.number = logged.number() + 1;
            let transaction = &entry.transaction;
            let before = replace(&mut self.cursor.mark, Mark::read(transaction));
            if let Some(mark) = self.cursor.mark {
                self.step.add_mark(mark)?;
            } else if let (Operation::Instruct { .. }, Some(mark)) = (&transaction.operation, before) {
                self.step.add_sent(mark)?;
                if !entry.note.borrowed().has_text() {
                    self.step.add_nameless(mark, transaction, logged.seq)?;
                }
            }
        }
        self.answer(logged, entry).await
    }

    /// Gives an `instruct` the note that a recovery from the base ledger has lost, and answers its life so far.
    pub async fn recall(&mut self, id: InstructionId, seq: u64, note: Note) -> anyhow::Result<()> {
        let later_use = self.step.open_instruction(id)?;
        self.step.stop_following(id)?;
        self.recalled = Some(id);
        let (logged, entry) = self.entry(seq).await?;
        self.answer(&logged, Entry { note, ..entry }).await?;
        for (seq, _) in self.history(id, seq + 1..self.cursor.position).await? {
            if self.step.open_instruction(id)?.is_none() {
                break;
            }
            let (logged, entry) = self.entry(seq).await?;
            self.answer(&logged, entry).await?;
        }
        later_use.map_or(Ok(()), |it| self.step.save(&it))
    }

    async fn entry(&self, seq: u64) -> anyhow::Result<(LogEntry, Entry)> {
        let logged = self.client.packed_entries(Seq(seq), 1).await?.entries.pop().filter(|it| it.seq == seq);
        let both = logged.and_then(|it| Entry::unpack(&it).map(|entry| (it, entry)));
        both.ok_or_else(|| Code::Unavailable.because(format_args!("transaction {seq} cannot be read")).into())
    }

    /// What changed an instruction within these numbers.
    async fn history(&self, id: InstructionId, seqs: Range<u64>) -> anyhow::Result<Vec<(u64, Transaction)>> {
        let (mut changes, mut from) = (Vec::new(), Some(seqs.start));
        while from.is_some_and(|it| it < seqs.end) {
            let page = match self.client.instruction_history(id, from).await {
                // The account has moved to another broker since, or no `instruct` was ever accepted.
                Err(failure) if matches!(failure.code, Code::Forbidden | Code::NotFound) => break,
                page => page?,
            };
            let entries = page.entries.into_iter().filter(|it| seqs.contains(&it.seq));
            changes.extend(entries.map(|it| (it.seq, it.transaction.unwrap_or_default())));
            from = page.next;
        }
        Ok(changes)
    }

    fn is_message(&self, logged: &LogEntry, entry: &Entry) -> bool {
        entry.transaction.by.0 == self.cursor.broker && logged.stream() == STREAM
    }

    async fn answer(&mut self, logged: &LogEntry, entry: Entry) -> anyhow::Result<()> {
        let Entry { transaction, note, outcome, .. } = &entry;
        let (is_own, is_ok) = (transaction.by.0 == self.cursor.broker, outcome.status == Outcome::Ok);
        let (ends_wait, mut message) = (outcome.amount.0 == 1, None);
        self.seq = logged.seq;
        if self.is_message(logged, &entry) {
            self.step.mark_answered(fingerprint(transaction, note))?;
            if let Note::Both(tx_id, memo) = note {
                message = Some((tx_id.as_str(), memo.as_str()));
            }
        }
        match transaction.operation {
            Operation::Instruct { id, ref deal, held } => {
                if is_ok {
                    self.instructed(id, (held && !is_own).then(|| self.hold(transaction.by)))?;
                }
                match message.and_then(|(tx_id, memo)| Some((tx_id, Memo::read(memo)?))) {
                    Some((tx_id, memo)) if is_ok => {
                        self.accepted(tx_id, memo, id, **deal, ends_wait, held).await
                    }
                    Some((tx_id, _)) => {
                        let reason = self.reason(outcome.status, id, **deal).await?;
                        self.write(self.names.rejection(tx_id, reason))
                    }
                    None => Ok(()),
                }
            }
            Operation::Cancel { id } => {
                if let Some((tx_id, request)) = message {
                    self.asked_to_cancel(tx_id, request, outcome.status, ends_wait)?;
                }
                if is_ok { self.cancelled(id, transaction.by, ends_wait) } else { Ok(()) }
            }
            _ if !is_ok => Ok(()),
            Operation::SetHold { id, held } => {
                let Some(instruction) = self.followed(id)? else { return Ok(()) };
                let other = if transaction.by == BrokerId::VENUE { "the venue" } else { "the other side" };
                let released = format_args!("{} released a hold", if is_own { "you" } else { other });
                let status = if held {
                    self.hold(transaction.by)
                } else {
                    Status::because("SttlmSts/Pdg", "OTHR", released)
                };
                self.advise(&instruction, &[status])
            }
            Operation::Settle { ref items } => self.settled(items, &logged.legs, date_of(logged)?),
            Operation::SetAccount { account, broker: Some(broker), .. } if broker.0 != self.cursor.broker => {
                self.step.mark_departure(account, self.seq)
            }
            Operation::CloseDay { .. } => self.close().await,
            Operation::SetDate { date } if date > self.cursor.date => {
                self.close().await?;
                (self.cursor.date, self.cursor.open_day) = (date, Some(date));
                Ok(())
            }
            _ => Ok(()),
        }
    }

    /// The open instruction with this id. One whose account has been with another broker gets a last answer that says so,
    /// since a broker sees nothing of that time.
    fn followed(&mut self, id: InstructionId) -> anyhow::Result<Option<Instruction>> {
        let Some(instruction) = self.step.open_instruction(id)? else { return Ok(None) };
        if self.step.has_seen_all(&instruction, self.seq)? {
            return Ok(Some(instruction));
        }
        self.step.stop_following(id)?;
        self.advise(&instruction, &[Status::because("SttlmSts/Pdg", "OTHR", NOT_FOLLOWED)]).map(|()| None)
    }

    fn instructed(&mut self, id: InstructionId, hold: Option<Status>) -> anyhow::Result<()> {
        let Some(mut instruction) = self.followed(id)? else { return Ok(()) };
        instruction.stage = Stage::Matched;
        self.step.save(&instruction)?;
        self.advise(&instruction, &Vec::from_iter([MATCHED].into_iter().chain(hold)))
    }

    async fn accepted(
        &mut self,
        tx_id: &str,
        Memo { side, purpose, common_id }: Memo<'_>,
        id: InstructionId,
        deal: Deal,
        is_matched: bool,
        is_held: bool,
    ) -> anyhow::Result<()> {
        let instruction = Instruction {
            tx_id: tx_id.to_owned(),
            common_id: common_id.to_owned(),
            purpose: purpose.to_owned(),
            side,
            id,
            deal,
            seq: self.seq,
            stage: if is_matched { Stage::Matched } else { Stage::Unmatched },
            settled: 0,
            cancellations: Vec::new(),
        };
        self.step.save(&instruction)?;
        let unmatched = || Status::because("MtchgSts/Umtchd", "CMIS", "the other side has not instructed");
        let mut statuses =
            vec![Status("PrcgSts/AckdAccptd", None), if is_matched { MATCHED } else { unmatched() }];
        let holder = if is_matched { self.earlier_holder(id).await? } else { None };
        statuses.extend(match (is_held, holder) {
            (true, Some(_)) => Some(Status::because("SttlmSts/Pdg", "BOTH", "both sides are held")),
            (true, None) => Some(self.hold(BrokerId(self.cursor.broker))),
            (false, holder) => holder.map(|by| self.hold(by)),
        });
        self.advise(&instruction, &statuses)
    }

    /// Who has held the side that instructed first, if any did. Another use of the id ended with a `cancel` or a `settle`.
    async fn earlier_holder(&self, id: InstructionId) -> anyhow::Result<Option<BrokerId>> {
        let Some((_, last)) = self.history(id, 1..self.seq).await?.pop() else { return Ok(None) };
        let is_held = match &last.operation {
            Some(Typed::Instruct(instruct)) => instruct.held(),
            Some(Typed::SetHold(change)) => change.held,
            _ => false,
        };
        Ok(is_held.then_some(BrokerId(last.by().try_into()?)))
    }

    fn hold(&self, by: BrokerId) -> Status {
        let (code, words) = match by {
            BrokerId::VENUE => ("PRSY", "the venue holds it"),
            _ if by.0 == self.cursor.broker => ("PREA", "you hold it"),
            _ => ("PRCY", "the other side holds it"),
        };
        Status::because("SttlmSts/Pdg", code, words)
    }

    async fn reason(&self, result: Outcome, id: InstructionId, deal: Deal) -> anyhow::Result<Reason> {
        let (code, words) = match result {
            Outcome::Mismatch => return self.mismatch(id, deal).await,
            Outcome::AlreadyExists => {
                ("IIND", ": you have an open instruction with this CmonId and these accounts")
            }
            Outcome::UnknownAccount => ("ICAG", ": the other side's account does not exist"),
            Outcome::NotPermitted => ("SAFE", ": you carry neither account"),
            Outcome::UnknownAsset | Outcome::WrongKind => ("DSEC", ""),
            Outcome::Matured => ("DDAT", ": the bond does not mature after SttlmDt"),
            _ => ("OTHR", ""),
        };
        Ok(Reason::new(code, format_args!("{}{words}", result.name())))
    }

    /// Names what differs from the other side's `instruct`, which is the last before this entry.
    async fn mismatch(&self, id: InstructionId, own: Deal) -> anyhow::Result<Reason> {
        let other =
            self.history(id, 1..self.seq).await?.into_iter().rev().find_map(|it| match it.1.operation {
                Some(Typed::Instruct(instruct)) => Some(instruct),
                _ => None,
            });
        let Some(other) = other else {
            return Ok(Reason::new("OTHR", "mismatch: the other side's terms differ"));
        };
        let (assets, cash) = (self.names.assets, other.cash_amount());
        let fields = [
            ("DSEC", other.asset != own.asset.0, "security", assets.name(AssetId(other.asset))),
            (
                "DQUA",
                other.quantity != own.quantity.0,
                "quantity",
                assets.words(other.asset, Measure::Quantity, other.quantity),
            ),
            ("DDAT", other.settle_date != own.settle_date.to_string(), "date", other.settle_date),
            ("DMON", cash != own.cash_amount.0, "amount", assets.words(other.asset, Measure::Cash, cash)),
        ];
        let differing = Vec::from_iter(fields.into_iter().filter(|it| it.1));
        let words = Vec::from_iter(differing.iter().map(|(_, _, name, value)| format!("the {name} {value}")));
        let code = differing.first().map_or("OTHR", |it| it.0);
        Ok(Reason::new(code, format_args!("mismatch: the other side has {}", words.join(" and "))))
    }

    fn asked_to_cancel(
        &mut self,
        tx_id: &str,
        request: &str,
        result: Outcome,
        is_done: bool,
    ) -> anyhow::Result<()> {
        let Some(mut instruction) = self.step.instruction(tx_id)? else { return Ok(()) };
        let status = match denial(instruction.stage) {
            Some(denial) => denial,
            None if result != Outcome::Ok => Status::because("PrcgSts/Dnd", "OTHR", result.name()),
            None => {
                instruction.cancellations.push(request.to_owned());
                self.step.save(&instruction)?;
                if is_done {
                    return Ok(());
                }
                Status::because("PrcgSts/PdgCxl", "CONF", "it can settle until the other side cancels too")
            }
        };
        self.write(self.names.cancellation_advice(request, Some(&instruction), &status))
    }

    fn cancelled(&mut self, id: InstructionId, by: BrokerId, is_done: bool) -> anyhow::Result<()> {
        let is_own = by.0 == self.cursor.broker;
        let Some(mut instruction) = self.followed(id)? else { return Ok(()) };
        if !is_done {
            return if is_own {
                Ok(())
            } else {
                self.advise(&instruction, &[Status("PrcgSts/CxlReqd", None)])
            };
        }
        let status = match instruction.stage {
            _ if by == BrokerId::VENUE => Status::because("PrcgSts/Canc", "CANS", "the venue cancelled it"),
            Stage::Unmatched if !is_own => {
                Status::because("PrcgSts/Canc", "CTHP", "the other side cancelled it")
            }
            Stage::Unmatched => Status::because("PrcgSts/Canc", "CANI", "you cancelled it"),
            _ => Status::because("PrcgSts/Canc", "CANI", "both sides cancelled what had not settled"),
        };
        instruction.stage = Stage::Cancelled;
        self.advise(&instruction, &[status])?;
        self.end_cancellations(&mut instruction, &Status("PrcgSts/Canc", None))?;
        self.step.save(&instruction)
    }

    /// Each item's legs begin with its delivery.
    fn settled(&mut self, items: &[Item], legs: &[Leg], date: Date) -> anyhow::Result<()> {
        let mut groups = legs.chunk_by(|_, next| next.kind != "delivery");
        for Item { id, .. } in items {
            let sides = (Some(id.seller.0), Some(id.buyer.0));
            let legs = groups.find(|legs| legs[0].kind == "delivery" && (legs[0].from, legs[0].to) == sides);
            if self.recalled.is_some_and(|it| it != *id) {
                continue;
            }
            let Some(mut instruction) = self.followed(*id)? else { continue };
            let legs =
                legs.with_context(|| format!("transaction {} has an item without a delivery", self.seq))?;
            let sum = |kinds: &[&str], from: Side| {
                let is_wanted =
                    |leg: &&Leg| kinds.contains(&&*leg.kind) && leg.from == from.pick(sides.0, sides.1);
                legs.iter().filter(is_wanted).map(|leg| leg.amount).sum()
            };
            let moved = Settlement {
                quantity: legs[0].amount,
                cash: sum(&["cash"], Side::Receive),
                fees: sum(&["fee", "charge"], instruction.side),
                claim: sum(&["claim"], Side::Deliver),
            };
            instruction.settled += moved.quantity;
            instruction.stage = if instruction.left() == 0 { Stage::Settled } else { Stage::Matched };
            self.write(self.names.confirmation(&instruction, &moved, date))?;
            if let Some(denial) = denial(instruction.stage) {
                self.end_cancellations(&mut instruction, &denial)?;
            }
            self.step.save(&instruction)?;
        }
        Ok(())
    }

    fn end_cancellations(&mut self, instruction: &mut Instruction, status: &Status) -> anyhow::Result<()> {
        let requests = take(&mut instruction.cancellations);
        requests
            .iter()
            .try_for_each(|it| self.write(self.names.cancellation_advice(it, Some(instruction), status)))
    }

    async fn close(&mut self) -> anyhow::Result<()> {
        let Some(date) = self.cursor.open_day.take() else { return Ok(()) };
        let write = |end, statement| self.step.answer(end, statement);
        let end = statements::write(self.client, self.names, date, write).await?;
        self.fails(date, end).await
    }

    /// Says why each matched instruction that was due has not settled. The day ended at `end`.
    async fn fails(&mut self, date: Date, end: u64) -> anyhow::Result<()> {
        let mut after = None;
        loop {
            let page = match self.client.instructions_at_close(date, after).await {
                // The store has lost its record of the reasons.
                Err(failure) if failure.code == Code::NotFound => return Ok(()),
                page => page?,
            };
            for it in page.instructions {
                let id = InstructionId {
                    seller: AccountId(it.seller),
                    buyer: AccountId(it.buyer),
                    reference: Ref(it.r#ref),
                };
                if let Some(instruction) = self.followed(id)?
                    && instruction.stage == Stage::Matched
                    && instruction.deal.settle_date <= date
                    && instruction.seq <= end
                {
                    self.advise(&instruction, &[failing(&it, instruction.side, date)])?;
                }
            }
            after = page.next;
            if after.is_none() {
                return Ok(());
            }
        }
    }

    fn advise(&mut self, instruction: &Instruction, statuses: &[Status]) -> anyhow::Result<()> {
        self.write(self.names.advice(instruction, statuses))
    }

    fn write(&mut self, answer: Answer) -> anyhow::Result<()> {
        self.step.answer(self.seq, answer)
    }
}

fn failing(record: &InstructionRecord, side: Side, date: Date) -> Status {
    let waiting_for = record.waiting_for.as_deref().unwrap_or("its turn");
    let own_account = side.pick(record.seller, record.buyer);
    let code = match waiting_for {
        "securities" => side.pick("LACK", "CLAC"),
        "cash" if record.shortfall_account == Some(own_account) => "MONY",
        "cash" => "CMON",
        "hold" if side.pick(record.seller_side, record.buyer_side).is_some_and(|it| it.held) => "PREA",
        "hold" => "PRCY",
        _ => "OTHR",
    };
    Status::because(
        "SttlmSts/Flng",
        code,
        format_args!("at the close of {date} it was waiting for: {waiting_for}"),
    )
}

pub fn date_of(entry: &LogEntry) -> anyhow::Result<Date> {
    entry.date.parse().ok().with_context(|| format!("transaction {} has no date", entry.seq))
}
