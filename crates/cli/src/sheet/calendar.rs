//! A venue's calendar: the weekdays and the holidays on which it is closed.

use std::{collections::BTreeMap, io::Read};

use anyhow::{Context, anyhow, bail, ensure};
use chrono::{Datelike, NaiveDate, Weekday};
use keelhaul_clearing::Date;

use super::{
    dates::{self, could_be_day, date, is_mostly_date, weekdays},
    fields::Fields,
    header::Layout,
    rows::Rows,
};

const COLUMN: &str = "closed";
const NO_WEEKEND: &str = "no weekend";
/// The columns that hold words about a holiday. Nobody knows what any other means.
const TEXT_COLUMNS: [&str; 6] = ["name", "holiday", "description", "note", "remark", "comment"];
/// Those that may number the rows. The first is `#`.
const NUMBER_COLUMNS: [&str; 6] = ["", "no", "nr", "number", "id", "row"];

pub struct Calendar {
    weekend: Vec<Weekday>,
    /// Each with its name, which may be empty.
    holidays: BTreeMap<NaiveDate, String>,
}

impl Calendar {
    pub fn read(file: impl Read) -> anyhow::Result<Self> {
        let could_be_row = Box::new(|fields: Fields<'_>| {
            fields.get(COLUMN).is_some_and(|it| {
                could_be_day(it) || weekdays(it).next().is_some() || it.eq_ignore_ascii_case(NO_WEEKEND)
            })
        });
        let layout = Layout { required: &[COLUMN], allows: |_| true, could_be_row };
        let (mut rows, mut weekend, mut holidays) = (Rows::open(file, layout)?, None, BTreeMap::new());
        while rows.advance()? {
            let cell = |column| rows.cells().find(|it| it.0 == column).map(|it| it.1);
            let day = cell(COLUMN).with_context(|| format!("{}: is missing", rows.describe(COLUMN)))?;
            let weekday = day.parse::<Weekday>().ok();
            let holiday = if weekday.is_some() || day.eq_ignore_ascii_case(NO_WEEKEND) {
                None
            } else {
                Some(
                    date(day)
                        .map_err(|error| anyhow!("{}: is no weekday, and {error}", rows.describe(COLUMN)))?,
                )
            };
            let is_number = |(column, cell): (&str, &str)| {
                NUMBER_COLUMNS.contains(&column.trim_matches(|it: char| !it.is_alphanumeric()))
                    && cell.parse().is_ok_and(|it: u64| it <= rows.line())
            };
            for (column, cell) in rows.cells().filter(|&it| it.0 != COLUMN && !is_number(it)) {
                ensure!(
                    !could_be_another_day(column, cell, weekday, holiday),
                    "{}: could be another day: give each its own row under `{COLUMN}`, and other numbers only in a holiday's `name`",
                    rows.describe(column)
                );
            }
            if let Some(day) = holiday {
                rows.ensure_whole(|column, begun| column == COLUMN && dates::could_grow(begun))?;
                holidays.insert(day, cell("name").unwrap_or_default().to_owned());
            } else {
                weekend.get_or_insert_with(Vec::new).extend(weekday);
            }
        }
        let weekend = weekend.context(
            "it names no weekend: add rows such as `Saturday` and `Sunday`, or the row `no weekend`",
        )?;
        Ok(Self { weekend, holidays })
    }

    /// Fails, with the cause, unless the venue does business on that day.
    pub fn ensure_open(&self, date: Date) -> anyhow::Result<()> {
        let day = naive(date);
        if let Some(name) = self.holidays.get(&day) {
            let name = if name.is_empty() { String::new() } else { format!(", {name:?}") };
            bail!("{date} is no business day: it is a holiday{name}");
        }
        ensure!(
            !self.weekend.contains(&day.weekday()),
            "{date} is no business day: it is a {}",
            day.format("%A")
        );
        Ok(())
    }

    /// The first business day after a date.
    pub fn next_after(&self, date: Date) -> anyhow::Result<Date> {
        let next = (date.0 + 1..=Date::MAX.0).map(Date).find(|&it| self.ensure_open(it).is_ok());
        next.with_context(|| format!("the calendar has no business day after {date}"))
    }

    /// The last year with a holiday, if that is before a date's. The calendar has then probably run out.
    pub fn ends_before(&self, date: Date) -> Option<i32> {
        self.holidays.last_key_value().map(|it| it.0.year()).filter(|&year| year < naive(date).year())
    }
}

/// Whether a cell beside a row's weekday or holiday could name another day, which would then be taken for open.
fn could_be_another_day(
    column: &str,
    cell: &str,
    weekday: Option<Weekday>,
    holiday: Option<NaiveDate>,
) -> bool {
    let own = weekday.or(holiday.map(|it| it.weekday()));
    match holiday {
        Some(day) if dates::repeats(cell, day) => false,
        Some(_) if TEXT_COLUMNS.contains(&column.trim_end_matches('s')) => is_mostly_date(cell),
        _ => could_be_day(cell) || weekdays(cell).any(|it| Some(it) != own),
    }
}

fn naive(date: Date) -> NaiveDate {
    NaiveDate::from_epoch_days(date.0.cast_signed()).expect("a date lies before 2200")
}

#[test]
fn a_calendar_gives_the_next_business_day_or_names_what_is_wrong() {
    let read = |text: &str| Calendar::read(text.as_bytes()).map_err(|error| format!("{error:#}"));
    let day = |text: &str| text.parse::<Date>().unwrap();
    for text in [
        "closed,name\nSaturday\nSunday\n2027-03-26,Good Friday\n2027-03-29,Easter Monday",
        "Alder Exchange 2027\rAs of;2027-01-04\rClosed;Name\rSat\rSun\r2027-05-01;1 May\r2027-03-26;\"Good Friday\n(Easter)\"\r2027-03-29",
        "\u{feff}Holidays;;\r\n\r\nName;Closed;Day\r\n;SAT;\r\n;sun;\r\n;;\r\nGood Friday;26.03.2027;Friday\r\n;29-Mar-2027;",
        "TARGET2 closing days\nHolidays 2027/28\nclosed,name,system\nSat,Weekend,T2S\nSun,Weekend,T2S\n2027-03-26,Good Friday,T2S\n2027-03-29\n",
        "no,closed,name\n1,Sat\n2,Sun\n3,2027-03-26,Good Friday\n4,2027-03-29,In lieu of 28 March 2027\n5,2027-12-26,2. Weihnachtstag\n",
    ] {
        let calendar = read(text).unwrap();
        assert_eq!(calendar.next_after(day("2027-03-25")).unwrap(), day("2027-03-30"));
        assert!(calendar.ensure_open(day("2027-03-26")).unwrap_err().to_string().contains("Good Friday"));
        assert!(calendar.ensure_open(day("2027-03-28")).unwrap_err().to_string().contains("Sunday"));
        assert_eq!(["2027-12-31", "2028-01-03"].map(|it| calendar.ends_before(day(it))), [None, Some(2027)]);
    }
    assert_eq!(read("closed\nno weekend").unwrap().next_after(day("2027-03-26")).unwrap(), day("2027-03-27"));
    for (text, complaint) in [
        ("closed\nSunday\n03/04/2027", "cell A3"),
        ("closed,name\nSaturday,Sunday", "cell B2"),
        ("closed,until\nSunday\n2027-12-24,2027-12-31", "cell B3"),
        ("closed,date,name\nSunday\nFriday,03/26/2027,Good Friday", "cell B3"),
        ("closed,date\nSunday\nFriday,26 March", "cell B3"),
        ("closed,name\nSunday\n2027-03-26,\"Good Friday\n2027-03-29,Easter Monday\n", "cell B3"),
        ("closed,name\nSunday\n2027-03-26,\"Good Friday\n2027-03-29,Easter Monday\"\n", "cell B3"),
        ("2027-03-26,Good Friday\nclosed,name\nSunday\n", "cell A1"),
        ("closed,name\n26-Mar-27,Good Friday\nclosed,name\nSunday\n", "cell A2"),
        ("Saturdays\nclosed\nSunday\n", "cell A1"),
        ("closed,name\nSunday\nFriday, 26. März\n", "cell B3"),
        ("closed,until\nSunday\n2027-12-24,31-Dec-27\n", "cell B3"),
        ("closed,until\nSunday\n2027-12-24,31. Dezember 2027\n", "cell B3"),
        ("closed,until\nSunday\n2027-03-26,Easter Monday\n", "cell B3"),
        ("closed,days\nSunday\n2027-03-26,2\n", "cell B3"),
        ("closed,until\nSunday\n2027-03-26,\"Montag, 29. März\"\n", "cell B3"),
        ("days,closed\n,Sunday\n2,2027-12-27\n", "cell A3"),
        ("closed,next year\nSunday\n1 May 2027,1 May 2028\n", "cell B3"),
        ("day,closed\n,Sunday\n26,Friday\n", "cell A3"),
        ("closed\nSunday\n2027-03-2", "add a line end"),
        ("closed\n2027-03-26", "no weekend"),
        ("2027-03-26", "no header"),
    ] {
        assert!(read(text).err().unwrap().contains(complaint), "{text}");
    }
    for form in
        ["29 Mar 27", "29-Mar", "Mar29", "29.03.", "20270329", "46475", "26-29 March", "29. März 2027"]
    {
        for column in ["until", "name"] {
            let text = format!("closed,{column}\nSunday\n2027-03-26,{form}\n");
            assert!(read(&text).err().expect(&text).contains("cell B3"), "{text}");
        }
    }
}
