//! What becomes of each message: a transaction, a rejection, or nothing if it is a resend.

use std::{
    collections::{HashMap, HashSet},
    path::Path,
};

use anyhow::ensure;
use futures_util::{StreamExt, TryStreamExt, stream};
use keelhaul_amounts::{Measure, common_ref};
use keelhaul_clearing::{
    AccountId, Amount, AssetId, BrokerId, Deal, InstructionId, Note, Operation, Ref, Transaction,
};
use keelhaul_client::{Client, Code, Failure};

use crate::{
    AccountNames, Event,
    answers::{Answer, Names, Reason, Status},
    follow::NOT_FOLLOWED,
    inbox::Taken,
    mark::Mark,
    request::{Cancel, Instruct, Message, NO_REFERENCE, Request, Side, Terms},
    state::{Digest, Instruction, Stage, Step, digest},
};

const LOOKUPS_AT_ONCE: usize = 32;
/// The most digits that ISO 20022 allows a number.
const DIGITS_MAX: usize = 18;

/// What an `instruct` has no field for. It is its `memo`, so that every answer can be written from the log alone.
pub struct Memo<'a> {
    pub side: Side,
    pub purpose: &'a str,
    pub common_id: &'a str,
}

impl<'a> Memo<'a> {
    pub fn read(text: &'a str) -> Option<Self> {
        let mut words = text.splitn(3, ' ');
        Some(Self { side: Side::of(words.next()?)?, purpose: words.next()?, common_id: words.next()? })
    }

    fn write(&self) -> String {
        format!("{} {} {}", self.side.code(), self.purpose, self.common_id)
    }
}

/// By which a transaction in the log is known for a message's.
pub fn fingerprint(transaction: &Transaction, note: &Note) -> Digest {
    digest(&(transaction, note))
}

/// The accounts of which [`Intake`] may ask whether the broker carries them.
pub fn accounts_in_doubt(
    step: &Step,
    names: &dyn AccountNames,
    files: &[Taken],
) -> anyhow::Result<HashSet<AccountId>> {
    let mut accounts = HashSet::new();
    for Taken { message, .. } in files {
        if let Request::Instruct(Ok(it)) = &message.request
            && step.instruction(&message.tx_id)?.is_none()
        {
            let seller = it.side.pick(&it.account, &it.counterparty);
            accounts.extend([&it.account, seller].into_iter().filter_map(|name| names.find(name).ok()));
        }
    }
    Ok(accounts)
}

/// Those of these that it carries.
pub async fn carried(
    client: &Client,
    broker: BrokerId,
    accounts: HashSet<AccountId>,
) -> Result<HashSet<AccountId>, Failure> {
    let look_up = async |account| match client.account(account).await {
        Err(failure) if matches!(failure.code, Code::Forbidden | Code::NotFound) => Ok(None),
        record => Ok((record?.broker == u32::from(broker.0)).then_some(account)),
    };
    let answers = stream::iter(accounts).map(look_up).buffer_unordered(LOOKUPS_AT_ONCE);
    answers.try_filter_map(async |it| Ok(it)).try_collect().await
}

/// Moves each cancellation that came before its instruction to just behind that.
pub fn put_in_order(step: &Step, files: Vec<Taken>) -> anyhow::Result<Vec<Taken>> {
    let mut firsts = HashMap::new();
    for (place, Taken { message, .. }) in files.iter().enumerate() {
        if matches!(message.request, Request::Instruct(Ok(_))) {
            firsts.entry(message.tx_id.clone()).or_insert(place);
        }
    }
    let mut placed = Vec::new();
    for (place, file) in files.into_iter().enumerate() {
        let Message { tx_id, request, .. } = &file.message;
        let is_early = matches!(request, Request::Cancel(..)) && step.instruction(tx_id)?.is_none();
        let first = firsts.get(tx_id).filter(|_| is_early).map_or(place, |&first| first.max(place));
        placed.push(((first, is_early), file));
    }
    placed.sort_by_key(|it| it.0);
    Ok(placed.into_iter().map(|it| it.1).collect())
}

enum Verdict {
    Submit(Transaction, Note),
    Refuse(Refusal),
    Resend,
}

pub struct Refusal {
    /// Its subject tells a resend of the message.
    answer: Answer,
    why: String,
    /// If its cause may pass, it is written only once the stream has its mark: the sender may then replace the message,
    /// and no copy of the command may accept that any more.
    needs_mark: bool,
}

impl Refusal {
    /// Writes it as of this transaction, unless that was done before.
    pub fn write(self, step: &mut Step, seq: u64, file: &Path, report: &dyn Fn(Event)) -> anyhow::Result<()> {
        if step.is_answered(self.answer.subject)? {
            report(Event::Resent { file });
            return Ok(());
        }
        step.mark_answered(self.answer.subject)?;
        report(Event::Rejected { file, why: &self.why });
        step.answer(seq, self.answer)
    }
}

/// What to do about the first `count` files.
#[derive(Default)]
pub struct Plan<'a> {
    pub count: usize,
    pub request: Vec<(Transaction, Note)>,
    /// These are written once the request is in the stream.
    pub refusals: Vec<(&'a Path, Refusal)>,
}

pub struct Intake<'a> {
    pub broker: BrokerId,
    pub names: Names<'a>,
    pub carried: &'a HashSet<AccountId>,
    /// The first transaction that the step does not know of.
    pub position: u64,
    pub report: &'a dyn Fn(Event),
}

impl Intake<'_> {
    /// Deals with the first files, up to one that depends on the result of another.
    pub fn plan<'a>(&self, step: &mut Step, files: &'a [Taken]) -> anyhow::Result<Plan<'a>> {
        let (mut plan, mut under_way, mut instructed) = (Plan::default(), HashMap::new(), HashSet::new());
        let (entry, mut marked) = (|mark: Mark| (mark.transaction(self.broker), Note::None), HashSet::new());
        for Taken { path, message, .. } in files {
            let verdict = match &message.request {
                Request::Instruct(instruct) => self.instruct(step, message, instruct)?,
                Request::Cancel(own_id, cancel) => self.cancel(step, message, own_id, cancel)?,
            };
            let sent = under_way.get(&message.tx_id).copied();
            match verdict {
                Verdict::Submit(transaction, note) if sent == Some(fingerprint(&transaction, &note)) => {}
                _ if sent.is_some() => break,
                Verdict::Submit(transaction, note) => {
                    match transaction.operation {
                        Operation::Cancel { id } if instructed.contains(&id) => break,
                        Operation::Instruct { id, .. } => {
                            instructed.insert(id);
                            plan.request.push(entry(Mark::naming(message)));
                        }
                        _ => {}
                    }
                    under_way.insert(&message.tx_id, fingerprint(&transaction, &note));
                    plan.request.push((transaction, note));
                }
                Verdict::Refuse(it)
                    if it.needs_mark && !step.is_marked(Mark::rejecting(it.answer.subject))? =>
                {
                    let subject = it.answer.subject;
                    plan.request.extend(marked.insert(subject).then(|| entry(Mark::rejecting(subject))));
                    plan.refusals.push((path, it));
                }
                Verdict::Refuse(it) => it.write(step, self.position - 1, path, self.report)?,
                Verdict::Resend => (self.report)(Event::Resent { file: path }),
            }
            plan.count += 1;
        }
        Ok(plan)
    }

    /// The entry of the log that this message became, if a recovery has left that without its note.
    pub fn claim(
        &self,
        step: &mut Step,
        message: &Message,
    ) -> anyhow::Result<Option<(InstructionId, u64, Note)>> {
        let Request::Instruct(Ok(instruct)) = &message.request else { return Ok(None) };
        let Ok((transaction, note, (id, _))) = self.translate(message, instruct) else { return Ok(None) };
        Ok(step.claim_nameless(Mark::naming(message), &transaction)?.map(|seq| (id, seq, note)))
    }

    fn instruct(
        &self,
        step: &Step,
        message: &Message,
        instruct: &Result<Instruct, Reason>,
    ) -> anyhow::Result<Verdict> {
        if step.is_answered(message.digest)? || step.is_sent(Mark::naming(message))? {
            return Ok(Verdict::Resend);
        }
        let translated = instruct.as_ref().map_err(Reason::clone).and_then(|it| self.translate(message, it));
        if let Ok((transaction, note, _)) = &translated
            && step.is_answered(fingerprint(transaction, note))?
        {
            return Ok(Verdict::Resend);
        }
        let is_used = message.tx_id != NO_REFERENCE && step.instruction(&message.tx_id)?.is_some();
        let reason = match translated {
            _ if is_used => {
                Reason::new("REFE", "another instruction was accepted with this TxId, and is unchanged")
            }
            Ok((transaction, note, (id, side))) => match self.check_sides(id, side) {
                Ok(()) if step.is_marked(Mark::rejecting(message.digest))? => rejected_before("TxId"),
                Ok(()) => return Ok(Verdict::Submit(transaction, note)),
                Err(reason) => reason,
            },
            Err(reason) => reason,
        };
        let why = reason.words.clone();
        let answer = Answer { subject: message.digest, ..self.names.rejection(&message.tx_id, reason) };
        Ok(Verdict::Refuse(Refusal { answer, why, needs_mark: instruct.is_ok() }))
    }

    fn translate(
        &self,
        message: &Message,
        instruct: &Instruct,
    ) -> Result<(Transaction, Note, (InstructionId, Side)), Reason> {
        let Instruct { side, common_id, purpose, account, counterparty, terms, partial, held } = instruct;
        if message.tx_id == NO_REFERENCE {
            return Err(Reason::new("REFE", "TxId must not be NONREF"));
        }
        let (own, other) = (self.account(account, "SAFE")?, self.account(counterparty, "ICAG")?);
        let (seller, buyer) = side.pick((own, other), (other, own));
        let id = InstructionId { seller, buyer, reference: Ref(common_ref(common_id)) };
        let deal = Deal { partial: *partial, ..self.deal(terms)? };
        let operation = Operation::Instruct { id, deal: deal.into(), held: *held };
        let transaction = Transaction { by: self.broker, operation };
        let note = Note::Both(message.tx_id.clone(), Memo { side: *side, purpose, common_id }.write());
        transaction.check().and(note.borrowed().check()).map_err(|why| Reason::new("OTHR", why))?;
        Ok((transaction, note, (id, *side)))
    }

    /// An `instruct` agrees for each side that its broker carries, whichever the message meant.
    fn check_sides(&self, id: InstructionId, side: Side) -> Result<(), Reason> {
        if !self.carried.contains(&side.pick(id.seller, id.buyer)) {
            return Err(Reason::new("SAFE", "you do not carry the account in QtyAndAcctDtls"));
        }
        if side == Side::Receive && self.carried.contains(&id.seller) {
            return Err(Reason::new(
                "ICAG",
                "you carry both accounts, so send only the DELI, which instructs both sides",
            ));
        }
        Ok(())
    }

    fn cancel(
        &self,
        step: &Step,
        message: &Message,
        own_id: &str,
        cancel: &Result<Cancel, Reason>,
    ) -> anyhow::Result<Verdict> {
        let instruction = step.instruction(&message.tx_id)?;
        let rejected = |reason| Status("PrcgSts/Rjctd", Some(reason));
        // Without a header, a second try has the very bytes of the first, so only a repeat of the same answer is dropped.
        let (subject, has_own_id) = (digest(&(message.digest, own_id)), own_id != message.tx_id);
        let status = match (cancel, &instruction) {
            (Err(reason), _) => rejected(reason.clone().coded("OTHR")),
            _ if step.is_marked(Mark::rejecting(subject))? => rejected(rejected_before("BizMsgIdr")),
            (_, None) => {
                rejected(Reason::new("NRGN", format_args!("no instruction has the TxId {}", message.tx_id)))
            }
            (Ok(cancel), Some(it)) => match self.difference(cancel, it) {
                Some(field) => {
                    rejected(Reason::new("OTHR", format_args!("{field} is not the instruction's")))
                }
                None => {
                    let transaction =
                        Transaction { by: self.broker, operation: Operation::Cancel { id: it.id } };
                    let note = Note::Both(it.tx_id.clone(), own_id.to_owned());
                    if step.is_answered(fingerprint(&transaction, &note))? {
                        return Ok(Verdict::Resend);
                    }
                    let is_followed = step.has_seen_all(it, self.position)?;
                    let lost = (!is_followed).then(|| Status::because("PrcgSts/Dnd", "OTHR", NOT_FOLLOWED));
                    let Some(denial) = denial(it.stage).or(lost) else {
                        return Ok(Verdict::Submit(transaction, note));
                    };
                    // It may be the very request that did so, whose note a recovery has lost.
                    let was_asked = step.is_answered(fingerprint(&transaction, &Note::None))?;
                    if was_asked && it.stage == Stage::Cancelled {
                        Status("PrcgSts/Canc", None)
                    } else {
                        denial
                    }
                }
            },
        };
        let why = status.1.as_ref().map(|it| it.words.clone()).unwrap_or_default();
        let needs_mark = has_own_id && cancel.is_ok() && status.0 == "PrcgSts/Rjctd";
        let subject = if needs_mark { subject } else { digest(&(subject, &why)) };
        let answer =
            Answer { subject, ..self.names.cancellation_advice(own_id, instruction.as_ref(), &status) };
        Ok(Verdict::Refuse(Refusal { answer, why, needs_mark }))
    }

    fn difference(&self, cancel: &Cancel, of: &Instruction) -> Option<&'static str> {
        let has_terms = |terms: &Terms| {
            self.deal(terms).is_ok_and(|deal| {
                let cash_amount = if terms.amount.is_some() { deal.cash_amount } else { of.deal.cash_amount };
                Deal { cash_amount, partial: of.deal.partial, ..deal } == of.deal
            })
        };
        let checks = [
            ("SctiesMvmntTp", cancel.side == of.side),
            ("Pmt", cancel.has_payment == (of.deal.cash_amount.0 > 0)),
            (
                "SfkpgAcct",
                cancel.account.iter().all(|it| self.names.accounts.find(it).ok() == Some(of.account())),
            ),
            ("AcctSvcrTxId", cancel.servicer_id.iter().all(|it| *it == of.seq.to_string())),
            ("TxDtls", cancel.terms.iter().all(has_terms)),
        ];
        checks.into_iter().find(|it| !it.1).map(|it| it.0)
    }

    fn account(&self, name: &str, code: &'static str) -> Result<AccountId, Reason> {
        self.names
            .accounts
            .find(name)
            .map_err(|why| Reason::new(code, format_args!("SfkpgAcct {name} {why}")))
    }

    fn deal(
        &self,
        Terms { symbol, quantity: (form, quantity), amount, date }: &Terms,
    ) -> Result<Deal, Reason> {
        let fault = |why: &dyn std::fmt::Display| Reason::new("DSEC", format_args!("{symbol}: {why}"));
        let asset = self.names.assets.find(symbol).map_err(|why| fault(&why))?;
        let currency = self
            .names
            .currency(asset)
            .ok_or_else(|| fault(&"it is no bond or fund that is paid for in a currency"))?;
        let right_form = self.names.quantity_form(asset);
        if *form != right_form {
            return Err(Reason::new("DQUA", format_args!("the quantity of {symbol} must be a {right_form}")));
        }
        let quantity = self.number(asset, Measure::Quantity, quantity, "DQUA")?;
        if quantity.0 == 0 {
            return Err(Reason::new("DQUA", "the quantity must be above 0"));
        }
        let cash_amount = match amount {
            Some((given, _)) if *given != currency => {
                return Err(Reason::new(
                    "DMON",
                    format_args!("{symbol} is paid for in {currency}, not {given}"),
                ));
            }
            given => self.number(asset, Measure::Cash, given.as_ref().map_or("0", |it| &it.1), "DMON")?,
        };
        Ok(Deal { asset, quantity, cash_amount, settle_date: *date, partial: false })
    }

    fn number(
        &self,
        asset: AssetId,
        measure: Measure,
        text: &str,
        code: &'static str,
    ) -> Result<Amount, Reason> {
        let parse = || {
            let unit = self.names.assets.unit(asset, measure)?;
            let number = text.strip_prefix('+').unwrap_or(text);
            let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
            let is_plain = whole.bytes().chain(fraction.bytes()).all(|it| it.is_ascii_digit());
            ensure!(is_plain, "must be digits with at most one decimal point");
            let digits = whole.trim_start_matches('0').len() + fraction.trim_end_matches('0').len();
            ensure!(digits <= DIGITS_MAX, "has more than {DIGITS_MAX} digits");
            unit.parse_decimal(number)
        };
        let field = if measure == Measure::Cash { "SttlmAmt" } else { "SttlmQty" };
        parse().map(Amount).map_err(|why| Reason::new(code, format_args!("{field} {text}: {why}")))
    }
}

fn rejected_before(field: &str) -> Reason {
    Reason::new(
        "OTHR",
        format_args!("this message was rejected when it first came: to try again, give it a new {field}"),
    )
}

/// Why an instruction can no longer be cancelled.
pub fn denial(stage: Stage) -> Option<Status> {
    match stage {
        Stage::Unmatched | Stage::Matched => None,
        Stage::Settled => Some(Status::because("PrcgSts/Dnd", "DSET", "it has settled")),
        Stage::Cancelled => Some(Status::because("PrcgSts/Dnd", "DCAN", "it is already cancelled")),
    }
}
