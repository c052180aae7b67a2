//! `keelhaul verify`.

use std::{fmt, path::PathBuf, process::ExitCode, thread};

use anyhow::{Context, bail, ensure};
use keelhaul_audit::{Anchored, Error, LedgerSource, Outline, Review, Verdicts};
use keelhaul_clearing::{AccountId, AssetId};
use keelhaul_protocol::settlement::BatchNumber;
use keelhaul_state::{BalanceProof, Hash, NoRowsProof, RowProof};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    ledger::{LedgerArgs, POLL},
    open_item::OpenItem,
};

/// Check a proof from `keelhaul prove` against the state root on the base ledger
///
/// Exits with 0 if it holds, 1 if it is false, and 2 if it could not be checked, as when its batch is not anchored yet.
#[derive(clap::Args)]
pub struct Args {
    /// The proof's file
    file: PathBuf,
    #[command(flatten)]
    ledger: LedgerArgs,
    /// Wait until the batch is published, and deeper than any rewrite
    #[arg(long = "final")]
    until_final: bool,
}

/// A proof's file: what was so after a batch, and the path from that to the batch's state root.
#[derive(Serialize, Deserialize)]
pub struct Claim {
    #[serde(flatten)]
    pub fact: Fact,
    pub batch: BatchNumber,
    /// The proof's canonical encoding, in hex.
    pub proof: String,
}

#[derive(Serialize, Deserialize)]
#[serde(untagged, expecting = "it has neither `account`, `asset` and `amount`, nor `item` and `finding`")]
pub enum Fact {
    /// The amount is in decimal.
    Balance {
        account: AccountId,
        asset: AssetId,
        amount: String,
    },
    Item {
        item: String,
        finding: String,
    },
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    exit_code(|| verify(&args))
}

/// Marks the failure of a check that was made.
#[derive(Debug)]
struct Refuted;

impl fmt::Display for Refuted {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("not proven")
    }
}

/// Only a proof or a batch that was found false fails with 1. Whatever else goes wrong leaves it unchecked.
pub fn exit_code(check: impl FnOnce() -> anyhow::Result<()>) -> anyhow::Result<ExitCode> {
    _ = crate::output::UNPRINTED_EXIT_CODE.set(2);
    match check() {
        Err(error) if !error.is::<Refuted>() && !matches!(error.downcast_ref(), Some(Error::Wrong(_))) => {
            remark!("keelhaul: {error:#}");
            Ok(ExitCode::from(2))
        }
        outcome => outcome.map(|()| ExitCode::SUCCESS),
    }
}

fn verify(args: &Args) -> anyhow::Result<()> {
    let name = args.file.display();
    let text = keelhaul_environment::read_text(&args.file)
        .map_err(|error| Error::Unchecked(format!("cannot read {name}: {error}")))?;
    let claim: Claim =
        serde_json::from_str(&text).with_context(|| format!("{name} is not a proof")).context(Refuted)?;
    let mut ledger = args.ledger.client().map_err(|error| Error::Unchecked(format!("{error:#}")))?;
    let mut outline = Outline::default();
    let is_anchored = outline.anchored_header(&mut ledger, claim.batch)?.is_some();
    ensure!(
        is_anchored,
        Error::Unchecked(format!("batch {} is not anchored on this ledger yet", claim.batch.0))
    );
    claim.check(&mut ledger, outline, args.until_final)
}

/// Ends the wait for a batch if the venue is halted, and so posts nothing.
pub fn ensure_not_halted(wrong: Option<u64>, awaited: u64) -> Result<(), Error> {
    let Some(wrong) = wrong else { return Ok(()) };
    Err(Error::Unchecked(format!(
        "the referee's verdict on batch {wrong} has halted the venue, so batch {awaited} will not be final until that is lifted"
    )))
}

impl Claim {
    fn decoded<Proof: DeserializeOwned>(&self) -> anyhow::Result<Proof> {
        let proof = hex::decode(&self.proof).ok().and_then(|bytes| postcard::from_bytes(&bytes).ok());
        proof.context("the proof is damaged")
    }

    /// Its fact in words, if the proof shows that under this root.
    fn finding(&self, root: &Hash) -> anyhow::Result<String> {
        const ASTRAY: &str = "the proof does not lead to the anchored root";
        match &self.fact {
            Fact::Balance { account, asset, amount } => {
                let proof: BalanceProof = self.decoded()?;
                ensure!(
                    (proof.account(), proof.asset()) == (*account, *asset),
                    "the proof is of another balance"
                );
                let proven = proof.verify(root).context(ASTRAY)?;
                ensure!(proven.to_string() == *amount, "the proof shows {proven}, not {amount}");
                Ok(format!("account {account} held {amount} of asset {asset}"))
            }
            Fact::Item { item, finding } => {
                let (item, proofs): (OpenItem, Vec<RowProof>) = (item.parse()?, self.decoded()?);
                let has_no_rows =
                    proofs.is_empty() && self.decoded::<(Vec<RowProof>, NoRowsProof)>()?.1.verify(root);
                let rows = (0..).zip(item.keys()).map(|(place, key): (usize, _)| {
                    if has_no_rows { Some(&[][..]) } else { proofs.get(place)?.verify(key, root) }
                });
                let proven = item.describe(&rows.collect::<Option<Vec<_>>>().context(ASTRAY)?)?;
                ensure!(proven == *finding, "the proof shows that {proven}, and not that {finding}");
                Ok(proven)
            }
        }
    }

    /// Waits for the batch's header on the ledger, checks the proof against it, and prints what is proven.
    pub fn check(
        &self,
        ledger: &mut dyn LedgerSource,
        mut outline: Outline,
        until_final: bool,
    ) -> anyhow::Result<()> {
        let BatchNumber(batch) = self.batch;
        let mut verdicts = Verdicts::default();
        let Anchored { header, height, is_published, is_final } = loop {
            let anchored = outline.anchored_header(ledger, self.batch)?;
            verdicts.update(ledger)?;
            match anchored {
                Some(anchored) if anchored.is_final || !until_final || outline.flaw().is_some() => {
                    break anchored;
                }
                Some(anchored) if anchored.is_published => {}
                _ => ensure_not_halted(verdicts.first_wrong().map(|wrong| wrong.0), batch)?,
            }
            thread::sleep(POLL);
        };
        let finding = self.finding(&header.root).context(Refuted)?;
        // This can take half a minute, so it is left to those who asked for finality.
        if until_final {
            outline.confirm_published(ledger, self.batch).context("the batch is not final")?;
        }
        if let Some(BatchNumber(wrong)) = verdicts.first_wrong().filter(|&wrong| wrong <= self.batch) {
            bail!(Error::Unchecked(format!(
                "the root of batch {batch} proves nothing, since the referee's verdict is that batch {wrong} is wrong"
            )));
        }
        say!("Proven: {finding} after transaction {}.", header.last);
        let depth = match (is_published, is_final) {
            _ if until_final => "final",
            (_, true) => "final, by the venue's watermarks",
            (true, false) => "published, but not yet final",
            (false, false) => "not yet published, so nobody outside can check that root yet",
        };
        say!("Batch {batch} has root {} in ledger entry {} ({depth}).", hex::encode(header.root), height.0);
        if let Some(new) = ledger.new_ledger()? {
            let generation = new.generation;
            remark!(
                "keelhaul: that root is on a new ledger, which generation {generation} began after losing the old one"
            );
        }
        for review in Review::of_all(ledger)?.iter().filter(|review| review.bears_on(self.batch)) {
            let generation = review.generation;
            remark!(
                "keelhaul: that root rests on a correction by generation {generation}, which `keelhaul audit` judges"
            );
        }
        Ok(())
    }
}
