//! Each property is checked on seeded sheets of every kind, each saved in a random way.

use rand::{SeedableRng, rngs::StdRng};

use super::{
    names,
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
