//! Random sheets of each kind, with what they truly say, and the ways in which people and spreadsheets save them.

use std::collections::BTreeSet;

use chrono::{Datelike, NaiveDate};
use keelhaul_clearing::{AccountId, BrokerId, Date, json};
use rand::{
    Rng,
    rngs::StdRng,
    seq::{IndexedRandom, SliceRandom},
};

use super::{
    super::{Accounts, Calendar, Names, read_books},
    read_lines,
};

/// What a file says, in a form that can be compared. One that begins with [`NOTE`] is a reference and a memo.
pub type Facts = BTreeSet<String>;
pub const NOTE: &str = "note";

#[derive(Clone, Copy, Debug)]
pub enum Kind {
    Transactions,
    Accounts,
    Books,
    Calendar,
}

#[derive(Clone)]
enum Cell {
    Text(String),
    /// So many smallest units, the decimals, and what stands after the number.
    Number(u64, u32, String),
    Day(NaiveDate),
}

type Row = Vec<(&'static str, Cell)>;

pub struct Sheet {
    columns: Vec<&'static str>,
    rows: Vec<Row>,
    /// Of each row.
    facts: Vec<Facts>,
}

pub struct Saved {
    pub title: String,
    pub header: String,
    /// Each with its line end.
    pub rows: Vec<String>,
    pub delimiter: char,
    pub has_short_rows: bool,
    /// Whether it has a number such as `1.234`, or a whole one before a comma and a digit.
    pub may_be_ambiguous: bool,
}

impl Saved {
    pub fn text(&self) -> String {
        [&*self.title, &self.header, &self.rows.concat()].concat()
    }
}

fn text(text: impl ToString) -> Cell {
    Cell::Text(text.to_string())
}

fn size(random: &mut StdRng) -> u64 {
    let digits = random.random_range(1..7);
    random.random_range(1..10u64.pow(digits)) * 10u64.pow(random.random_range(0..7))
}

fn asset(random: &mut StdRng) -> (u32, &'static str, u32) {
    *[(1, "EUR", 2), (2, "EURC", 6), (3, "JPY", 0), (4, "GROW", 3), (5, "B31", 2)].choose(random).unwrap()
}

fn days() -> impl Iterator<Item = NaiveDate> {
    NaiveDate::from_ymd_opt(2027, 1, 1).unwrap().iter_days().take(60)
}

fn remark(random: &mut StdRng) -> Cell {
    text(
        ["", "Rent", "Rent, March", "a;b", "5\" disks", "für Zoë", "INV-17", "17", "250", "4711"]
            .choose(random)
            .unwrap(),
    )
}

impl Kind {
    pub const ALL: [Self; 4] = [Self::Transactions, Self::Accounts, Self::Books, Self::Calendar];

    pub fn sheet(self, random: &mut StdRng) -> Sheet {
        let row = |place| match self {
            Self::Transactions => transaction(place, random),
            Self::Accounts => {
                let (name, id) = (
                    ["Smith", "Smithson", "Jones, Ann", "Ö \"2\""][place],
                    100 * place + random.random_range(1..99),
                );
                (
                    vec![("name", text(name)), ("account", text(id)), ("remark", remark(random))],
                    [format!("{id} {name}")].into(),
                )
            }
            Self::Books => {
                let ((id, symbol, scale), amount) = (asset(random), size(random));
                let (account, name) =
                    [(11, "Smithson"), (20, "Jones, Ann"), (123, "123"), (10, "Smith")][place];
                let row = [
                    ("account", text(name)),
                    ("asset", text(symbol)),
                    ("amount", Cell::Number(amount, scale, "".into())),
                ];
                (
                    [&row[..], &[("remark", remark(random))]].concat(),
                    [format!("{account} {id} {amount}")].into(),
                )
            }
            Self::Calendar if place == 0 => {
                let sundays = days().filter(|it| it.weekday() == chrono::Weekday::Sun);
                (vec![("closed", text("Sunday"))], sundays.map(|it| it.to_string()).collect())
            }
            Self::Calendar => {
                let day = days().nth(random.random_range(0..60)).unwrap();
                (vec![("closed", Cell::Day(day)), ("name", remark(random))], [day.to_string()].into())
            }
        };
        let (rows, facts): (Vec<Row>, _) = (0..4).map(row).unzip();
        let mut columns = Vec::from_iter(BTreeSet::from_iter(rows.iter().flatten().map(|it| it.0)));
        columns.shuffle(random);
        Sheet { columns, rows, facts }
    }

    pub fn read(self, file: &[u8], names: &Names) -> anyhow::Result<Facts> {
        Ok(match self {
            Self::Transactions => {
                let lines = read_lines(file, names)?.into_iter().enumerate();
                lines
                    .flat_map(|(place, line)| transaction_facts(place, &line.transaction, &line.note))
                    .collect()
            }
            Self::Accounts => {
                let accounts = Accounts::read(file)?;
                let named = (0..400).map(|id| (id, accounts.name(AccountId(id))));
                named
                    .filter(|(id, name)| id.to_string() != *name)
                    .map(|(id, name)| format!("{id} {name}"))
                    .collect()
            }
            Self::Books => {
                let books = read_books(file, names)?.into_iter();
                books.map(|((account, asset), amount)| format!("{account} {asset} {amount}")).collect()
            }
            Self::Calendar => {
                let calendar = Calendar::read(file)?;
                let is_closed = |day: &String| calendar.ensure_open(day.parse::<Date>().unwrap()).is_err();
                days().map(|it| it.to_string()).filter(is_closed).collect()
            }
        })
    }
}

fn transaction_facts(
    place: usize,
    transaction: &keelhaul_clearing::Transaction,
    note: &keelhaul_clearing::Note,
) -> Facts {
    let note = note.borrowed();
    [format!("{place} {transaction:?}"), format!("{NOTE} {place} {:?}", [note.reference(), note.memo()])]
        .into()
}

fn transaction(place: usize, random: &mut StdRng) -> (Row, Facts) {
    let (mut row, mut object) = (Row::new(), serde_json::Map::new());
    let mut put = |name: &'static str, (cell, value): (Cell, serde_json::Value)| {
        row.push((name, cell));
        object.insert(name.replace("common_", ""), value);
    };
    let same = |word: &str| (text(word), word.into());
    let number = |size: u64, scale, unit: &str| (Cell::Number(size, scale, unit.into()), size.into());
    let mut accounts =
        [("Smith", 10), ("Smithson", 11), ("Jones, Ann", 20), ("Müller", 21), ("123", 123), ("#45", 45)];
    accounts.shuffle(random);
    let [one, other] = [0, 1].map(|it| (text(accounts[it].0), accounts[it].1.into()));
    let ((id, symbol, scale), day) = (asset(random), days().nth(random.random_range(0..60)).unwrap());
    let (asset, bond) = ((text(symbol), id.into()), (text("B31"), 5.into()));
    let (amount, day) = (number(size(random), scale, ""), (Cell::Day(day), day.to_string().into()));
    let reference = same(&random.random_range(1..500).to_string());
    // The last field of each may be left out.
    let (op, mut fields, has_optional) = match random.random_range(0..6) {
        0 | 1 => {
            ("transfer", vec![("from", one), ("to", other), ("asset", asset), ("amount", amount)], false)
        }
        2 => {
            let (quantity, price) =
                (number(size(random), 2, ""), number(random.random_range(9000..11000) * 100, 4, ""));
            (
                "trade",
                vec![
                    ("buyer", one),
                    ("seller", other),
                    ("asset", bond),
                    ("quantity", quantity),
                    ("price", price),
                ],
                false,
            )
        }
        3 => {
            let fields = [
                ("account", one),
                ("ref", reference),
                ("to", other),
                ("asset", asset),
                ("amount", amount),
                ("until", day),
            ];
            ("reserve", fields.into(), true)
        }
        4 => {
            let amount = number(size(random), scale, &format!(" {symbol}"));
            ("capture", vec![("account", one), ("ref", reference), ("amount", amount)], true)
        }
        _ => {
            let trade = ["XT-1", "XT-12", "XT-1\"a"].choose(random).unwrap();
            let fields = [
                ("seller", one),
                ("buyer", other),
                ("common_ref", (text(trade), crate::amounts::common_ref(trade).into())),
                ("asset", bond),
                ("quantity", number(size(random), 2, "")),
                ("cash_amount", number(size(random), 2, "")),
                ("settle_date", day),
                ("held", (text("yes"), true.into())),
            ];
            ("instruct", fields.into(), true)
        }
    };
    fields.truncate(fields.len() - usize::from(has_optional && random.random()));
    put("op", same(op));
    fields.into_iter().for_each(|(name, field)| put(name, field));
    for name in ["reference", "memo"] {
        if let Cell::Text(note) = remark(random)
            && !note.is_empty()
        {
            put(name, same(&note));
        }
    }
    let (transaction, note) =
        json::parse_noted(&serde_json::to_vec(&object).unwrap(), Some(BrokerId(1))).unwrap();
    (row, transaction_facts(place, &transaction, &note))
}

impl Sheet {
    /// What its first rows say.
    pub fn facts(&self, rows: usize) -> Facts {
        self.facts.iter().take(rows).flatten().cloned().collect()
    }

    /// Any delimiter goes with any locale.
    pub fn save(&self, random: &mut StdRng) -> Saved {
        let locales =
            [("", '.'), ("", ','), (",", '.'), (".", ','), ("\u{202f}", ','), (" ", ','), ("'", '.')];
        let (thousands, point) = *locales.choose(random).unwrap();
        let dates =
            *["%Y-%m-%d", "%d.%m.%Y", "%-d-%b-%Y", "%B %-d, %Y", "%Y/%-m/%-d"].choose(random).unwrap();
        let (delimiter, end) =
            (*[',', ';', '\t'].choose(random).unwrap(), *["\n", "\r\n", "\r"].choose(random).unwrap());
        let [quotes_all, is_spaced, has_short_rows, trims_zeros, has_title] =
            [0.2, 0.2, 0.3, 0.5, 0.3].map(|it| random.random_bool(it));
        let spell = |cell: &Cell| match cell {
            Cell::Text(text) => text.clone(),
            Cell::Day(day) => day.format(dates).to_string(),
            Cell::Number(size, scale, unit) => {
                let (whole, power) = ((size / 10u64.pow(*scale)).to_string(), 10u64.pow(*scale));
                let groups =
                    Vec::from_iter(whole.as_bytes().rchunks(3).rev().map(|it| str::from_utf8(it).unwrap()));
                let fraction = &(power + size % power).to_string()[1..];
                let fraction = if trims_zeros { fraction.trim_end_matches('0') } else { fraction };
                let fraction = if fraction.is_empty() { String::new() } else { format!("{point}{fraction}") };
                format!("{}{fraction}{unit}", groups.join(thousands))
            }
        };
        let line = |mut cells: Vec<String>| {
            while has_short_rows && cells.pop_if(|it| it.is_empty()).is_some() {}
            let quoted = cells.into_iter().map(|it| match quotes_all || it.contains([delimiter, '"']) {
                true => format!("\"{}\"", it.replace('"', "\"\"")),
                false => it,
            });
            Vec::from_iter(quoted).join(&format!("{delimiter}{}", if is_spaced { " " } else { "" })) + end
        };
        let mut may_be_ambiguous = false;
        let rows = Vec::from_iter(self.rows.iter().map(|row| {
            let cells = Vec::from_iter(
                self.columns.iter().map(|name| row.iter().find(|it| it.0 == *name).map(|it| &it.1)),
            );
            let texts = Vec::from_iter(cells.iter().map(|it| it.map(spell).unwrap_or_default()));
            for (place, cell) in cells.iter().enumerate() {
                let Some(Cell::Number(_, _, unit)) = cell else { continue };
                let number = texts[place].strip_suffix(unit).unwrap();
                let parts = Vec::from_iter(number.split(['.', ',']).map(str::len));
                let is_before_digit =
                    texts.get(place + 1).is_some_and(|it| it.starts_with(|it: char| it.is_ascii_digit()));
                may_be_ambiguous |= matches!(parts[..], [1..=3, 3])
                    || (delimiter == ',' && !quotes_all && !number.contains(point) && is_before_digit);
            }
            line(texts)
        }));
        let titles = [
            vec!["Name".into(), "Alder, \"the\" firm".into()],
            vec![String::new(); 3],
            vec!["Account".into(), "x".into()],
        ];
        let title = if has_title { titles.map(&line).concat() } else { String::new() };
        let header = line(self.columns.iter().map(|it| it.to_string()).collect());
        Saved { title, header, rows, delimiter, has_short_rows, may_be_ambiguous }
    }
}
