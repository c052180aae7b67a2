//! Whatever goes in comes out, and garbage does no harm.

use keelhaul_clearing::{
    AccountId, Amount, AssetId, BrokerId, Coupon, Date, DayCount, Listing, Movement, Operation, Price,
    RuleId, Security, Symbol, Transaction,
};
use keelhaul_codec::{BLOCK_TRANSACTIONS_MAX, DecodeError, Decoder, Encoder, VERSION};
use keelhaul_rules::Module;
use proptest::{collection::vec, option, prelude::*, sample::Index};

/// Small values, which repeat; round ones; the edges; and anything.
fn number() -> impl Strategy<Value = u64> {
    let round =
        (1..2_000_u64, 0..20_u32).prop_map(|(digits, zeros)| digits.saturating_mul(10_u64.pow(zeros)));
    let edge = (0..64_u32, 0..2_u64).prop_map(|(shift, more)| (u64::MAX >> shift).wrapping_add(more));
    prop_oneof![0..4_u64, 0..300_u64, round, edge, any::<u64>()]
}

fn movement() -> impl Strategy<Value = Movement> {
    (0..5, prop::array::uniform5(number())).prop_map(|(which, [first, second, asset, amount, price])| {
        let (from, to, asset) = (AccountId(first as u32), AccountId(second as u32), AssetId(asset as u32));
        let (amount, price) = (Amount(amount), Price(price));
        match which {
            0 => Movement::Transfer { from, to, asset, amount },
            1 => Movement::Sweep { from, to, asset, keep: amount },
            2 => Movement::Trade { buyer: to, seller: from, asset, quantity: amount, price },
            3 => Movement::Subscribe { account: from, asset, cash_amount: amount },
            _ => Movement::Redeem { account: from, asset, units: amount },
        }
    })
}

fn listing() -> impl Strategy<Value = Listing> {
    let coupon = any::<(u16, u8, u32, bool, Option<u32>, bool)>().prop_map(
        |(rate_bps, frequency, days, end_of_month, dated, is_actual)| Coupon {
            rate_bps,
            frequency,
            maturity: Date(days),
            end_of_month,
            dated: dated.map(Date),
            day_count: if is_actual { DayCount::ActAct } else { DayCount::Thirty360 },
        },
    );
    let security = (any::<(u32, u32, u16, u16)>(), number(), option::of(coupon)).prop_map(
        |((cash, issuer, band_bps, fee_bps), price, coupon)| Security {
            cash: AssetId(cash),
            issuer: AccountId(issuer),
            price: Price(price),
            band_bps,
            fee_bps,
            coupon,
        },
    );
    ("[ -~]{1,32}", option::of(security))
        .prop_map(|(symbol, security)| Listing { symbol: Symbol(symbol.into()), security })
}

fn other_operation() -> impl Strategy<Value = Operation> {
    let parts = (0..11, prop::array::uniform4(number()), listing(), vec(any::<u8>(), 0..300));
    parts.prop_map(|(which, [account, id, count, amount], listing, wasm)| {
        let (account, asset, rule) = (AccountId(account as u32), AssetId(id as u32), RuleId(count as u32));
        let (broker, count, flag) = (BrokerId(id as u16), count as u32, amount % 2 == 0);
        match which {
            0 => Operation::SetAuthority {
                account,
                broker,
                allowed: flag,
                band_bps: count as u16,
                limit: (id % 2 == 0).then_some(Amount(amount)),
            },
            1 => Operation::OpenAccounts { first: account, count, broker, class: amount as u8 },
            2 => Operation::list_asset(asset, listing),
            3 => Operation::Issue { asset, first: account, count, amount: Amount(amount) },
            4 => Operation::Retire { asset, account, amount: Amount(amount) },
            5 => Operation::SetPrice { asset, price: Price(amount) },
            6 => Operation::SetDate { date: Date(count) },
            7 => Operation::SetFrozen { account, frozen: flag },
            8 => Operation::InstallRule { rule, module: Box::new(Module::new(wasm.into())) },
            9 => Operation::SetDateLimit { days: count as u16 },
            _ => Operation::SetRule {
                asset,
                rule,
                param: Amount(amount),
                cost_max: count,
                charge_max: Amount(id),
            },
        }
    })
}

/// Well formed or not.
fn transaction() -> impl Strategy<Value = Transaction> {
    let operation = prop_oneof![
        4 => movement().prop_map(Operation::Move),
        1 => vec(movement(), 0..19).prop_map(Operation::Atomic),
        2 => other_operation(),
    ];
    (number(), operation).prop_map(|(by, operation)| Transaction { by: BrokerId(by as u16), operation })
}

proptest! {
    #[test]
    fn any_blocks_come_back_as_they_were(blocks in vec(vec(transaction(), 0..40), 1..5), repeats in 1..20_usize) {
        let (mut encoder, mut decoder) = (Encoder::new(), Decoder::new());
        for block in blocks.iter().cycle().take(blocks.len() * repeats) {
            prop_assert_eq!(&decoder.decode(&encoder.encode(block))?, block);
        }
    }

    #[test]
    fn a_damaged_block_never_gives_the_original(block in vec(transaction(), 1..40), place: Index, flip in 1..=255_u8, cut: bool) {
        let mut bytes = Encoder::new().encode(&block);
        let place = place.index(bytes.len());
        if cut { bytes.truncate(place) } else { bytes[place] ^= flip }
        prop_assert_ne!(Decoder::new().decode(&bytes), Ok(block));
    }

    #[test]
    fn garbage_after_any_history_does_no_harm(history in vec(transaction(), 0..40), garbage in vec(vec(any::<u8>(), 0..400), 40)) {
        let mut decoder = Decoder::new();
        decoder.decode(&Encoder::new().encode(&history))?;
        for bytes in garbage {
            let decoded = decoder.decode(&[&[VERSION], &bytes[..]].concat());
            prop_assert!(decoded.unwrap_or_default().len() <= BLOCK_TRANSACTIONS_MAX);
        }
    }
}

#[test]
fn another_version_is_named() {
    assert_eq!(Decoder::new().decode(&[VERSION + 1, 0]), Err(DecodeError::Version(VERSION + 1)));
}

#[test]
fn a_short_block_cannot_hold_large_modules() {
    let operation =
        Operation::InstallRule { rule: RuleId(1), module: Box::new(Module::new(vec![0; 65_536].into())) };
    let block = vec![Transaction { by: BrokerId::VENUE, operation }; 4];
    let bytes = Encoder::new().encode(&block);
    assert!(bytes.len() > 4 * 65_000);
    assert_eq!(Decoder::new().decode(&bytes), Ok(block));
}
