package model

import (
	"iter"
	"math/bits"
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
	p, status := s.plan(t, a, by)
	if status != "ok" || p.legs == nil {
		return status, 0
	}
	status, charge := s.charge(a, &p)
	if status != "ok" {
		return status, 0
	} else if charge > 0 {
		p.legs = append(p.legs, leg{p.payer, a.Issuer, a.Cash, charge})
	}
	for _, l := range p.legs {
		had := s.Balance(l.from, l.asset)
		if had-s.reserved[book{l.from, l.asset}] < l.amount {
			return "insufficient_funds", 0
		}
		s.setBalance(l.from, l.asset, had-l.amount)
		has := s.Balance(l.to, l.asset)
		s.setBalance(l.to, l.asset, has+l.amount)
		s.undo = append(s.undo, oldBalance{l.from, l.asset, had}, oldBalance{l.to, l.asset, has})
	}
	s.noteLegs(t, &p)
	for id, shared := range s.reliedOn(t, by) {
		if shared.limit != nil {
			i, _ := s.touch(id).findAuthority(by)
			relied := &s.touch(id).authorities[i]
			s.undoUses = append(s.undoUses, oldAuthority{relied, *relied})
			relied.usedOn, relied.used = s.date, relied.usedAt(s.date)+p.amount
		}
	}
	return "ok", p.amount
}

// charge is step 6.
func (s *State) charge(a *asset, p *plan) (string, uint64) {
	if a.Rule == 0 {
		return "ok", 0
	} else if s.toldCharge != nil {
		return "ok", *s.toldCharge
	}
	charge, trapped := s.runRule(a, p)
	if trapped || charge > 0 && uint64(charge) > a.chargeMax() {
		return "rule_failed", 0
	} else if charge < 0 {
		return "rule_denied", 0
	}
	return "ok", uint64(charge)
}

// reliedOn gives the authorities that a permitted movement relies on, each with its account.
func (s *State) reliedOn(t *Tx, by uint32) iter.Seq2[uint32, *authority] {
	return func(yield func(uint32, *authority) bool) {
		if t.Op != "trade" || by == 0 {
			return
		}
		for _, id := range [...]uint32{t.Buyer, t.Seller} {
			if a := s.accounts.get(id); a.broker != by {
				if i, _ := a.findAuthority(by); !yield(id, &a.authorities[i]) {
					return
				}
			}
		}
	}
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
		first, second, kindFits = t.Account, t.Account, a.Kind == "fund" && !a.isForward
	}
	one, other := s.accounts.get(first), s.accounts.get(second)
	mayTrade := func(a *account) bool {
		_, authorised := a.findAuthority(by)
		return a.broker == by || authorised
	}
	switch {
	case !kindFits:
		return "wrong_kind"
	case one == nil || other == nil:
		return "unknown_account"
	case by != 0 && t.Op == "trade" && !(mayTrade(one) && mayTrade(other)),
		by != 0 && t.Op != "trade" && one.broker != by:
		return "not_permitted"
	}
	return s.mayMove(a, first, second)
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
func (s *State) plan(t *Tx, a *asset, by uint32) (plan, string) {
	switch t.Op {
	case "trade":
		return s.planTrade(t, a, by)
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
		has := s.available(t.From, t.Asset)
		if has <= t.Keep {
			return plan{}, "ok"
		}
		moved.amount = has - t.Keep
	}
	return plan{1, a.Price, moved.amount, t.From, moved, []leg{moved}}, "ok"
}

func isOffMarket(price, mark uint64, band uint32) bool {
	gapHigh, gapLow := bits.Mul64(max(price, mark)-min(price, mark), basisPoints)
	bandHigh, bandLow := bits.Mul64(mark, uint64(band))
	return gapHigh > bandHigh || gapHigh == bandHigh && gapLow > bandLow
}

func (s *State) planTrade(t *Tx, a *asset, by uint32) (plan, string) {
	var accrued uint64
	if a.Kind == "bond" {
		if s.date >= a.Maturity {
			return plan{}, "matured"
		}
		accrued = s.accrued(a, t.Quantity)
	}
	band := a.BandBps
	for _, relied := range s.reliedOn(t, by) {
		band = min(band, relied.bandBps)
	}
	if isOffMarket(t.Price, a.Price, band) {
		return plan{}, "off_market"
	}
	value := mulDiv(t.Quantity, t.Price, million)
	if value > maxAmount || value+accrued > maxAmount {
		return plan{}, "overflow"
	} else if value == 0 {
		return plan{}, "too_small"
	}
	for _, relied := range s.reliedOn(t, by) {
		if relied.limit != nil && relied.usedAt(s.date)+value+accrued > *relied.limit {
			return plan{}, "over_limit"
		}
	}
	moved := leg{t.Seller, t.Buyer, t.Asset, t.Quantity}
	due := leg{t.Buyer, t.Seller, a.Cash, value + accrued}
	fee := leg{t.Seller, 0, a.Cash, mulDiv(value, uint64(a.FeeBps), basisPoints)}
	return plan{2, t.Price, due.amount, t.Seller, moved, []leg{moved, due, fee}}, "ok"
}

func (s *State) accrued(a *asset, quantity uint64) uint64 {
	left := s.couponsLeft(a)
	previous, next := a.couponDate(left), a.couponDate(left-1)
	start := previous
	if a.Dated != nil {
		start = max(start, *a.Dated)
	}
	coupon, period := 100*uint64(a.CouponBps)+a.CouponHundredths, uint64(next-previous)
	isLong := a.FirstCoupon != nil && *a.FirstCoupon == next && *a.Dated < previous
	switch {
	case s.date < start:
		return 0
	case a.DayCount == thirty360 && isLong:
		return mulDiv(quantity, coupon*days360(*a.Dated, s.date), million*360)
	case a.DayCount == thirty360:
		return mulDiv(quantity, coupon*days360(start, s.date), million*360)
	case isLong:
		earlier := uint64(previous - a.couponDate(left+1))
		return mulDiv(quantity, coupon*(uint64(previous-*a.Dated)*period+uint64(s.date-previous)*earlier), million*uint64(a.Frequency)*period*earlier)
	}
	return mulDiv(quantity, coupon*uint64(s.date-start), million*uint64(a.Frequency)*period)
}

func days360(from, to int64) uint64 {
	y1, m1, d1 := calendar(from).Date()
	y2, m2, d2 := calendar(to).Date()
	if d1 = min(d1, 30); d1 == 30 {
		d2 = min(d2, 30)
	}
	return uint64(360*(y2-y1) + 30*int(m2-m1) + d2 - d1)
}

func (a *asset) couponDate(k int) int64 {
	year, month, day := calendar(a.Maturity).Date()
	if a.EndOfMonth {
		day = 31
	}
	month -= time.Month(k * 12 / int(a.Frequency))
	return min(Day(year, month, day), Day(year, month+1, 0))
}

func (s *State) couponsLeft(a *asset) int { return a.couponsAfter(s.date) }

func (a *asset) couponsAfter(date int64) int {
	if a.Kind != "bond" {
		return 0
	}
	k := max(0, int(a.Maturity-date)*int(a.Frequency)/366-1) // never too many
	for a.couponDate(k) > date {
		k++
	}
	return k
}
