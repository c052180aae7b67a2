package model

// Feature level 2, written from its definition alone: what is reserved, the venue's operations, and reservations.

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

const firstOpenLimit = 1_000_000

var laterMeanings = map[string]func(*State, *Tx) (string, uint64){
	"set_account": (*State).setAccount, "set_asset": (*State).setAsset, "set_open_limit": (*State).setOpenLimit,
	"reserve": (*State).reserve, "release": (*State).release, "capture": (*State).capture,
	"instruct": (*State).instruct, "set_hold": (*State).setHold, "cancel": (*State).cancel, "settle": (*State).settle,
	"announce": asAgent((*State).announce), "declare": asAgent((*State).declare), "pay_holders": asAgent((*State).payHolders),
	"order": (*State).order, "withdraw_order": (*State).withdrawOrder,
	"cut_off": asAgent((*State).cutOff), "strike": asAgent((*State).strike), "fill_orders": asAgent((*State).fillOrders),
	"coupon": (*State).coupon, "track": (*State).track, "close_day": (*State).closeDay,
	"set_decimals": (*State).setDecimals, "set_tolerance": (*State).setTolerance,
}

type book struct{ account, asset uint32 }

type reservationKey struct {
	account uint32
	ref     uint64
}

type reservation struct {
	by, to, asset uint32
	left          uint64
	until         *int64
}

// pending is what is agreed but not yet settled, apart from what belongs to one asset.
type pending struct {
	reserved         map[book]uint64
	open, openLimits map[uint32]uint64 // by broker
	reservations     map[reservationKey]reservation
	instructions     map[instructionKey]instruction
	matches          uint64            // how many have been numbered
	nextEvents       map[uint32]uint64 // by asset, while it has garbage
}

func nothingPending() pending {
	return pending{map[book]uint64{}, map[uint32]uint64{}, map[uint32]uint64{}, map[reservationKey]reservation{}, map[instructionKey]instruction{}, 0, map[uint32]uint64{}}
}

func (p pending) clone() pending {
	return pending{maps.Clone(p.reserved), maps.Clone(p.open), maps.Clone(p.openLimits), maps.Clone(p.reservations), maps.Clone(p.instructions), p.matches, maps.Clone(p.nextEvents)}
}

// ReservedFile is like BalancesFile.
func (s *State) ReservedFile() (text []byte) {
	inOrder := func(a, b book) int { return cmp.Or(cmp.Compare(a.account, b.account), cmp.Compare(a.asset, b.asset)) }
	for _, b := range slices.SortedFunc(maps.Keys(s.reserved), inOrder) {
		if s.reserved[b] > 0 {
			text = fmt.Appendf(text, "%d %d %d\n", b.account, b.asset, s.reserved[b])
		}
	}
	return text
}

func (s *State) available(account, asset uint32) uint64 {
	return s.Balance(account, asset) - s.reserved[book{account, asset}]
}

func (s *State) carries(by, account uint32) bool {
	return by == 0 || s.accounts.get(account).broker == by
}

func (s *State) hasRoom(by uint32) bool {
	limit, isSet := s.openLimits[by]
	if !isSet {
		limit = firstOpenLimit
	}
	return by == 0 || s.open[by] < limit
}

func (s *State) isPast(date *int64) bool { return date != nil && *date < s.date }

func (s *State) hasCome(date *int64) bool { return date != nil && *date <= s.date }

// mayMove is step 4.
func (s *State) mayMove(a *asset, one, other uint32) string {
	if s.accounts.get(one).frozen || s.accounts.get(other).frozen {
		return "frozen"
	} else if s.isSuspended(a) {
		return "suspended"
	}
	return "ok"
}

// post runs a leg that is known to be covered. Where a side is Nobody, the supply changes.
func (s *State) post(kind string, from, to uint64, asset uint32, amount uint64) {
	if amount == 0 {
		return
	}
	if from == Nobody {
		s.assets[asset].supply += amount
	} else {
		s.setBalance(uint32(from), asset, s.Balance(uint32(from), asset)-amount)
	}
	if to == Nobody {
		s.assets[asset].supply -= amount
	} else {
		s.setBalance(uint32(to), asset, s.Balance(uint32(to), asset)+amount)
	}
	s.legs = append(s.legs, Leg{kind, from, to, asset, amount})
}

// chargeSeeing is step 6, for a rule that is shown other balances than the true ones.
func (s *State) chargeSeeing(shown map[book]uint64, a *asset, p *plan) (string, uint64) {
	for b, amount := range shown {
		defer s.setBalance(b.account, b.asset, s.Balance(b.account, b.asset))
		s.setBalance(b.account, b.asset, amount)
	}
	return s.charge(a, p)
}

func (s *State) setAccount(t *Tx) (string, uint64) {
	if t.By != 0 {
		return "not_permitted", 0
	} else if s.accounts.get(t.Account) == nil {
		return "unknown_account", 0
	}
	a := s.touch(t.Account)
	if t.hasBroker && t.Broker != a.broker {
		a.broker, a.authorities = t.Broker, nil
	}
	if t.hasClass {
		a.class = t.Class
	}
	return "ok", 0
}

func (s *State) setAsset(t *Tx) (string, uint64) {
	if t.By != 0 {
		return "not_permitted", 0
	}
	return asAgent(func(_ *State, t *Tx, a *asset) (string, uint64) {
		a.isHalted, a.isForward = *cmp.Or(t.Suspended, &a.isHalted), *cmp.Or(t.Forward, &a.isForward)
		return "ok", 0
	})(s, t)
}

func (s *State) setOpenLimit(t *Tx) (string, uint64) {
	if t.By != 0 {
		return "not_permitted", 0
	}
	s.openLimits[t.Broker] = *t.Limit
	return "ok", 0
}

func (s *State) reserve(t *Tx) (string, uint64) {
	key := reservationKey{t.Account, t.Ref}
	_, exists := s.reservations[key]
	switch status := s.admit(&Tx{Op: "transfer", From: t.Account, To: t.To}, s.assets[t.Asset], t.By); {
	case status != "ok":
		return status, 0
	case s.isPast(t.Until):
		return "date_in_past", 0
	case exists:
		return "already_exists", 0
	case !s.hasRoom(t.By):
		return "over_limit", 0
	case s.available(t.Account, t.Asset) < t.Amount:
		return "insufficient_funds", 0
	}
	s.reservations[key] = reservation{t.By, t.To, t.Asset, t.Amount, t.Until}
	s.reserved[book{t.Account, t.Asset}] += t.Amount
	s.open[t.By]++
	return "ok", t.Amount
}

func (s *State) takeFrom(key reservationKey, amount uint64) {
	r := s.reservations[key]
	s.reserved[book{key.account, r.asset}] -= amount
	r.left -= amount
	if s.reservations[key] = r; r.left == 0 {
		delete(s.reservations, key)
		s.open[r.by]--
	}
}

func (s *State) release(t *Tx) (string, uint64) {
	key := reservationKey{t.Account, t.Ref}
	r, exists := s.reservations[key]
	n := cmp.Or(t.Amount, r.left)
	switch {
	case !exists:
		return "unknown_ref", 0
	case !s.carries(t.By, r.to) && !(s.carries(t.By, t.Account) && s.isPast(r.until)):
		return "not_permitted", 0
	case n > r.left:
		return "too_much", 0
	}
	s.takeFrom(key, n)
	return "ok", n
}

func (s *State) capture(t *Tx) (string, uint64) {
	key := reservationKey{t.Account, t.Ref}
	r, exists := s.reservations[key]
	a, n := s.assets[r.asset], cmp.Or(t.Amount, r.left)
	switch {
	case !exists:
		return "unknown_ref", 0
	case !s.carries(t.By, r.to):
		return "not_permitted", 0
	case s.isPast(r.until):
		return "lapsed", 0
	case n > r.left:
		return "too_much", 0
	}
	if status := s.mayMove(a, t.Account, r.to); status != "ok" {
		return status, 0
	}
	status, charge := s.charge(a, &plan{op: 1, price: a.Price, moved: leg{t.Account, r.to, r.asset, n}})
	if status != "ok" {
		return status, 0
	} else if s.available(r.to, a.Cash) < charge {
		return "insufficient_funds", 0
	}
	s.takeFrom(key, n)
	s.post("delivery", uint64(t.Account), uint64(r.to), r.asset, n)
	s.post("charge", uint64(r.to), uint64(a.Issuer), a.Cash, charge)
	return "ok", n
}
