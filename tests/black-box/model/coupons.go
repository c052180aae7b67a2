package model

// Feature level 4, written from docs/reference/level-4.md alone: a bond's payments, claims, the closed day and assets' settings.

import (
	"math/big"
	"slices"
)

var stoppedByAClosedDay = []string{"transfer", "sweep", "trade", "subscribe", "redeem", "atomic", "issue", "retire", "capture", "settle", "order", "pay_holders", "fill_orders"}

// tracking is what level 4 adds to an asset.
type tracking struct {
	isTracked bool
	firstDue  int64
	due       *int64 // nil once it is redeemed
	tolerance uint64
}

func (a *asset) yearlyRate() int64 { return 100*int64(a.CouponBps) + int64(a.CouponHundredths) }

// isPaymentDate is for the coupon date that lies k periods before the maturity.
func (a *asset) isPaymentDate(k int) bool {
	date := a.couponDate(k)
	return (k == 0 || a.yearlyRate() > 0) && (a.Dated == nil || date > *a.Dated) && (a.FirstCoupon == nil || date >= *a.FirstCoupon)
}

// paymentsBetween gives those after one date and up to another, the earliest first, each as its periods before the maturity.
func (a *asset) paymentsBetween(after, through int64) (payments []int) {
	for k := a.couponsAfter(after) - 1; k >= 0 && a.couponDate(k) <= through; k-- {
		if a.isPaymentDate(k) {
			payments = append(payments, k)
		}
	}
	return payments
}

func (a *asset) paysOn(date int64) bool { return len(a.paymentsBetween(date-1, date)) > 0 }

func (a *asset) paymentAfter(date int64) *int64 {
	if payments := a.paymentsBetween(date, a.Maturity); len(payments) > 0 {
		return Given(a.couponDate(payments[0]))
	}
	return nil
}

// NextPayment gives the first payment date after a day of the bond that a listing describes, or nil.
func (t *Tx) NextPayment(day int64) *int64 { return (&asset{Tx: *t}).paymentAfter(day) }

// couponOf is what one unit gets on the payment date k periods before the maturity.
func (a *asset) couponOf(k int) *big.Rat {
	date, previous, before, frequency := a.couponDate(k), a.couponDate(k+1), a.couponDate(k+2), int64(a.Frequency)
	isLong := a.FirstCoupon != nil && *a.FirstCoupon == date && *a.Dated < previous
	isShort := a.Dated != nil && *a.Dated > previous
	years := big.NewRat(1, frequency)
	switch {
	case (isLong || isShort) && a.DayCount == thirty360:
		years = big.NewRat(int64(days360(*a.Dated, date)), 360)
	case isLong:
		years.Add(years, big.NewRat(previous-*a.Dated, (previous-before)*frequency))
	case isShort:
		years = big.NewRat(date-*a.Dated, (date-previous)*frequency)
	}
	return years.Mul(years, big.NewRat(a.yearlyRate(), million))
}

func (s *State) isOverdue(a *asset) bool { return s.hasCome(a.due) }

func (a *asset) beginTracking(due int64) { a.isTracked, a.firstDue, a.due = true, due, &due }

func (s *State) coupon(t *Tx) (string, uint64) {
	a := s.assets[t.Asset]
	switch {
	case a == nil:
		return "unknown_asset", 0
	case !a.isTracked:
		return "wrong_kind", 0
	case !s.isAgent(t.By, a) || t.By != 0 && (t.Outside || t.Date == a.Maturity):
		return "not_permitted", 0
	case !a.paysOn(t.Date):
		return "mismatch", 0
	case a.due == nil || t.Date < *a.due:
		return "already_paid", 0
	case t.Date != *a.due:
		return "not_due", 0
	case t.Outside && t.Date != a.Maturity:
		a.due = a.paymentAfter(t.Date)
		return "ok", 0
	case t.Date > s.date:
		return "not_due", 0
	case a.hasEvent() || a.isStruck():
		return "still_paying", 0
	}
	e, each := event{per: usualPer}, a.couponOf(a.couponsAfter(t.Date))
	if t.Date == a.Maturity {
		e.retirePpm = million
		each.Add(each, big.NewRat(1, 1))
	}
	if !t.Outside {
		e.rate, e.per = each.Num().Uint64(), each.Denom().Uint64()
	}
	status, pot := s.openEvent(a, e)
	if status == "ok" {
		a.due = a.paymentAfter(t.Date)
	}
	return status, pot
}

func (s *State) track(t *Tx) (string, uint64) {
	a := s.assets[t.Asset]
	switch {
	case t.By != 0:
		return "not_permitted", 0
	case a == nil:
		return "unknown_asset", 0
	case a.Kind != "bond":
		return "wrong_kind", 0
	case a.isTracked:
		return "already_exists", 0
	}
	recordsAPayment := a.recordDate != nil && a.paysOn(*a.recordDate)
	if !a.paysOn(t.Due) || len(a.paymentsBetween(s.date, t.Due-1)) > 0 || recordsAPayment && *a.recordDate < t.Due {
		return "mismatch", 0
	}
	if a.beginTracking(t.Due); recordsAPayment {
		a.recordDate = nil
	}
	return "ok", 0
}

// claim is what the seller owes for delivering q of an instruction today. It goes through every coupon, one by one.
func (s *State) claim(a *asset, it instruction, q uint64) *big.Int {
	claim := new(big.Int)
	if it.number == 0 || !a.isTracked {
		return claim
	}
	for _, k := range a.paymentsBetween(max(it.date, a.firstDue-1), s.date) {
		coupon := a.couponOf(k)
		owed := func(quantity uint64) *big.Int {
			return new(big.Int).Quo(new(big.Int).Mul(exactly(quantity), coupon.Num()), coupon.Denom())
		}
		claim.Add(claim, owed(it.quantity)).Sub(claim, owed(it.quantity-q))
	}
	return claim
}

func (s *State) isSameCash(a *asset, one, other uint64) bool {
	return one == other || min(one, other) > 0 && max(one, other)-min(one, other) <= s.assets[a.Cash].tolerance
}

func (s *State) closeDay(t *Tx) (string, uint64) {
	switch {
	case t.By != 0:
		return "not_permitted", 0
	case t.Date != s.date:
		return "mismatch", 0
	case s.isClosed:
		return "already_exists", 0
	}
	s.isClosed = true
	return "ok", 0
}

func (s *State) setDecimals(t *Tx) (string, uint64) {
	a := s.assets[t.Asset]
	switch {
	case t.By != 0:
		return "not_permitted", 0
	case a == nil:
		return "unknown_asset", 0
	case a.Kind == "bond":
		return "wrong_kind", 0
	case a.Decimals != nil:
		return "already_exists", 0
	}
	a.Decimals = t.Decimals
	return "ok", 0
}

func (s *State) setTolerance(t *Tx) (string, uint64) {
	a := s.assets[t.Asset]
	switch {
	case t.By != 0:
		return "not_permitted", 0
	case a == nil:
		return "unknown_asset", 0
	case a.Kind != "cash":
		return "wrong_kind", 0
	}
	a.tolerance = t.Amount
	return "ok", 0
}

func (s *State) hasSymbol(symbol string) bool {
	for _, a := range s.assets {
		if a.Symbol == symbol {
			return true
		}
	}
	return false
}

func (s *State) isStoppedByTheClose(t *Tx) bool {
	return s.isClosed && slices.Contains(stoppedByAClosedDay, t.Op)
}
