package model

// "Entitlements" of docs/reference/state-root.md#keyed-rows. The model pays from its own list of every holder, so all this shows only in the root.

import (
	"cmp"
	"maps"
	"slices"
)

const garbageMax = 32

type paidRange struct {
	event       uint64
	first, last uint32
}

// addPaidRange joins it with those that it overlaps or touches. They stay in the order of their keys.
func (a *asset) addPaidRange(first, last uint32) {
	joined := paidRange{a.event.number, first, last}
	a.paid = slices.DeleteFunc(a.paid, func(r paidRange) bool {
		meets := r.event == joined.event && uint64(r.first) <= uint64(last)+1 && uint64(first) <= uint64(r.last)+1
		if meets {
			joined.first, joined.last = min(joined.first, r.first), max(joined.last, r.last)
		}
		return meets
	})
	place, _ := a.findPaidRange(joined.last)
	a.paid = slices.Insert(a.paid, place, joined)
}

func (a *asset) findPaidRange(account uint32) (int, bool) {
	place, _ := slices.BinarySearchFunc(a.paid, account, func(r paidRange, account uint32) int {
		return cmp.Or(cmp.Compare(r.event, a.event.number), cmp.Compare(r.last, account))
	})
	return place, place < len(a.paid) && a.paid[place].event == a.event.number && a.paid[place].first <= account
}

// noteBalance remembers what a balance was as the transaction began, if its asset has an event.
func (s *State) noteBalance(id, asset uint32) {
	if a := s.assets[asset]; a != nil && a.hasEvent() {
		if _, isNoted := s.before[book{id, asset}]; !isNoted {
			s.before[book{id, asset}] = s.Balance(id, asset)
		}
	}
}

// saveEntitlements follows a transaction other than pay_holders.
func (s *State) saveEntitlements() {
	for b, was := range s.before {
		a := s.assets[b.asset]
		if _, isPaid := a.findPaidRange(b.account); isPaid || b.account == a.Issuer || a.event.saved[b.account] > 0 || was == s.Balance(b.account, b.asset) {
			continue
		}
		if was > 0 {
			a.event.saved[b.account] = was
		} else {
			a.addPaidRange(b.account, b.account)
		}
	}
}

func (s *State) collectGarbage() {
	removed := 0
	for _, id := range slices.Sorted(maps.Keys(s.nextEvents)) {
		a := s.assets[id]
		for ; len(a.paid) > 0 && a.paid[0].event < s.nextEvents[id]; removed++ {
			if removed == garbageMax {
				return
			}
			a.paid = a.paid[1:]
		}
		delete(s.nextEvents, id)
	}
}
