//! Parquet's two ways to pack integers into bits, for a whole column at once.
//!
//! The library's encoders take one value at a time, and so cost several times as much. Its decoders read these bytes.

/// So many values share a width.
const GROUP: usize = 32;
/// So many groups of differences share their least one.
const BLOCK_GROUPS: usize = 4;
const BLOCK: usize = GROUP * BLOCK_GROUPS;
/// The header of a packed run fits in one byte up to so many groups.
const RUN_GROUPS_MAX: usize = 15;

type Group = [u64; GROUP];

/// The width and each place are constants, so that every shift is one too, and a word is filled in a register.
fn pack_as<const WIDTH: usize>(values: &Group, out: &mut Vec<u8>) {
    let (mut words, mut word) = ([[0; 8]; GROUP + 1], 0);
    seq_macro::seq!(PLACE in 0..32 {
        let (value, shift) = (values[PLACE], const { usize::wrapping_mul(PLACE, WIDTH) % 64 });
        word |= value << shift;
        if shift + WIDTH >= 64 {
            words[const { usize::wrapping_mul(PLACE, WIDTH) / 64 }] = word.to_le_bytes();
            word = value.unbounded_shr(64 - shift as u32);
        }
    });
    words[GROUP * WIDTH / 64] = word.to_le_bytes();
    out.extend_from_slice(&words.as_flattened()[..GROUP * WIDTH / 8]);
}

fn pack(values: &Group, width: u32, out: &mut Vec<u8>) {
    seq_macro::seq!(WIDTH in 1..=64 {
        match width {
            #(WIDTH => pack_as::<WIDTH>(values, out),)*
            _ => {}
        }
    });
}

/// How many bits a number needs.
pub(super) fn width_of(number: u64) -> u32 {
    u64::BITS - number.leading_zeros()
}

fn push_varint(mut number: u64, out: &mut Vec<u8>) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

fn push_signed(number: i64, out: &mut Vec<u8>) {
    push_varint((number << 1 ^ number >> 63).cast_unsigned(), out);
}

/// Appends the encoding `DELTA_BINARY_PACKED`.
pub(super) fn pack_differences(values: &[i64], out: &mut Vec<u8>) {
    [BLOCK, BLOCK_GROUPS, values.len()].into_iter().for_each(|number| push_varint(number as u64, out));
    push_signed(values.first().copied().unwrap_or(0), out);
    let mut steps = [0; BLOCK];
    for (earlier, later) in values.chunks(BLOCK).zip(values.get(1..).unwrap_or_default().chunks(BLOCK)) {
        let mut least = i64::MAX;
        for ((step, earlier), later) in steps.iter_mut().zip(earlier).zip(later) {
            *step = later.wrapping_sub(*earlier).cast_unsigned();
            least = least.min(step.cast_signed());
        }
        steps[later.len()..].fill(least.cast_unsigned());
        push_signed(least, out);
        let widths_start = out.len();
        out.extend([0; BLOCK_GROUPS]);
        for (number, group) in steps.as_chunks_mut::<GROUP>().0.iter_mut().enumerate() {
            let mut all = 0;
            for step in &mut *group {
                *step = step.wrapping_sub(least.cast_unsigned());
                all |= *step;
            }
            out[widths_start + number] = width_of(all) as u8;
            pack(group, width_of(all), out);
        }
    }
}

/// Appends the hybrid of runs and packed bits in which Parquet keeps levels, and places in a dictionary.
pub(super) fn pack_runs<T: Copy + Eq + Into<u64>>(mut values: &[T], width: u32, out: &mut Vec<u8>) {
    let is_all = |group: &[T], value: T| group.iter().fold(true, |is_all, &it| is_all & (it == value));
    let count_in = |values: &[T], groups: usize| values.len().min(groups * GROUP);
    while let Some(&first) = values.first() {
        let same = count_in(values, values.chunks(GROUP).take_while(|group| is_all(group, first)).count());
        if same > 0 {
            push_varint((same as u64) << 1, out);
            out.extend_from_slice(&first.into().to_le_bytes()[..width.div_ceil(8) as usize]);
            values = &values[same..];
            continue;
        }
        let groups =
            values.chunks(GROUP).take(RUN_GROUPS_MAX).take_while(|group| !is_all(group, group[0])).count();
        let mixed;
        (mixed, values) = values.split_at(count_in(values, groups));
        // A run is counted in eights, and only the last may have values to spare.
        let eights = mixed.len().div_ceil(8);
        push_varint((eights as u64) << 1 | 1, out);
        let end = out.len() + eights * width as usize;
        for some in mixed.chunks(GROUP) {
            let mut group = [0; GROUP];
            group.iter_mut().zip(some).for_each(|(wide, &value)| *wide = value.into());
            pack(&group, width, out);
        }
        out.truncate(end);
    }
}
