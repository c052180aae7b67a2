//! What the command remembers, and how each answer reaches the outbox once.
//!
//! A [`Step`] writes its answers into a numbered folder of drafts, and then commits that number with its other changes.
//! Only then are the drafts renamed into the outbox. So after a kill, a draft of a committed step has yet to be delivered,
//! any other will be written again, and nothing depends on what the outbox still holds.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use anyhow::Context;
use keelhaul_clearing::{AccountId, Date, Deal, InstructionId, Transaction};
use redb::{Database, DatabaseError, ReadableTable, TableDefinition, WriteTransaction};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{answers::Answer, mark::Mark, request::Side};

const TABLE: TableDefinition<&[u8], &[u8]> = TableDefinition::new("state-1");
const CACHE_BYTES: usize = 64 << 20;
/// A file system commits the syncs that wait together as one.
const SYNCING_THREADS: usize = 16;
/// The database cannot wait for its own lock.
const LOCK_POLL_PERIOD: Duration = Duration::from_millis(20);

pub type Digest = [u8; 16];

pub fn digest(value: &impl Serialize) -> Digest {
    *blake3::hash(&encoded(value)).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

pub fn hex(digest: Digest) -> String {
    format!("{:032x}", u128::from_be_bytes(digest))
}

fn encoded(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("plain data can be encoded")
}

/// How far the log has been answered.
#[derive(Clone, Serialize, Deserialize)]
pub struct Cursor {
    pub broker: u16,
    /// The first transaction that has not been, and the generation in which that was learnt.
    pub position: u64,
    pub generation: Option<String>,
    /// The stream's next number there.
    pub number: u64,
    /// The business date there, until its statements have been written.
    pub open_day: Option<Date>,
    pub date: Date,
    /// The stream's last entry there, if that is a mark.
    pub mark: Option<Mark>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Stage {
    Unmatched,
    Matched,
    Settled,
    Cancelled,
}

/// A sese.023 that the venue has accepted.
#[derive(Clone, Serialize, Deserialize)]
pub struct Instruction {
    pub tx_id: String,
    pub common_id: String,
    pub purpose: String,
    pub side: Side,
    pub id: InstructionId,
    pub deal: Deal,
    /// That of its `instruct`.
    pub seq: u64,
    pub stage: Stage,
    pub settled: u64,
    /// The requests to cancel it that wait for the other side.
    pub cancellations: Vec<String>,
}

impl Instruction {
    pub fn account(&self) -> AccountId {
        self.side.pick(self.id.seller, self.id.buyer)
    }

    pub fn left(&self) -> u64 {
        self.deal.quantity.0.saturating_sub(self.settled)
    }
}

#[derive(Serialize)]
enum Key<'a> {
    Steps,
    Cursor,
    Instruction(&'a str),
    /// The `TxId` of the instruction that is open under this id.
    Open(InstructionId),
    Answered(Digest),
    Marked(Mark),
    /// An `instruct` follows this mark.
    Sent(Mark),
    /// The entry of the stream that has lost its note, and that no resend has claimed, by its mark's `TxId`.
    Nameless(u64, &'a Transaction),
    /// The last transaction that gave this account to another broker.
    Departure(AccountId),
}

pub struct State {
    database: Database,
    drafts: PathBuf,
    outbox: PathBuf,
}

impl State {
    /// The caller holds the folder's lock. A killed copy loses its locks one by one, so it may still have the database's:
    /// this then calls `on_wait`, and waits for that too.
    pub fn open(folder: &Path, outbox: &Path, on_wait: impl FnOnce()) -> anyhow::Result<Self> {
        let (path, new, drafts) = (folder.join("state.redb"), folder.join("new.redb"), folder.join("drafts"));
        fs::create_dir_all(&drafts)?;
        if !path.try_exists()? {
            // A killed copy may have left it half made, and locked.
            _ = fs::remove_file(&new);
            drop(Database::create(&new)?);
            fs::rename(&new, &path)?;
            sync(folder)?;
        }
        let mut on_wait = Some(on_wait);
        let database = loop {
            match Database::builder().set_cache_size(CACHE_BYTES).open(&path) {
                Err(DatabaseError::DatabaseAlreadyOpen) => on_wait.take().into_iter().for_each(|it| it()),
                opened => break opened?,
            }
            thread::sleep(LOCK_POLL_PERIOD);
        };
        Ok(Self { database, drafts, outbox: outbox.to_owned() })
    }

    /// Begins a step, once what any earlier one left is cleared up.
    pub fn step(&self) -> anyhow::Result<Step<'_>> {
        let changes = self.database.begin_write()?;
        let mut step = Step { state: self, changes, number: 0, drafts: Vec::new() };
        step.number = step.get::<u64>(Key::Steps)?.unwrap_or(0) + 1;
        for folder in list(&self.drafts)? {
            if folder == step.folder() { fs::remove_dir_all(folder)? } else { self.deliver(&folder)? }
        }
        Ok(step)
    }

    fn deliver(&self, folder: &Path) -> anyhow::Result<()> {
        for draft in list(folder)? {
            let name = draft.file_name().expect("it was listed");
            fs::rename(&draft, self.outbox.join(name)).with_context(|| {
                let (draft, outbox) = (draft.display(), self.outbox.display());
                format!("cannot move {draft} into {outbox}, which must be on the same file system")
            })?;
        }
        sync(&self.outbox)?;
        Ok(fs::remove_dir(folder)?)
    }
}

/// Changes and answers that take effect together, or not at all.
pub struct Step<'a> {
    state: &'a State,
    changes: WriteTransaction,
    number: u64,
    drafts: Vec<PathBuf>,
}

impl Step<'_> {
    pub fn cursor(&self) -> anyhow::Result<Option<Cursor>> {
        self.get(Key::Cursor)
    }

    pub fn instruction(&self, tx_id: &str) -> anyhow::Result<Option<Instruction>> {
        self.get(Key::Instruction(tx_id))
    }

    pub fn open_instruction(&self, id: InstructionId) -> anyhow::Result<Option<Instruction>> {
        self.get::<String>(Key::Open(id))?.map_or(Ok(None), |tx_id| self.instruction(&tx_id))
    }

    pub fn save(&mut self, instruction: &Instruction) -> anyhow::Result<()> {
        self.put(Key::Instruction(&instruction.tx_id), instruction)?;
        match instruction.stage {
            Stage::Unmatched | Stage::Matched => self.put(Key::Open(instruction.id), &instruction.tx_id),
            Stage::Settled | Stage::Cancelled => self.stop_following(instruction.id),
        }
    }

    pub fn stop_following(&mut self, id: InstructionId) -> anyhow::Result<()> {
        self.changes.open_table(TABLE)?.remove(&*encoded(&Key::Open(id)))?;
        Ok(())
    }

    pub fn is_answered(&self, message: Digest) -> anyhow::Result<bool> {
        Ok(self.get::<()>(Key::Answered(message))?.is_some())
    }

    pub fn mark_answered(&mut self, message: Digest) -> anyhow::Result<()> {
        self.put(Key::Answered(message), &())
    }

    pub fn mark_departure(&mut self, account: AccountId, seq: u64) -> anyhow::Result<()> {
        self.put(Key::Departure(account), &seq)
    }

    /// Whether the broker has carried its account from its `instruct` up to this transaction. If not, it may have ended unseen,
    /// and another may have its id.
    pub fn has_seen_all(&self, instruction: &Instruction, seq: u64) -> anyhow::Result<bool> {
        let departure = self.get::<u64>(Key::Departure(instruction.account()))?;
        Ok(departure.is_none_or(|it| !(instruction.seq..=seq).contains(&it)))
    }

    pub fn is_marked(&self, mark: Mark) -> anyhow::Result<bool> {
        Ok(self.get::<()>(Key::Marked(mark))?.is_some())
    }

    pub fn add_mark(&mut self, mark: Mark) -> anyhow::Result<()> {
        self.put(Key::Marked(mark), &())
    }

    pub fn is_sent(&self, mark: Mark) -> anyhow::Result<bool> {
        Ok(self.get::<()>(Key::Sent(mark))?.is_some())
    }

    pub fn add_sent(&mut self, mark: Mark) -> anyhow::Result<()> {
        self.put(Key::Sent(mark), &())
    }

    pub fn add_nameless(&mut self, mark: Mark, transaction: &Transaction, seq: u64) -> anyhow::Result<()> {
        self.put(Key::Nameless(mark.tx_id(), transaction), &seq)
    }

    pub fn claim_nameless(&mut self, mark: Mark, transaction: &Transaction) -> anyhow::Result<Option<u64>> {
        let key = || Key::Nameless(mark.tx_id(), transaction);
        let seq = self.get(key())?;
        self.changes.open_table(TABLE)?.remove(&*encoded(&key()))?;
        Ok(seq)
    }

    /// Writes an answer that is true as of this transaction. Its name holds nothing that a user wrote.
    pub fn answer(&mut self, seq: u64, Answer { kind, xml, subject }: Answer) -> anyhow::Result<()> {
        if self.drafts.is_empty() {
            fs::create_dir(self.folder())?;
        }
        let path = self.folder().join(format!("{seq:016}-{kind}-{}.xml", hex(subject)));
        fs::write(&path, xml).with_context(|| format!("cannot write {}", path.display()))?;
        self.drafts.push(path);
        Ok(())
    }

    /// Gives the number of answers that it has delivered.
    pub fn commit(mut self, cursor: &Cursor) -> anyhow::Result<usize> {
        let (folder, count, number) = (self.folder(), self.drafts.len(), self.number);
        if count > 0 {
            thread::scope(|scope| {
                let shares = self.drafts.chunks(count.div_ceil(SYNCING_THREADS));
                let threads = shares.map(|share| scope.spawn(|| share.iter().try_for_each(|it| sync(it))));
                Vec::from_iter(threads).into_iter().try_for_each(|it| it.join().expect("it does not panic"))
            })?;
            sync(&folder)?;
            sync(&self.state.drafts)?;
        }
        self.put(Key::Cursor, cursor)?;
        self.put(Key::Steps, &number)?;
        self.changes.commit()?;
        if count > 0 {
            self.state.deliver(&folder)?;
        }
        Ok(count)
    }

    fn folder(&self) -> PathBuf {
        self.state.drafts.join(format!("{:016}", self.number))
    }

    fn get<T: DeserializeOwned>(&self, key: Key) -> anyhow::Result<Option<T>> {
        let table = self.changes.open_table(TABLE)?;
        let value = table.get(&*encoded(&key))?;
        Ok(value.map(|it| postcard::from_bytes(it.value())).transpose()?)
    }

    fn put(&mut self, key: Key, value: &impl Serialize) -> anyhow::Result<()> {
        self.changes.open_table(TABLE)?.insert(&*encoded(&key), &*encoded(value))?;
        Ok(())
    }
}

fn list(folder: &Path) -> std::io::Result<Vec<PathBuf>> {
    let mut paths = fs::read_dir(folder)?.map(|it| Ok(it?.path())).collect::<std::io::Result<Vec<_>>>()?;
    paths.sort();
    Ok(paths)
}

fn sync(path: &Path) -> anyhow::Result<()> {
    File::open(path).and_then(|it| it.sync_all()).with_context(|| format!("cannot sync {}", path.display()))
}

#[test]
fn a_step_that_stops_before_its_commit_delivers_nothing_and_one_that_stops_after_it_delivers_once() {
    let dir = tempfile::tempdir().unwrap();
    let (outbox, date) = (dir.path().join("out"), Date::default());
    let cursor =
        Cursor { broker: 1, position: 2, generation: None, number: 1, open_day: None, date, mark: None };
    let answer = |text: &str| Answer { kind: "sese.024", xml: text.into(), subject: digest(&text) };
    let open = || State::open(dir.path(), &outbox, || {}).unwrap();
    let restart_and_collect = || {
        open().step().unwrap();
        let take = |path: PathBuf| (fs::read_to_string(&path).unwrap(), fs::remove_file(path).unwrap()).0;
        Vec::from_iter(list(&outbox).unwrap().into_iter().map(take))
    };
    open().step().unwrap().answer(1, answer("dropped")).unwrap();
    {
        let state = open();
        let mut step = state.step().unwrap();
        step.answer(1, answer("kept")).unwrap();
        assert!(step.commit(&cursor).is_err(), "there is no outbox yet");
    }
    fs::create_dir(&outbox).unwrap();
    assert_eq!(restart_and_collect(), ["kept"]);
    assert!(restart_and_collect().is_empty());
}

#[test]
fn a_copy_takes_over_from_one_that_has_lost_the_folders_lock_but_not_yet_the_databases() {
    let dir = tempfile::tempdir().unwrap();
    let _killed_as_it_began = Database::create(dir.path().join("new.redb")).unwrap();
    let dying = State::open(dir.path(), dir.path(), || panic!("the folder is new")).unwrap();
    State::open(dir.path(), dir.path(), move || drop(dying)).unwrap().step().unwrap();
}
