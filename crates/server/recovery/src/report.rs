//! What a recovery tells the operator, in words and as JSON.

use std::fmt;

use keelhaul_clearing::Outcome;
use keelhaul_protocol::{
    log::{Reference, Request},
    recoveries::Loss,
};
use serde::{Deserialize, Serialize};

/// What was found, and what would be kept or why nothing can be.
#[derive(Debug, Default, Serialize)]
pub struct Report {
    /// Absent if the venue cannot be recovered.
    #[serde(flatten)]
    pub kept: Option<Kept>,
    /// Why it cannot.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub refusal: Option<String>,
    /// The name of the generation that was made, if one was.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub generation: Option<keelhaul_protocol::settlement::GenerationName>,
    /// The batch for which a challenge was upheld, unless this recovery lifts that halt.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub halted_at: Option<u64>,
    /// Whether the base ledger was lost, so that the batches go onto a new one.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_ledger_new: bool,
    /// Whether the base ledger lacks transactions that are lost, so that nothing after those becomes final.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub cannot_settle: bool,
    /// What stands in the way of `--confirm`, though nothing is wrong with the sources.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub warnings: Vec<String>,
    /// Every source.
    pub sources: Vec<Source>,
}

/// The history that a recovery keeps.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Kept {
    /// The last transaction.
    pub kept_through: u64,
    /// The last that is known to have been committed under its number. Any later ones may have been overruled or struck.
    pub certain_through: u64,
    /// Whether it keeps a request that no log knows to be committed. That is right only if the folders are current.
    pub may_keep_overruled: bool,
    /// Whether a request after that could have been struck by a ruling that is lost with the log's end.
    pub may_keep_struck: bool,
    /// Whether most sequencers' logs end there too, and the operator has said that they are current. If not, later
    /// transactions may have been acknowledged.
    pub is_end_known: bool,
    /// Whether most logs survive, so that the best of them is kept to its end.
    #[serde(skip)]
    pub has_most_logs: bool,
    /// Whether they are most only with one that had fallen behind, which is a sign of an old copy.
    #[serde(skip)]
    pub has_old_witness: bool,
    /// What may be missing, which decides what becomes of the API keys.
    pub may_have_lost: Loss,
    /// Whether renewals still wait for the approval that an earlier recovery asked for. Nobody may have seen that one's report.
    pub awaits_earlier_approval: bool,
    /// Whether any entry of the log was skipped after the last checkpoint that was used, or the base ledger has a revocation
    /// that the log lacks.
    #[serde(skip)]
    pub has_gap: bool,
    /// Whether the base ledger has had a generation that was made from another copy of the store.
    #[serde(skip)]
    pub follows_rival: bool,
    /// The last whose header is on the base ledger.
    pub anchored_through: u64,
    /// The checkpoint that it started from, after which it executed every transaction.
    pub executed_after: u64,
    /// The state root after the last, in hexadecimal.
    pub root: String,
    /// The stretches that neither the backup nor any disk had.
    pub bridged: Vec<Bridged>,
    /// Those from the base ledger for which no signature vouches, and no header of the venue's own.
    pub unsigned: Option<Stretch>,
    /// The last transaction that came from the base ledger without an annex, so that streams are closed.
    pub streams_lost_through: Option<u64>,
    /// Whether no id is taken, since nothing shows when the ids of such transactions were made.
    pub are_all_ids_lost: bool,
    /// The requests that a sequencer holds after the last transaction.
    pub left_out: Vec<LeftOut>,
    /// What `--correct` has found.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub correction: Option<Corrected>,
}

/// How the true history differs from the one that the venue had given out.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Corrected {
    /// Absent if no batch is wrong, so that any verdict is withdrawn.
    pub wrong: Option<Wrong>,
    /// The first transaction whose result may have changed.
    pub results_change_from: Option<u64>,
    /// Each result that has, of those that some source has kept.
    pub changed_results: Vec<ChangedResult>,
}

/// A fault on the base ledger.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Wrong {
    /// Its batch.
    pub batch: u64,
    /// What it is.
    pub reason: String,
}

/// A transaction whose broker was told a wrong result.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ChangedResult {
    /// The transaction.
    pub seq: u64,
    /// The wrong result.
    pub was: Outcome,
    /// The true one. It is the same if only the legs have changed.
    pub now: Outcome,
}

impl fmt::Display for Corrected {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        const SHOWN_MAX: usize = 20;
        match &self.wrong {
            Some(Wrong { batch, reason }) => writeln!(
                formatter,
                "Batch {batch} is wrong: {reason}. The chain is posted again from there, and any halt is lifted."
            )?,
            None => writeln!(formatter, "No batch that counts is wrong, so any verdict is withdrawn.")?,
        }
        let Some(first) = self.results_change_from else { return writeln!(formatter, "No result changes.") };
        writeln!(
            formatter,
            "Results change from transaction {first} on, and brokers are told to reconcile from there. With --json, \
             `changed_results` lists all {} that are known.",
            self.changed_results.len()
        )?;
        let show = |it: &Outcome| format!("{} {}", <&str>::from(it.status), it.amount);
        let mut shown = self.changed_results.iter().take(SHOWN_MAX);
        shown.try_for_each(|it| {
            if it.was == it.now {
                return writeln!(formatter, "  {}: is still {}, with other legs", it.seq, show(&it.now));
            }
            writeln!(formatter, "  {}: was {}, is {}", it.seq, show(&it.was), show(&it.now))
        })
    }
}

impl Kept {
    pub(crate) fn results_change_from(&self) -> Option<u64> {
        self.correction.as_ref()?.results_change_from
    }

    /// Whether most logs end with the last transaction, and none has a sign of being an old copy.
    pub fn do_logs_agree(&self) -> bool {
        self.has_most_logs && !self.has_old_witness
    }

    /// The first and last transaction of each stretch that came without its ids.
    pub(crate) fn lost(&self) -> impl Iterator<Item = (u64, u64)> {
        self.bridged.iter().filter(|it| it.from_ledger).map(|it| (it.first, it.last))
    }
}

/// Consecutive transactions.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Stretch {
    /// The first.
    pub first: u64,
    /// The last.
    pub last: u64,
}

/// Transactions that came from a source which holds less than the log.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Bridged {
    /// The first.
    pub first: u64,
    /// The last.
    pub last: u64,
    /// Whether they came from the base ledger, and not from the Parquet tables.
    pub from_ledger: bool,
}

/// A request at the end of a sequencer's log, which may have been acknowledged or overruled.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LeftOut {
    /// Whose id or stream it has, if it has either.
    pub broker: Option<u16>,
    /// Its id.
    pub id: Option<String>,
    /// Its stream.
    pub stream: Option<String>,
    /// The number of its first transaction in that stream.
    pub first: Option<u64>,
    /// How many transactions it has.
    pub transactions: usize,
}

impl LeftOut {
    pub(crate) fn of(request: &Request) -> Option<Self> {
        let (reference, transactions) = request.submission()?;
        let (stream, first) = reference.and_then(Reference::stream).unzip();
        Some(Self {
            broker: reference.map(|it| it.broker().0),
            id: reference.and_then(Reference::id).map(|id| id.to_string()),
            stream: stream.map(|stream| stream.name.clone()),
            first,
            transactions: transactions.len(),
        })
    }
}

/// One place that may hold some of the history.
#[derive(Clone, Debug, Serialize)]
pub struct Source {
    /// A part of the store, the base ledger, or a folder.
    pub name: String,
    /// How it was found.
    pub condition: Condition,
    /// What it holds, or what is wrong with it.
    pub detail: String,
}

/// How a source was found.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Condition {
    /// Nothing is wrong with it.
    Whole,
    /// Some of it is lost, and the rest is used.
    Damaged,
    /// Some of it could not be read, and is left as it is.
    Unreadable,
    /// There is none.
    Missing,
    /// It is a folder that cannot serve, such as another venue's or a running node's.
    Unused,
}

impl Report {
    /// Lists a source.
    pub fn note(&mut self, name: impl ToString, condition: Condition, detail: impl ToString) {
        self.sources.push(Source { name: name.to_string(), condition, detail: detail.to_string() });
    }

    /// Lists a source that holds something unless `holds` is `None`, and that has these flaws.
    pub(crate) fn note_flaws(&mut self, name: &str, holds: Option<String>, flaws: &[String]) {
        match (holds, flaws) {
            (None, _) => self.note(name, Condition::Missing, ""),
            (Some(holds), []) => self.note(name, Condition::Whole, holds),
            (_, [only]) => self.note(name, Condition::Damaged, only),
            (_, [first, more @ ..]) => {
                self.note(name, Condition::Damaged, format!("{first}, and {} more", more.len()))
            }
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let width = self.sources.iter().map(|source| source.name.len()).max().unwrap_or(0);
        for Source { name, condition, detail } in &self.sources {
            let line = format!("{name:width$}  {:7}  {detail}", format!("{condition:?}").to_lowercase());
            writeln!(formatter, "{}", line.trim_end())?;
        }
        self.kept.as_ref().map_or(Ok(()), |kept| write!(formatter, "\n{kept}"))?;
        if self.is_ledger_new && self.kept.is_some() {
            writeln!(
                formatter,
                "The base ledger is lost, so nothing shows that these sources are current. Every batch is posted again on a \
                 new one, which each auditor must accept."
            )?;
        }
        if self.cannot_settle && self.kept.is_some() {
            writeln!(
                formatter,
                "The base ledger needs the lost file of transactions/. The venue will trade and anchor its headers until its \
                 backlog is full, but nothing becomes final until you put that file back and recover again."
            )?;
        }
        if let Some(batch) = self.halted_at {
            writeln!(
                formatter,
                "The venue is halted, as a challenge of batch {batch} was upheld. Only --correct lifts that."
            )?;
        }
        self.warnings.iter().try_for_each(|warning| writeln!(formatter, "Warning: {warning}."))
    }
}

impl fmt::Display for Kept {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let &Self { kept_through, certain_through, anchored_through, executed_after, .. } = self;
        writeln!(
            formatter,
            "The history has no gap up to transaction {kept_through}, with the state root {}.",
            self.root
        )?;
        writeln!(
            formatter,
            "It was executed again after transaction {executed_after}, and {} with the base ledger, whose headers \
             reach {anchored_through}.",
            if self.correction.is_some() { "compared" } else { "agrees" }
        )?;
        self.correction.iter().try_for_each(|correction| correction.fmt(formatter))?;
        if !self.has_most_logs {
            writeln!(
                formatter,
                "Without most sequencers' logs, nothing shows where it ended. Later transactions may have been acknowledged."
            )?;
        } else if self.has_old_witness {
            writeln!(
                formatter,
                "Too few sequencers' logs are up to date. If the others are old copies, or an older release's that have lost their ends, later transactions may have been acknowledged."
            )?;
        } else if !self.is_end_known {
            writeln!(
                formatter,
                "Most sequencers' logs end there, but so would old copies of them, so later transactions may have been \
                 acknowledged. If each folder is as its node last left it, say so with `--folders current`."
            )?;
        }
        if certain_through < kept_through {
            writeln!(
                formatter,
                "Transactions {} to {kept_through} are kept since they may have been acknowledged. Brokers whose keys are \
                 voided are told to reconcile them too.",
                certain_through + 1
            )?;
            if self.may_keep_struck {
                writeln!(
                    formatter,
                    "If a rule was too slow just then, one of their requests may have been struck and refused instead, so \
                     that the later ones had other numbers. Only the lost end of the log could show that."
                )?;
            }
        }
        let keys = match self.may_have_lost {
            Loss::Nothing if self.lost().next().is_some() => {
                "As the folders are current, this recovery keeps every transaction, and voids no API key. So no broker is \
                 warned of what is lost below: tell them."
            }
            Loss::Nothing => {
                "As the folders are current, this recovery loses nothing, and voids no API key. Keys that an earlier one voided stay void, even if that was interrupted."
            }
            Loss::Tail | Loss::Revocations => {
                "The recovery voids every API key, and cluster.json then has new ones. A revocation may be lost, so brokers can \
                 renew their own only once you have checked `keelhaul keys list` and run `keelhaul keys approve`."
            }
        };
        writeln!(formatter, "{keys}")?;
        if self.awaits_earlier_approval && self.may_have_lost < Loss::Revocations {
            writeln!(
                formatter,
                "But an earlier recovery may have lost a revocation. Keys from before it can be renewed only once you have \
                 checked `keelhaul keys list` and run `keelhaul keys approve`."
            )?;
        }
        if !self.left_out.is_empty() {
            writeln!(
                formatter,
                "It leaves out {} requests at the end of a sequencer's log, which may have been acknowledged or \
                 overruled. With --json, `left_out` lists them.",
                self.left_out.len()
            )?;
        }
        for Bridged { first, last, from_ledger } in &self.bridged {
            let source = match from_ledger {
                false => "the Parquet tables",
                true => {
                    "the base ledger or a mirror, so their ids, references, memos and exact times are lost. An id of their time and \
                     a reference that is not found get `unavailable`, and their broker must look in the log"
                }
            };
            writeln!(formatter, "Transactions {first} to {last} came from {source}.")?;
        }
        if let Some(Stretch { first, last }) = self.unsigned {
            writeln!(
                formatter,
                "Transactions {first} to {last} are UNSIGNED: a thief with a poster's file may have made them up."
            )?;
        }
        if let Some(last) = self.streams_lost_through {
            writeln!(
                formatter,
                "Some up to {last} have no annex to say which streams they were on. Their brokers' streams are closed if they \
                 may have been, and a new one may need a name that begins with `after-{last}-`."
            )?;
        }
        if self.are_all_ids_lost {
            writeln!(
                formatter,
                "Nothing shows when the last lost id was made, so EVERY id gets `unavailable`. Run this with --ids-made-by \
                 and the latest time that the old venue's clocks can have shown, plus 10 s."
            )?;
        }
        Ok(())
    }
}
