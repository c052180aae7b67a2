//! An amount such as `12,50` that was typed without quotes is two cells. If its row also leaves out a last cell, it is no
//! longer than the header. So each row is read a second time with the two as one number, and must not be valid both ways.

use super::{
    fields::{Fields, Spelling},
    rows::Rows,
};

pub const ADVICE: &str = "could be one number with the next cell: if so leave the comma out or make it a point, and if not add `.00`";

/// The first column whose amount could go on in the next cell. `is_valid` says whether cells make a transaction.
pub fn find<'a>(
    rows: &'a Rows,
    fields: Fields<'_>,
    is_valid: impl Fn(Fields<'_>) -> bool,
) -> Option<&'a str> {
    let (header, cells) = rows.split_at_commas()?;
    let could_spill = |&place: &usize| {
        let (column, first, rest) = (&*header[place], cells[place].trim_start(), cells[place + 1].trim_end());
        let is_digit = |it: char| it.is_ascii_digit();
        if !first.ends_with(is_digit)
            || !rest.starts_with(is_digit)
            || !matches!(fields.spelling(column), Some(Spelling::Measured(_)))
        {
            return false;
        }
        let (digits, tail) = rest.split_at(rest.find(|it| !is_digit(it)).unwrap_or(rest.len()));
        // More zeros leave decimals as they are, and keep them from looking like thousands.
        let as_decimals = format!("{first},{digits}000{tail}");
        let could_group = digits.len() == 3 && first.len() <= 3 && first.chars().all(is_digit);
        let mut readings = std::iter::once(as_decimals).chain(could_group.then(|| format!("{first}{rest}")));
        readings.any(|joined| {
            let joining = |(name, cell)| (name, if name == column { &*joined } else { cell });
            is_valid(Fields(&Vec::from_iter(rows.cells_without(place + 1).map(joining))))
        })
    };
    (0..cells.len().saturating_sub(1)).find(could_spill).map(|place| &*header[place])
}
