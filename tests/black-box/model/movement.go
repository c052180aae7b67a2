package model

import (
	"math/bits"
	"slices"
	"time"
)

const million, basisPoints = 1_000_000, 10_000

type leg struct {
	from, to, asset uint32
	amount          uint64
}

// A plan is what an operation does once its own checks have passed.
type plan struct {
	op, price, amount uint64
	payer             uint32
	moved             leg // the leg that the rule is told of
	legs              []leg
}

// move runs the seven steps of an operation that moves assets.
func (s *State) move(t *Tx, by uint32) (string, uint64) {
	a := s.assets[t.Asset]
	if status := s.admit(t, a, by); status != "ok" {
		return status, 0
	}
	p, status := s.plan(t, a)
	if status != "ok" || p.legs == nil {
		return status, 0
	}
	if a.Rule != 0 {
		charge, trapped := s.runRule(a, &p)
		if trapped {
			return "rule_failed", 0
		} else if charge < 0 {
			return "rule_denied", 0
		} else if charge > 0 {
			p.legs = append(p.legs, leg{p.payer, a.Issuer, a.Cash, uint64(charge)})
		}
	}
	for _, l := range p.legs {
		had := s.Balance(l.from, l.asset)
		if had < l.amount {
			return "insufficient_funds", 0
		}
		s.setBalance(l.from, l.asset, had-l.amount)
		has := s.Balance(l.to, l.asset)
		s.setBalance(l.to, l.asset, has+l.amount)
		s.undo = append(s.undo, oldBalance{l.from, l.asset, had}, oldBalance{l.to, l.asset, has})
	}
	return "ok", p.amount
}

// admit is steps 1 to 4.
func (s *State) admit(t *Tx, a *asset, by uint32) string {
	if a == nil {
		return "unknown_asset"
	}
	first, second, kindFits := t.From, t.To, true
	switch t.Op {
	case "trade":
		first, second, kindFits = t.Buyer, t.Seller, a.Kind != "cash"
	case "subscribe", "redeem":
		first, second, kindFits = t.Account, t.Account, a.Kind == "fund"
	}
	one, other := s.accounts[first], s.accounts[second]
	mayTrade := func(a *account) bool { return a.broker == by || slices.Contains(a.authorities, by) }
	switch {
	case !kindFits:
		return "wrong_kind"
	case one == nil || other == nil:
		return "unknown_account"
	case by != 0 && t.Op == "trade" && !(mayTrade(one) && mayTrade(other)),
		by != 0 && t.Op != "trade" && one.broker != by:
		return "not_permitted"
	case one.frozen || other.frozen:
		return "frozen"
	}
	return "ok"
}

func sized(amount uint64) string {
	if amount > maxAmount {
		return "overflow"
	} else if amount == 0 {
		return "too_small"
	}
	return "ok"
}

// plan is step 5.
func (s *State) plan(t *Tx, a *asset) (plan, string) {
	switch t.Op {
	case "trade":
		return s.planTrade(t, a)
	case "subscribe":
		moved := leg{a.Issuer, t.Account, t.Asset, mulDiv(t.CashAmount, million, a.Price)}
		paid := leg{t.Account, a.Issuer, a.Cash, t.CashAmount}
		return plan{3, a.Price, moved.amount, t.Account, moved, []leg{paid, moved}}, sized(moved.amount)
	case "redeem":
		moved := leg{t.Account, a.Issuer, t.Asset, t.Units}
		paid := leg{a.Issuer, t.Account, a.Cash, mulDiv(t.Units, a.Price, million)}
		return plan{4, a.Price, paid.amount, t.Account, moved, []leg{moved, paid}}, sized(paid.amount)
	}
	moved := leg{t.From, t.To, t.Asset, t.Amount}
	if t.Op == "sweep" {
		has := s.Balance(t.From, t.Asset)
		if has <= t.Keep {
			return plan{}, "ok"
		}
		moved.amount = has - t.Keep
	}
	return plan{1, a.Price, moved.amount, t.From, moved, []leg{moved}}, "ok"
}

func (s *State) planTrade(t *Tx, a *asset) (plan, string) {
	var accrued uint64
	if a.Kind == "bond" {
		if s.date >= a.Maturity {
			return plan{}, "matured"
		}
		left := s.couponsLeft(a)
		previous, next := a.couponDate(left), a.couponDate(left-1)
		accrued = mulDiv(t.Quantity, uint64(a.CouponBps)*uint64(s.date-previous), basisPoints*uint64(a.Frequency)*uint64(next-previous))
	}
	gapHigh, gapLow := bits.Mul64(max(t.Price, a.Price)-min(t.Price, a.Price), basisPoints)
	bandHigh, bandLow := bits.Mul64(a.Price, uint64(a.BandBps))
	if gapHigh > bandHigh || gapHigh == bandHigh && gapLow > bandLow {
		return plan{}, "off_market"
	}
	value := mulDiv(t.Quantity, t.Price, million)
	if value > maxAmount || value+accrued > maxAmount {
		return plan{}, "overflow"
	}
	moved := leg{t.Seller, t.Buyer, t.Asset, t.Quantity}
	due := leg{t.Buyer, t.Seller, a.Cash, value + accrued}
	fee := leg{t.Seller, 0, a.Cash, mulDiv(value, uint64(a.FeeBps), basisPoints)}
	return plan{2, t.Price, due.amount, t.Seller, moved, []leg{moved, due, fee}}, sized(value)
}

func (a *asset) couponDate(k int) int64 {
	year, month, day := calendar(a.Maturity).Date()
	month -= time.Month(k * 12 / int(a.Frequency))
	return min(Day(year, month, day), Day(year, month+1, 0))
}

func (s *State) couponsLeft(a *asset) int {
	if a.Kind != "bond" {
		return 0
	}
	k := max(0, int(a.Maturity-s.date)*int(a.Frequency)/366-1) // never too many
	for a.couponDate(k) > s.date {
		k++
	}
	return k
}
