package model

import (
	"cmp"
	"math/big"
)

const settleCostMax = 160_000_000

type instructionKey struct {
	seller, buyer uint32
	ref           uint64
}

// sides is a set of an instruction's sides.
type sides uint8

const sellerSide, buyerSide, bothSides sides = 1, 2, 3

type instruction struct {
	by, asset                 uint32
	quantity, cash            uint64 // what is left
	number                    uint64 // 0 unless it is numbered
	date                      int64
	partial                   bool
	agreed, holding, canceled sides
}

func (t *Tx) instructionKey() instructionKey { return instructionKey{t.Seller, t.Buyer, t.Ref} }

func (s *State) actsFor(by uint32, t *Tx) (acts sides) {
	if s.carries(by, t.Seller) {
		acts |= sellerSide
	}
	if s.carries(by, t.Buyer) {
		acts |= buyerSide
	}
	return acts
}

func (s *State) removeInstruction(key instructionKey) {
	s.open[s.instructions[key].by]--
	delete(s.instructions, key)
}

func (s *State) instruct(t *Tx) (string, uint64) {
	switch a := s.assets[t.Asset]; {
	case a == nil:
		return "unknown_asset", 0
	case a.Kind == "cash":
		return "wrong_kind", 0
	case s.accounts.get(t.Seller) == nil || s.accounts.get(t.Buyer) == nil:
		return "unknown_account", 0
	case s.actsFor(t.By, t) == 0:
		return "not_permitted", 0
	case a.hasMatured(t.SettleDate):
		return "matured", 0
	}
	it, exists := s.instructions[t.instructionKey()]
	joining := s.actsFor(t.By, t) &^ it.agreed
	switch {
	case !exists && !s.hasRoom(t.By):
		return "over_limit", 0
	case !exists:
		it = instruction{by: t.By, asset: t.Asset, quantity: t.Quantity, cash: t.CashAmount, date: t.SettleDate, partial: true}
		s.open[t.By]++
	case joining == 0:
		return "already_exists", 0
	case it.asset != t.Asset || it.quantity != t.Quantity || !s.isSameCash(s.assets[t.Asset], it.cash, t.CashAmount) || it.date != t.SettleDate:
		return "mismatch", 0
	}
	if it.partial = it.partial && t.Partial; joining&sellerSide != 0 {
		it.cash = t.CashAmount
	}
	if it.agreed |= joining; t.Held {
		it.holding |= joining
	}
	if it.agreed == bothSides && s.level >= 4 {
		s.matches++
		it.number = s.matches
	}
	s.instructions[t.instructionKey()] = it
	return "ok", uint64(flag(it.agreed == bothSides))
}

func (s *State) setHold(t *Tx) (string, uint64) {
	it, exists := s.instructions[t.instructionKey()]
	if !exists {
		return "unknown_ref", 0
	}
	acts := s.actsFor(t.By, t) & it.agreed
	if acts == 0 {
		return "not_permitted", 0
	}
	if it.holding &^= acts; t.Held {
		it.holding |= acts
	}
	s.instructions[t.instructionKey()] = it
	return "ok", 0
}

func (s *State) cancel(t *Tx) (string, uint64) {
	it, exists := s.instructions[t.instructionKey()]
	if !exists {
		return "unknown_ref", 0
	} else if s.actsFor(t.By, t) == 0 {
		return "not_permitted", 0
	}
	it.canceled |= s.actsFor(t.By, t)
	if s.instructions[t.instructionKey()] = it; it.agreed == bothSides && it.canceled != bothSides {
		return "ok", 0
	}
	s.removeInstruction(t.instructionKey())
	return "ok", 1
}

// A netting is the items of a settle so far. Its balances may be below 0, or above the largest amount.
type netting struct {
	balances map[book]*big.Int
	legs     []Leg
	rests    map[instructionKey]instruction
	cost     uint64
}

func exactly(amount uint64) *big.Int { return new(big.Int).SetUint64(amount) }

func (n *netting) add(s *State, kind string, l leg) {
	if l.amount == 0 {
		return
	}
	balance := func(b book) *big.Int {
		n.balances[b] = cmp.Or(n.balances[b], exactly(s.Balance(b.account, b.asset)))
		return n.balances[b]
	}
	from, to := balance(book{l.from, l.asset}), balance(book{l.to, l.asset})
	from.Sub(from, exactly(l.amount))
	to.Add(to, exactly(l.amount))
	n.legs = append(n.legs, Leg{kind, uint64(l.from), uint64(l.to), l.asset, l.amount})
}

func (n *netting) shownToRules() map[book]uint64 {
	shown := map[book]uint64{}
	for b, balance := range n.balances {
		if shown[b] = maxAmount; balance.Sign() < 0 {
			shown[b] = 0
		} else if balance.IsInt64() {
			shown[b] = balance.Uint64()
		}
	}
	return shown
}

func (s *State) net(n *netting, by uint32, item *Tx) string {
	it, exists := s.instructions[item.instructionKey()]
	switch {
	case !exists:
		return "unknown_ref"
	case s.actsFor(by, item) == 0:
		return "not_permitted"
	case it.agreed != bothSides:
		return "unmatched"
	case it.date > s.date:
		return "not_due"
	case it.holding != 0:
		return "on_hold"
	}
	a, q := s.assets[it.asset], cmp.Or(item.Quantity, it.quantity)
	switch status := s.mayMove(a, item.Seller, item.Buyer); {
	case status != "ok":
		return status
	case a.hasMatured(s.date):
		return "matured"
	case q > it.quantity:
		return "too_much"
	case q < it.quantity && !(it.partial && s.carries(by, item.Seller)):
		return "no_partial"
	}
	due, delivery, charge := mulDiv(it.cash, q, it.quantity), leg{item.Seller, item.Buyer, it.asset, q}, uint64(0)
	claim := s.claim(a, it, q)
	if !claim.IsInt64() {
		return "overflow"
	}
	if a.Rule != 0 {
		if n.cost += a.costMax(); n.cost > settleCostMax {
			return "over_limit"
		}
		seen, status := plan{op: 1, price: a.Price, moved: delivery}, ""
		if due > 0 {
			seen.op, seen.price = 2, min(mulDiv(due, million, q), maxAmount)
		}
		if status, charge = s.chargeSeeing(n.shownToRules(), a, &seen); status != "ok" {
			return status
		}
	}
	n.add(s, "delivery", delivery)
	n.add(s, "cash", leg{item.Buyer, item.Seller, a.Cash, due})
	n.add(s, "fee", leg{item.Seller, 0, a.Cash, mulDiv(due, uint64(a.FeeBps), basisPoints)})
	n.add(s, "charge", leg{item.Seller, a.Issuer, a.Cash, charge})
	n.add(s, "claim", leg{item.Seller, item.Buyer, a.Cash, claim.Uint64()})
	it.quantity, it.cash = it.quantity-q, it.cash-due
	n.rests[item.instructionKey()] = it
	return "ok"
}

func (s *State) settle(t *Tx) (string, uint64) {
	n := netting{balances: map[book]*big.Int{}, rests: map[instructionKey]instruction{}}
	for i := range t.Items {
		if status := s.net(&n, t.By, &t.Items[i]); status != "ok" {
			s.failedMember = i
			return status, 0
		}
	}
	lacksCash := false
	for b, balance := range n.balances {
		isShort := balance.Cmp(exactly(s.reserved[b])) < 0
		if isShort && s.assets[b.asset].Kind != "cash" {
			return "short_of_securities", 0
		}
		lacksCash = lacksCash || isShort
	}
	if lacksCash {
		return "insufficient_funds", 0
	}
	for b, balance := range n.balances {
		s.setBalance(b.account, b.asset, balance.Uint64())
	}
	for key, rest := range n.rests {
		if s.instructions[key] = rest; rest.quantity == 0 {
			s.removeInstruction(key)
		}
	}
	s.legs = n.legs
	return "ok", 0
}
