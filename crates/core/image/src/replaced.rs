//! Dropping the writes that later ones replace. Under uneven traffic those are half of a layer.

use foldhash::{HashMap, HashMapExt};
use keelhaul_clearing::{Packed, Packer, Write};

use crate::split::{AUTHORITY_TAG, BALANCE_TAG, skim_authority, skim_balance};

/// Appends a list of writes, without the balances and authorities that it sets again. The rest keep their order.
pub fn append_unreplaced(writes: &Packed<Write>, kept: &mut Packer<Write>) {
    let (mut rest, mut encodings) = (&writes.bytes()[..], Vec::<&[u8]>::with_capacity(writes.len()));
    let mut latest = HashMap::with_capacity(writes.len());
    // A credit adds to the balances before it, so those stay.
    let mut after_credit = 0;
    while let [tag, fields @ ..] = rest {
        let (key, fields_bytes) = match *tag {
            BALANCE_TAG => {
                let (account, asset, fields_bytes) = skim_balance(fields);
                (Some((account, asset.0)), fields_bytes)
            }
            AUTHORITY_TAG => {
                let (account, broker, fields_bytes) = skim_authority(fields);
                (Some((account, broker.0.into())), fields_bytes)
            }
            _ => {
                let (write, later) =
                    postcard::take_from_bytes(rest).expect("a packed list holds whole items");
                if matches!(write, Write::Credit { .. }) {
                    after_credit = encodings.len();
                }
                (None, fields.len() - later.len())
            }
        };
        let replaced = key.and_then(|key| latest.insert((*tag, key), encodings.len() as u32));
        if let Some(place) = replaced.map(|it| it as usize).filter(|&place| place >= after_credit) {
            encodings[place] = &[];
        }
        encodings.push(rest.split_off(..1 + fields_bytes).expect("it was just read"));
    }
    encodings.into_iter().for_each(|it| kept.append_encoded((!it.is_empty()).into(), it));
}
