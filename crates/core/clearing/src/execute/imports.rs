//! What a rule can learn of the state.

use keelhaul_rules::{Arguments, Host, Question, Runner, Verdict};

use crate::{AccountId, Amount, AssetId, RuleId, Rules, View};

/// What an import gives. Whatever does not exist, or lacks the field, gives 0.
pub fn answer(view: &impl View, question: Question) -> i64 {
    known_answer(view, question).unwrap_or(0)
}

fn known_answer(view: &impl View, question: Question) -> Option<i64> {
    let account_id = |account: i64| u32::try_from(account).ok().map(AccountId);
    let asset_id = |asset: i64| u32::try_from(asset).ok().map(AssetId);
    let security = |asset| view.asset(asset_id(asset)?)?.listing.security;
    Some(match question {
        Question::Balance { account, asset } => {
            view.balance(account_id(account)?, asset_id(asset)?).0.cast_signed()
        }
        Question::Holds { account, asset, amount } => {
            let (account, asset) = (account_id(account)?, asset_id(asset)?);
            if amount > 0 {
                view.holds(account, asset, Amount(amount.cast_unsigned())).into()
            } else {
                (view.asset(asset).is_some() && view.account(account).is_some()).into()
            }
        }
        Question::Class { account } => view.account(account_id(account)?)?.class.into(),
        Question::Price { asset } => security(asset)?.price.0.cast_signed(),
        Question::CouponBps { asset } => security(asset)?.coupon?.rate_bps.into(),
        Question::Frequency { asset } => security(asset)?.coupon?.frequency.into(),
        Question::CouponsLeft { asset } => security(asset)?.coupon?.coupons_left(view.date()).into(),
        Question::Date => view.date().0.into(),
    })
}

struct Answering<'a, V>(&'a V);

impl<V: View> Host for Answering<'_, V> {
    fn answer(&mut self, question: Question) -> Option<i64> {
        Some(answer(self.0, question))
    }
}

impl<V: View> Rules<V> for Runner {
    fn verdict(&mut self, rule: RuleId, arguments: &Arguments, view: &V) -> Verdict {
        let module = view.rule(rule).expect("an asset's rule is installed");
        self.run(rule.0, module, arguments, &mut Answering(view)).verdict
    }
}
