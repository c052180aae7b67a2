//! An asset's record.

use std::fmt;

use keelhaul_rules::limits::COST_MAX;
use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{Error, SeqAccess, Visitor},
};

use crate::{Amount, Date, Listing, RuleId};

/// A listed asset.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Asset {
    /// Its listing, with the current mark as the price.
    pub listing: Listing,
    /// The sum of all its balances.
    pub supply: Amount,
    /// Its rule, or rule 0 for none.
    pub rule: RuleId,
    /// The rule's last argument.
    pub param: Amount,
    /// The most that one call to the rule may cost.
    pub cost_max: u32,
    /// The most that one call to the rule may charge.
    pub charge_max: Amount,
    /// The power of ten of its smallest units that make a whole one. A bond has those of its cash, and none here.
    pub decimals: Option<u8>,
    /// For cash, by how much the two sides of an instruction may differ.
    pub tolerance: Amount,
    /// For a tracked bond, which of its payments are settled.
    pub tracking: Option<Tracking>,
}

/// How far a tracked bond's payments have been settled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tracking {
    /// The first `due` that it had. Nothing earlier is ever claimed.
    pub first_due: Date,
    /// Its first payment date that is not settled, unless it is redeemed.
    pub due: Option<Date>,
}

impl Tracking {
    pub(crate) fn starting_at(due: Date) -> Self {
        Self { first_due: due, due: Some(due) }
    }
}

impl Asset {
    /// A newly listed asset, with no supply and no rule.
    pub fn new(listing: Listing) -> Self {
        Self {
            listing,
            supply: Amount(0),
            rule: RuleId::NONE,
            param: Amount(0),
            cost_max: COST_MAX,
            charge_max: Amount::MAX,
            decimals: None,
            tolerance: Amount(0),
            tracking: None,
        }
    }

    /// The first payment date that is not settled, if it is a bond that is tracked and not redeemed.
    #[inline]
    pub fn due(&self) -> Option<Date> {
        self.tracking?.due
    }

    /// Whether a payment is unsettled on or after its date, which suspends the bond.
    #[inline]
    pub fn is_overdue(&self, date: Date) -> bool {
        self.due().is_some_and(|due| due <= date)
    }

    /// Whether it has anything that level 4 brought. Otherwise it is stored and hashed as at the earlier levels.
    pub fn has_level_4_fields(&self) -> bool {
        self.decimals.is_some() || self.tolerance.0 > 0 || self.tracking.is_some()
    }
}

/// Stored blocks and snapshots have records that end with `charge_max`. No amount has this bit, so it says that more follows.
const GOES_ON: u64 = Amount::MAX.0 + 1;
const FIELDS: &[&str] = &["listing", "supply", "rule", "param", "cost_max", "charge_max", "level_4"];

type Level4Fields = (Option<u8>, Amount, Option<Tracking>);

impl Serialize for Asset {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        let start = (&self.listing, self.supply, self.rule, self.param, self.cost_max);
        if !self.has_level_4_fields() {
            return (start, self.charge_max).serialize(out);
        }
        let level_4: Level4Fields = (self.decimals, self.tolerance, self.tracking);
        (start, self.charge_max.0 | GOES_ON, level_4).serialize(out)
    }
}

impl<'de> Deserialize<'de> for Asset {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        input.deserialize_struct("Asset", FIELDS, AssetVisitor)
    }
}

struct AssetVisitor;

impl<'de> Visitor<'de> for AssetVisitor {
    type Value = Asset;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an asset's record")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Asset, A::Error> {
        fn next<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(fields: &mut A) -> Result<T, A::Error> {
            fields.next_element()?.ok_or_else(|| Error::custom("an asset's record is cut short"))
        }
        let fields = &mut fields;
        let (listing, supply, rule, param) = (next(fields)?, next(fields)?, next(fields)?, next(fields)?);
        let (cost_max, Amount(flagged)) = (next(fields)?, next(fields)?);
        let (decimals, tolerance, tracking): Level4Fields =
            if flagged & GOES_ON == 0 { Default::default() } else { next(fields)? };
        let charge_max = Amount(flagged & !GOES_ON);
        Ok(Asset { listing, supply, rule, param, cost_max, charge_max, decimals, tolerance, tracking })
    }
}

#[test]
fn a_record_keeps_its_bytes_until_it_has_a_field_of_level_4() {
    let listing = Listing { symbol: crate::Symbol("E".into()), security: None };
    let old = Asset { cost_max: 5, charge_max: Amount(6), ..Asset::new(listing) };
    let tracking = Some(Tracking { first_due: Date(8), due: Some(Date(9)) });
    let new = Asset { decimals: Some(2), tolerance: Amount(7), tracking, ..old.clone() };
    let start = b"\x01E\0\0\0\0\x05";
    for (record, end) in
        [(old, &b"\x06"[..]), (new, b"\x86\x80\x80\x80\x80\x80\x80\x80\x80\x01\x01\x02\x07\x01\x08\x01\x09")]
    {
        let bytes = [start, end].concat();
        assert_eq!(postcard::to_extend(&record, Vec::new()).unwrap(), bytes);
        assert_eq!(postcard::take_from_bytes(&[&bytes[..], b"next"].concat()), Ok((record, &b"next"[..])));
    }
}
