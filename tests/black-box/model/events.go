package model

// What an asset's agent does: events, and cycles of orders.

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"
)

const usualPer = million * million

// An event is open while anybody is entitled.
type event struct {
	entitled, saved           map[uint32]uint64 // all who are, and those of them that have a row
	number, unpaid            uint64
	rate, per, retirePpm, pot uint64
}

func (e *event) called(quantity uint64) uint64 { return mulDiv(quantity, e.retirePpm, million) }

func (e *event) pay(quantity uint64) uint64 {
	if e.retirePpm > 0 {
		quantity = e.called(quantity)
	}
	return mulDiv(quantity, e.rate, e.per)
}

type order struct {
	by          uint32
	cash, units uint64
}

// A closedCycle is struck once it has a price.
type closedCycle struct {
	exists              bool
	orders              map[uint32]order
	price, fillPpm, pot uint64
}

func (c *closedCycle) bought(cash uint64) uint64 {
	return mulDiv(mulDiv(cash, c.fillPpm, million), million, c.price)
}

// servicing is what level 2 adds to an asset.
type servicing struct {
	isHalted, isForward bool // as the venue has set them
	recordDate          *int64
	event               event
	openOrders          map[uint32]order
	openCycle           uint32
	cycle               closedCycle
	paid                []paidRange
}

func (v servicing) clone() servicing {
	v.event.entitled, v.openOrders, v.cycle.orders = maps.Clone(v.event.entitled), maps.Clone(v.openOrders), maps.Clone(v.cycle.orders)
	v.event.saved, v.paid = maps.Clone(v.event.saved), slices.Clone(v.paid)
	return v
}

func (a *asset) hasEvent() bool { return len(a.event.entitled) > 0 }

func (a *asset) isRetiring() bool { return a.hasEvent() && a.event.retirePpm > 0 }

func (a *asset) isStruck() bool { return a.cycle.price > 0 }

func (a *asset) hasMatured(date int64) bool { return a.Kind == "bond" && date >= a.Maturity }

func (s *State) isSuspended(a *asset) bool {
	return a.isHalted || s.hasCome(a.recordDate) || a.isRetiring() || s.isOverdue(a)
}

func (s *State) isAgent(by uint32, a *asset) bool {
	return by == 0 || s.carries(by, a.Issuer) && !s.accounts.get(a.Issuer).frozen
}

func asAgent(operation func(*State, *Tx, *asset) (string, uint64)) func(*State, *Tx) (string, uint64) {
	return func(s *State, t *Tx) (string, uint64) {
		switch a := s.assets[t.Asset]; {
		case a == nil:
			return "unknown_asset", 0
		case a.Kind == "cash":
			return "wrong_kind", 0
		case !s.isAgent(t.By, a):
			return "not_permitted", 0
		default:
			return operation(s, t, a)
		}
	}
}

func (s *State) fillPot(a *asset, pot uint64) string {
	if pot > maxAmount {
		return "overflow"
	} else if s.available(a.Issuer, a.Cash) < pot {
		return "insufficient_funds"
	}
	s.reserved[book{a.Issuer, a.Cash}] += pot
	return "ok"
}

func (s *State) drawFrom(a *asset, pot *uint64, amount uint64) uint64 {
	*pot -= amount
	s.reserved[book{a.Issuer, a.Cash}] -= amount
	return amount
}

func (s *State) announce(t *Tx, a *asset) (string, uint64) {
	if t.By != 0 && s.hasCome(a.recordDate) {
		return "not_permitted", 0
	} else if s.isPast(t.RecordDate) || t.By != 0 && s.hasCome(t.RecordDate) {
		return "date_in_past", 0
	}
	a.recordDate = t.RecordDate
	return "ok", 0
}

func (s *State) declare(t *Tx, a *asset) (string, uint64) {
	switch {
	case s.isOverdue(a):
		return "suspended", 0
	case a.isTracked && t.RetirePpm == 0 && (t.Extra == nil || !*t.Extra):
		return "wrong_kind", 0
	case t.RetirePpm > 0 && t.By != 0:
		return "not_permitted", 0
	case a.hasEvent() || a.isStruck():
		return "still_paying", 0
	case !s.hasCome(a.recordDate):
		return "not_due", 0
	case s.hasCome(t.Next):
		return "date_in_past", 0
	}
	status, pot := s.openEvent(a, event{rate: t.Rate, per: cmp.Or(t.Per, usualPer), retirePpm: t.RetirePpm})
	if status == "ok" {
		a.recordDate = t.Next
	}
	return status, pot
}

func (s *State) openEvent(a *asset, e event) (string, uint64) {
	e.entitled, e.saved, e.number = s.accounts.holdersOf(a.Asset), map[uint32]uint64{}, s.nextEvents[a.Asset]
	delete(e.entitled, a.Issuer)
	for _, quantity := range e.entitled {
		e.unpaid += quantity
	}
	e.pot = e.pay(e.unpaid)
	if status := s.fillPot(a, e.pot); status != "ok" {
		return status, 0
	}
	a.event = e
	return "ok", e.pot
}

func (s *State) payHolders(t *Tx, a *asset) (status string, paid uint64) {
	if !a.hasEvent() {
		return "not_due", 0
	}
	e := &a.event
	for i := range t.Count {
		id := t.First + i
		if q := e.entitled[id]; q > 0 && s.available(id, t.Asset) >= e.called(q) {
			paid += s.drawFrom(a, &e.pot, e.pay(q))
			s.post("payout", uint64(a.Issuer), uint64(id), a.Cash, e.pay(q))
			s.post("retire", uint64(id), Nobody, t.Asset, e.called(q))
			e.unpaid -= q
			delete(e.entitled, id)
			delete(e.saved, id)
		} else if q > 0 {
			e.saved[id] = q
		}
	}
	if a.addPaidRange(t.First, t.First+t.Count-1); !a.hasEvent() {
		s.drawFrom(a, &e.pot, e.pot)
		s.nextEvents[t.Asset] = e.number + 1
	}
	s.collectGarbage()
	return "ok", paid
}

func (s *State) order(t *Tx) (string, uint64) {
	a := s.assets[t.Asset]
	switch {
	case a == nil:
		return "unknown_asset", 0
	case !a.isForward || a.Kind == "bond" && t.Units > 0:
		return "wrong_kind", 0
	case s.accounts.get(t.Account) == nil:
		return "unknown_account", 0
	case !s.carries(t.By, t.Account):
		return "not_permitted", 0
	}
	open, exists := a.openOrders[t.Account]
	seen := plan{op: 4, price: a.Price, moved: leg{t.Account, a.Issuer, t.Asset, t.Units}}
	if t.CashAmount > 0 {
		seen.op, seen.moved = 3, leg{a.Issuer, t.Account, t.Asset, mulDiv(t.CashAmount, million, a.Price)}
	}
	switch status := s.mayMove(a, t.Account, t.Account); {
	case status != "ok":
		return status, 0
	case a.hasMatured(s.date):
		return "matured", 0
	case !exists && !s.hasRoom(t.By):
		return "over_limit", 0
	case seen.moved.amount > maxAmount:
		return "overflow", 0
	}
	closed := a.cycle.orders[t.Account]
	ifFilled := s.Balance(t.Account, t.Asset) - open.units - closed.units + mulDiv(open.cash+closed.cash, million, a.Price)
	status, charge := s.chargeSeeing(map[book]uint64{{t.Account, t.Asset}: min(ifFilled, maxAmount)}, a, &seen)
	if status != "ok" {
		return status, 0
	} else if s.available(t.Account, t.Asset) < t.Units || s.available(t.Account, a.Cash) < t.CashAmount+charge {
		return "insufficient_funds", 0
	}
	if !exists {
		open.by = t.By
		s.open[t.By]++
	}
	if a.openOrders == nil {
		a.openOrders = map[uint32]order{}
	}
	a.openOrders[t.Account] = order{open.by, open.cash + t.CashAmount, open.units + t.Units}
	s.reserved[book{t.Account, a.Cash}] += t.CashAmount
	s.reserved[book{t.Account, t.Asset}] += t.Units
	s.post("charge", uint64(t.Account), uint64(a.Issuer), a.Cash, charge)
	return "ok", 0
}

func (s *State) removeOrder(a *asset, orders map[uint32]order, account uint32) (order, bool) {
	o, exists := orders[account]
	if exists {
		delete(orders, account)
		s.open[o.by]--
		s.reserved[book{account, a.Cash}] -= o.cash
		s.reserved[book{account, a.Asset}] -= o.units
	}
	return o, exists
}

func (s *State) endCycleIfDone(a *asset) {
	if a.isStruck() && len(a.cycle.orders) == 0 {
		s.drawFrom(a, &a.cycle.pot, a.cycle.pot)
		a.cycle = closedCycle{}
	}
}

func (s *State) withdrawOrder(t *Tx) (string, uint64) {
	a := s.assets[t.Asset]
	switch {
	case s.accounts.get(t.Account) == nil:
		return "unknown_account", 0
	case !s.carries(t.By, t.Account) || t.Closed && t.By != 0:
		return "not_permitted", 0
	case a == nil:
		return "unknown_ref", 0
	}
	orders := a.openOrders
	if t.Closed {
		orders = a.cycle.orders
	}
	if _, existed := s.removeOrder(a, orders, t.Account); !existed {
		return "unknown_ref", 0
	}
	s.endCycleIfDone(a)
	return "ok", 0
}

func (s *State) cutOff(_ *Tx, a *asset) (string, uint64) {
	if a.cycle.exists {
		return "still_paying", 0
	}
	a.cycle, a.openOrders, a.openCycle = closedCycle{exists: true, orders: a.openOrders}, nil, 1-a.openCycle
	return "ok", 0
}

func (s *State) strike(t *Tx, a *asset) (string, uint64) {
	var all order
	for _, o := range a.cycle.orders {
		all.cash, all.units = all.cash+o.cash, all.units+o.units
	}
	struck := closedCycle{true, a.cycle.orders, t.Price, *cmp.Or(t.FillPpm, Given[uint64](million)), mulDiv(all.units, t.Price, million)}
	switch {
	case !a.cycle.exists || a.isStruck():
		return "not_due", 0
	case s.isSuspended(a):
		return "suspended", 0
	case a.hasMatured(s.date):
		return "matured", 0
	case t.By != 0 && isOffMarket(t.Price, a.Price, a.BandBps):
		return "off_market", 0
	case a.supply+struck.bought(all.cash) > maxAmount:
		return "overflow", 0
	}
	if status := s.fillPot(a, struck.pot); status != "ok" {
		return status, 0
	}
	if a.cycle = struck; t.By == 0 {
		a.Price = t.Price
	}
	s.endCycleIfDone(a)
	return "ok", struck.pot
}

func valueRoundedUp(quantity, price uint64) uint64 {
	high, low := bits.Mul64(quantity, price)
	return mulDiv(quantity, price, million) + min(bits.Rem64(high, low, million), 1)
}

func (s *State) fillOrders(t *Tx, a *asset) (status string, removed uint64) {
	if !a.isStruck() {
		return "not_due", 0
	}
	c, issuer := &a.cycle, uint64(a.Issuer)
	for i := range t.Count {
		o, existed := s.removeOrder(a, c.orders, t.First+i)
		if removed += uint64(flag(existed)); !existed || s.accounts.get(t.First+i).frozen {
			continue
		}
		account, bought := uint64(t.First+i), c.bought(o.cash)
		s.post("retire", account, Nobody, t.Asset, o.units)
		s.post("cash", issuer, account, a.Cash, s.drawFrom(a, &c.pot, mulDiv(o.units, c.price, million)))
		s.post("cash", account, issuer, a.Cash, valueRoundedUp(bought, c.price))
		s.post("issue", Nobody, account, t.Asset, bought)
	}
	s.endCycleIfDone(a)
	return "ok", removed
}
