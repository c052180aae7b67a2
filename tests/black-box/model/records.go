package model

import (
	"fmt"
	"maps"
	"slices"
)

// Level is the feature level in force.
func (s *State) Level() uint32 { return s.level }

// DescribeAccount gives an open account's broker, class, freeze, balances and authorities.
func (s *State) DescribeAccount(id uint32) string {
	a := s.accounts.get(id)
	if a == nil {
		return "not open"
	}
	text := fmt.Sprint(a.broker, a.class, a.frozen, a.holdings)
	for _, each := range a.authorities {
		limit := "none"
		if each.limit != nil {
			limit = fmt.Sprint(*each.limit)
		}
		text += fmt.Sprintf("; %d %d %s %d", each.broker, each.bandBps, limit, each.usedAt(s.date))
	}
	return text
}

// DescribeAssets gives each asset's symbol, and the parts of it that change.
func (s *State) DescribeAssets() (text string) {
	for _, id := range slices.Sorted(maps.Keys(s.assets)) {
		a := s.assets[id]
		text += fmt.Sprintf("%d %s %d %d %d %d", id, a.Symbol, a.supply, a.Price, a.Rule, a.Param)
		var due, decimals string
		if a.due != nil {
			due = DateText(*a.due)
		}
		if own := s.assets[map[bool]uint32{false: id, true: a.Cash}[a.Kind == "bond"]].Decimals; own != nil {
			decimals = fmt.Sprint(*own)
		}
		text += fmt.Sprintf(" %t %t %t %s %s %d; ", s.isSuspended(a), a.hasEvent(), a.isTracked, due, decimals, a.tolerance)
	}
	return text
}
