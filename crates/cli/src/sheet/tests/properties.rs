//! Each property is checked on seeded sheets of every kind, each saved in a random way.

use chrono::{Days, NaiveDate};
use rand::{
    Rng, SeedableRng,
    rngs::StdRng,
    seq::{IndexedMutRandom, IndexedRandom, SliceRandom},
};

use super::{
    names, read_lines,
    sheets::{Facts, Kind, NOTE, Saved, Sheet},
};

type Read<'a> = &'a dyn Fn(&[u8]) -> anyhow::Result<Facts>;

fn for_each_file(seeds: u64, mut check: impl FnMut(&Sheet, &Saved, Read<'_>)) {
    let names = names();
    for kind in Kind::ALL {
        for seed in 0..seeds {
            let mut random = StdRng::seed_from_u64(seed);
            let sheet = kind.sheet(&mut random);
            check(&sheet, &sheet.save(&mut random), &|file| kind.read(file, &names));
        }
    }
}

/// The text with one more character, at each place from `start` on.
fn with_stray(text: &str, stray: char, start: usize) -> impl Iterator<Item = String> {
    let places = (start..=text.len()).filter(|&it| text.is_char_boundary(it));
    places.map(move |place| format!("{}{stray}{}", &text[..place], &text[place..]))
}

#[test]
fn any_locales_saving_gives_the_true_rows_and_is_refused_only_for_an_ambiguous_number() {
    let (mut files, mut refused) = (0, 0);
    for_each_file(2000, |sheet, saved, read| {
        let text = saved.text();
        let utf_16 = Vec::from_iter(format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes));
        for file in [text.as_bytes(), format!("\u{feff}{text}").as_bytes(), &utf_16] {
            files += 1;
            match read(file) {
                Ok(facts) => assert_eq!(facts, sheet.facts(usize::MAX), "{text:?}"),
                Err(error) => {
                    assert!(
                        saved.may_be_ambiguous && format!("{error:#}").contains(", cell "),
                        "{text:?}: {error:#}"
                    );
                    refused += 1;
                }
            }
        }
    });
    assert!(refused * 4 < files, "{refused} of {files}");
}

#[test]
fn any_prefix_gives_its_true_first_rows_or_is_refused() {
    let mut open_rows = 0;
    let without_notes = |facts: Facts| Vec::from_iter(facts.into_iter().filter(|it| !it.starts_with(NOTE)));
    for_each_file(300, |sheet, saved, read| {
        let text = saved.text();
        let mut start = saved.title.len() + saved.header.len();
        assert!(
            (0..=start).all(|end| read(&text.as_bytes()[..end]).ok().is_none_or(|it| it.is_empty())),
            "{text:?}"
        );
        for (place, row) in saved.rows.iter().enumerate() {
            let [before, with] = [place, place + 1].map(|rows| without_notes(sheet.facts(rows)));
            for end in start + 1..=start + row.len() {
                let Ok(facts) = read(&text.as_bytes()[..end]).map(without_notes) else { continue };
                let begun = String::from_utf8_lossy(&text.as_bytes()[start..end]);
                let is_empty = begun.chars().all(|it| " \"".contains(it) || it == saved.delimiter);
                assert_eq!(&facts, if is_empty { &before } else { &with }, "{text:?} cut after {begun:?}");
                open_rows += u32::from(!is_empty && !begun.ends_with(['\r', '\n']));
            }
            start += row.len();
        }
    });
    assert!(open_rows > 1000, "only {open_rows} last rows were read without a line end");
}

#[test]
fn any_stray_quote_gives_the_true_rows_or_is_refused() {
    for_each_file(150, |sheet, saved, read| {
        for text in with_stray(&saved.text(), '"', 0) {
            assert!(read(text.as_bytes()).ok().is_none_or(|it| it == sheet.facts(usize::MAX)), "{text:?}");
        }
    });
}

#[test]
fn two_stray_quotes_hide_no_row() {
    for_each_file(12, |sheet, saved, read| {
        let (text, first) = (saved.text(), saved.title.len() + saved.header.len());
        let is_edge = |&(_, it): &(usize, char)| it == saved.delimiter || it == '\r' || it == '\n';
        let edges =
            Vec::from_iter(text.char_indices().filter(is_edge).map(|it| it.0).filter(|&it| it + 1 >= first));
        for (open, close) in edges.iter().flat_map(|open| edges.iter().map(move |&close| (open + 1, close))) {
            if open < close && text[open..close].trim_matches(['\r', '\n']).contains(['\r', '\n']) {
                let text = format!("{}\"{}\"{}", &text[..open], &text[open..close], &text[close..]);
                assert!(
                    read(text.as_bytes()).ok().is_none_or(|it| it == sheet.facts(usize::MAX)),
                    "{text:?}"
                );
            }
        }
    });
}

/// Within quotes a delimiter is text like any other. A short row has room for one more cell, and can become another valid row.
#[test]
fn any_stray_delimiter_between_full_rows_gives_the_true_rows_or_is_refused() {
    for_each_file(200, |sheet, saved, read| {
        let text = saved.text();
        for damaged in with_stray(&text, saved.delimiter, 0).filter(|_| !saved.has_short_rows) {
            let before = text.bytes().zip(damaged.bytes()).take_while(|(one, other)| one == other);
            if before.filter(|it| it.0 == b'"').count() % 2 == 0 {
                assert!(
                    read(damaged.as_bytes()).ok().is_none_or(|it| it == sheet.facts(usize::MAX)),
                    "{damaged:?}"
                );
            }
        }
    });
}

#[test]
fn a_row_above_the_header_is_refused() {
    for_each_file(300, |_, saved, read| {
        for place in 0..saved.rows.len() {
            let mut rows = saved.rows.clone();
            let text = [&*saved.title, &rows.remove(place), &saved.header, &rows.concat()].concat();
            let error = read(text.as_bytes()).expect_err(&text);
            assert!(format!("{error:#}").contains("above the header"), "{text:?}: {error:#}");
        }
    });
}

#[test]
fn no_line_under_a_header_is_skipped_when_the_header_comes_again() {
    for_each_file(100, |_, saved, read| {
        for row in &saved.rows {
            let mistyped = row.replace(|it: char| it.is_alphanumeric(), "x");
            let text =
                [&*saved.title, &saved.header, &mistyped, &saved.header, &saved.rows.concat()].concat();
            read(text.as_bytes()).expect_err(&text);
        }
    });
}

#[test]
fn a_holiday_in_any_form_and_place_is_closed_or_refused() {
    let forms = [
        "%F",
        "%d-%b-%y",
        "%A, %B %-d, %Y",
        "%-d. Jänner %Y",
        "%Y%m%d",
        "%b%d",
        "%m%d",
        "%Y年%-m月%-d日",
        "%D",
    ];
    let names = names();
    for seed in 0..1000 {
        let mut random = StdRng::seed_from_u64(seed);
        let day = NaiveDate::from_ymd_opt(2027, 1, 1).unwrap() + Days::new(random.random_range(0..31));
        let holiday = format!("{};Holiday", day.format(forms.choose(&mut random).unwrap()));
        let mut lines = vec!["closed;name", "no weekend", &holiday];
        lines.extend(random.random_bool(0.3).then_some("closed;name"));
        lines.shuffle(&mut random);
        let text = format!("Holidays 2027\n{}\n", lines.join("\n"));
        let facts = Kind::Calendar.read(text.as_bytes(), &names);
        assert!(facts.ok().is_none_or(|it| it == [day.to_string()].into()), "{text:?}");
    }
}

/// A header and a transfer, with the columns in any order before the notes.
fn transfer(amount: &str, notes: &[&str], delimiter: &str, random: &mut StdRng) -> String {
    let mut cells = [("op", "transfer"), ("from", "10"), ("to", "20"), ("asset", "EUR"), ("amount", amount)];
    cells.shuffle(random);
    let header = [&cells.map(|it| it.0)[..], &["reference", "memo"]].concat();
    let row = [&cells.map(|it| it.1)[..], notes].concat();
    format!("{}\n{}\n", header.join(delimiter), row.join(delimiter))
}

#[test]
fn an_amount_with_commas_and_no_quotes_is_refused_whatever_follows_it() {
    let words = ["", " ", " ", "€", "EUR", "euros", "net", "b31", "(2 of 3)", "/month"];
    let names = names();
    for seed in 0..5000 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut amount = random.random_range(1..1000).to_string();
        let groups = random.random_range(0..3);
        (0..groups).for_each(|_| amount += &format!(",{:03}", random.random_range(0..1000)));
        amount += if groups == 0 { [",5", ",50"] } else { ["", ".50"] }.choose(&mut random).unwrap();
        for place in 0..random.random_range(0..4) {
            amount += if place == 0 && random.random() { "" } else { " " };
            amount += words.choose(&mut random).unwrap();
        }
        let text = transfer(&amount, &["INV-17"][..random.random_range(0..2)], ",", &mut random);
        assert!(read_lines(text.as_bytes(), &names).is_err(), "{text:?}");
    }
}

#[test]
fn between_semicolons_or_tabs_a_reference_is_refused_only_if_it_could_hold_the_amounts_decimals() {
    let names = names();
    for seed in 0..1000 {
        let mut random = StdRng::seed_from_u64(seed);
        let tail = *["", ".", ".01", ",5", " Main Street", "-A", "A"].choose(&mut random).unwrap();
        let reference = format!("{}{tail}", random.random_range(1..3000));
        let (amount, delimiter) =
            (["500", "500.00"][seed as usize % 2], [";", "\t"].choose(&mut random).unwrap());
        let text = transfer(amount, &[&reference, "Rent"], delimiter, &mut random);
        let read =
            |text: &str| read_lines(text.as_bytes(), &names).ok().map(|mut it| it.remove(0).transaction);
        let could_be_stray = tail.starts_with(['.', ','])
            && text.contains(&format!("{delimiter}500{delimiter}{reference}{delimiter}Rent"));
        let meant = read("op,from,to,asset,amount\ntransfer,10,20,EUR,500.00\n").unwrap();
        assert_eq!(read(&text), (!could_be_stray).then_some(meant), "{text:?}");
    }
}

#[test]
fn an_amount_with_a_comma_and_no_quotes_is_refused_whatever_another_cell_holds() {
    let wrong = ["Smyth", "n/a", "99.50 €", "eur", "#N/A", "7", "1,5", "2027-01-04", "?"];
    let names = names();
    for seed in 0..5000 {
        let mut random = StdRng::seed_from_u64(seed);
        let amount = *["1,250", "1,250.00", "12,50", "1,000,000"].choose(&mut random).unwrap();
        let mut cells = match random.random() {
            true => vec![("amount", amount), ("op", "transfer"), ("from", "10"), ("to", "20")],
            false => vec![
                ("quantity", amount),
                ("op", "trade"),
                ("buyer", "10"),
                ("seller", "20"),
                ("price", "99"),
            ],
        };
        cells.push(("asset", "B31"));
        cells[1..].choose_mut(&mut random).unwrap().1 = wrong.choose(&mut random).unwrap();
        cells.shuffle(&mut random);
        let (header, row): (Vec<_>, Vec<_>) = cells.into_iter().unzip();
        let text = format!("{},reference,memo\n{}\n", header.join(","), row.join(","));
        assert!(read_lines(text.as_bytes(), &names).is_err(), "{text:?}");
    }
}

#[test]
fn two_amounts_with_commas_and_no_quotes_are_refused() {
    let amounts = ["1,250", "1,250.00", "12,50", "1,000,000.00", "99,5", "7.00"];
    let names = names();
    for seed in 0..5000 {
        let mut random = StdRng::seed_from_u64(seed);
        let [quantity, price] = [&amounts[..5], &amounts].map(|it| *it.choose(&mut random).unwrap());
        let mut cells = [("buyer", "10"), ("seller", "20"), ("quantity", quantity), ("price", price)];
        cells.shuffle(&mut random);
        let [header, row] = [cells.map(|it| it.0).join(","), cells.map(|it| it.1).join(",")];
        let text = format!("op,asset,{header},reference,memo\ntrade,B31,{row}\n");
        assert!(read_lines(text.as_bytes(), &names).is_err(), "{text:?}");
    }
}
