//! An amount such as `1,234` that was typed without quotes is two cells. If its row also leaves out a last cell, it is no
//! longer than the header, and only its looks give it away.

use keelhaul_clearing::json::FieldKind;

use super::{
    fields::{Fields, Spelling, kind_of},
    rows::Rows,
};

/// The first column whose amount could go on in the next cell. `is_valid` says whether cells make a transaction.
pub fn find<'a>(
    rows: &'a Rows,
    fields: Fields<'_>,
    is_valid: impl Fn(Fields<'_>) -> bool,
) -> Option<&'a str> {
    let (header, cells) = rows.split_at_commas()?;
    let could_spill = |&place: &usize| {
        let (first, rest) = (cells[place].trim_start(), &cells[place + 1]);
        if !is_digits(first) {
            return false;
        }
        let number = rest.trim_end().split([' ', '%']).next().unwrap_or("");
        let (whole, fraction) = number.split_once('.').unwrap_or((number, "0"));
        let is_grouped = first.len() <= 3 && whole.len() == 3 && is_digits(whole) && is_digits(fraction);
        // A spreadsheet saves whole rows, in which `500,498` is common. There it takes a number in a column of text.
        let is_misplaced = |(name, cell): (&String, &str)| {
            kind_of(name) == Some(FieldKind::Text) && cell.starts_with(|it: char| it.is_ascii_digit())
        };
        let is_suspect = match cells.len() < header.len() {
            true => is_grouped || is_digits(number),
            false => is_grouped && header.iter().zip(cells).skip(place + 1).any(is_misplaced),
        };
        is_suspect
            && matches!(fields.spelling(&header[place]), Some(Spelling::Measured(_)))
            && is_valid(Fields(&Vec::from_iter(rows.cells_without(place + 1))))
    };
    (0..cells.len().saturating_sub(1)).find(could_spill).map(|place| &*header[place])
}

fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|it| it.is_ascii_digit())
}
