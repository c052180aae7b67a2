//! Which stream each of a batch's transactions was on, in a fraction of a bit where that is easy to guess.
//!
//! The body already names each transaction's broker, and a broker nearly always goes on with a stream that it has just
//! used, at the next number. So a use is three small numbers, and an adaptive arithmetic code makes the usual ones free.

use keelhaul_clearing::BrokerId;
use keelhaul_codec::coder::{BitReader, BitWriter, CERTAIN, Coder};
use keelhaul_protocol::log::StreamId;
use serde::{Deserialize, Serialize};

/// Consecutive transactions with consecutive numbers of one stream. Their places in the batch count from 0.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Use {
    pub start: u64,
    pub end: u64,
    pub source: Source,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Source {
    /// The [recent](super::recent) stream of this rank, of the first transaction's broker.
    Submitter(u8),
    /// The venue's, which may submit for anyone.
    Venue(u8),
    /// Any stream, and the first number.
    Named(Box<(StreamId, u64)>),
}

/// They are in order and apart.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "CodedUses", into = "CodedUses")]
pub(super) struct Uses(pub Vec<Use>);

#[derive(Serialize, Deserialize)]
struct CodedUses(Vec<u8>);

impl From<Uses> for CodedUses {
    fn from(Uses(uses): Uses) -> Self {
        let (mut model, mut writer) = (Model::default(), BitWriter::after(Vec::new()));
        uses.iter().map(Some).chain([None]).for_each(|next| _ = model.code(&mut writer, next));
        Self(writer.finish())
    }
}

impl From<CodedUses> for Uses {
    fn from(CodedUses(bytes): CodedUses) -> Self {
        let (mut model, mut reader) = (Model::default(), BitReader::new(&bytes));
        Self(std::iter::from_fn(|| model.code(&mut reader, None)).collect())
    }
}

/// It begins afresh with each annex, so that the loss of one spoils no other.
#[derive(Default)]
struct Model {
    end: u64,
    has_more: Odds,
    skipped: Number,
    count: Number,
    /// 0 for a name, and otherwise twice the rank, plus 1 for the submitter's or 2 for the venue's.
    source: Number,
    owner: Number,
    number: Number,
    name_length: Number,
    name_byte: Number,
}

impl Model {
    fn code(&mut self, coder: &mut impl Coder, next: Option<&Use>) -> Option<Use> {
        if coder.overrun() || !self.has_more.code(coder, next.is_some()) {
            return None;
        }
        let placeholder = Use { start: self.end, end: self.end + 1, source: Source::Venue(0) };
        let next = next.unwrap_or(&placeholder);
        let start = self.end.wrapping_add(self.skipped.code(coder, next.start - self.end));
        self.end = start.wrapping_add(1).wrapping_add(self.count.code(coder, next.end - next.start - 1));
        let (source, named) = match &next.source {
            Source::Named(named) => (0, Some(&**named)),
            Source::Submitter(rank) => (2 * u64::from(*rank) + 1, None),
            Source::Venue(rank) => (2 * u64::from(*rank) + 2, None),
        };
        let source = match self.source.code(coder, source) {
            0 => Source::Named(Box::new(self.code_named(coder, named))),
            odd if odd % 2 == 1 => Source::Submitter((odd / 2) as u8),
            even => Source::Venue((even / 2 - 1) as u8),
        };
        Some(Use { start, end: self.end, source })
    }

    fn code_named(&mut self, coder: &mut impl Coder, named: Option<&(StreamId, u64)>) -> (StreamId, u64) {
        let (owner, name, number) = named
            .map_or((0, &[][..], 0), |(stream, number)| (stream.broker.0, stream.name.as_bytes(), *number));
        let broker = BrokerId(self.owner.code(coder, owner.into()) as u16);
        let (number, length) =
            (self.number.code(coder, number), self.name_length.code(coder, name.len() as u64));
        let bytes = name.iter().chain(std::iter::repeat(&0)).take(length as usize);
        let name = Vec::from_iter(bytes.map(|&byte| self.name_byte.code(coder, byte.into()) as u8));
        (StreamId { broker, name: String::from_utf8_lossy(&name).into_owned() }, number)
    }
}

/// How often a bit was clear, and how often set.
#[derive(Clone, Copy, Default)]
struct Odds([u64; 2]);

impl Odds {
    fn code(&mut self, coder: &mut impl Coder, bit: bool) -> bool {
        let [clear, set] = self.0.map(|count| 2 * count + 1);
        let probability = (set * u64::from(CERTAIN) / (clear + set)) as u32;
        let bit = coder.bit(probability.max(1), bit);
        self.0[usize::from(bit)] += 1;
        bit
    }
}

/// A number is its width in unary, and then its bits after the leading one. The first few of those are learnt too.
#[derive(Default)]
struct Number(Vec<[Odds; 1 << LEARNT_BITS]>);

const LEARNT_BITS: u32 = 7;

impl Number {
    fn code(&mut self, coder: &mut impl Coder, value: u64) -> u64 {
        let mut width = 0;
        loop {
            if self.0.len() == width as usize {
                self.0.push([Odds::default(); _]);
            }
            if width == u64::BITS || !self.0[width as usize][0].code(coder, value >> width != 0) {
                break;
            }
            width += 1;
        }
        let Some(rest) = width.checked_sub(1) else { return 0 };
        let (odds, unlearnt) = (&mut self.0[width as usize], rest.saturating_sub(LEARNT_BITS));
        let leading = (unlearnt..rest).rev().fold(1, |coded, place| {
            2 * coded + usize::from(odds[coded].code(coder, value >> place & 1 == 1))
        });
        (leading as u64) << unlearnt | coder.raw(unlearnt, value)
    }
}

#[test]
fn uses_of_every_kind_and_size_come_back_from_the_bytes_that_are_pinned() {
    let (mut uses, mut end) = (Vec::new(), 0);
    for turn in 0..3_000_u64 {
        let stream =
            StreamId { broker: BrokerId((turn * 997) as u16), name: "désk-".repeat(turn as usize % 22) };
        let source = match turn % 3 {
            0 => Source::Named(Box::new((stream, u64::MAX >> (turn % 64)))),
            1 => Source::Submitter((turn % 64) as u8),
            _ => Source::Venue((turn % 64) as u8),
        };
        let start = end + (turn * turn % 1_000) * (turn % 2);
        end = start + (1 << (turn % 40));
        uses.push(Use { start, end, source });
    }
    for count in [0, 1, 2, uses.len()] {
        let some = Uses(uses[..count].to_vec());
        assert_eq!(Uses::from(CodedUses::from(some.clone())), some);
    }
    assert_eq!(blake3::hash(&CodedUses::from(Uses(uses)).0).to_hex()[..16], *"a9f72cf24b258bdc");
}
