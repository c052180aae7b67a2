package model

import (
	"iter"
	"maps"
	"slices"
)

// lowAccounts are kept in a list, as finding them in a map was the largest part of the model's time.
const lowAccounts = 1 << 20

type accounts struct {
	low  []*account
	high map[uint32]*account
}

// get gives nil for an account that is not open.
func (all *accounts) get(id uint32) *account {
	if id < uint32(len(all.low)) {
		return all.low[id]
	}
	return all.high[id]
}

func (all *accounts) put(id uint32, a *account) {
	if id >= lowAccounts {
		all.high[id] = a
		return
	}
	all.low = append(all.low, make([]*account, max(0, int(id)+1-len(all.low)))...)
	all.low[id] = a
}

// each is quicker than inOrder, as it sorts nothing.
func (all *accounts) each(visit func(uint32, *account)) {
	for id, a := range all.low {
		if a != nil {
			visit(uint32(id), a)
		}
	}
	for id, a := range all.high {
		visit(id, a)
	}
}

func (all *accounts) inOrder() iter.Seq2[uint32, *account] {
	return func(yield func(uint32, *account) bool) {
		for id, a := range all.low {
			if a != nil && !yield(uint32(id), a) {
				return
			}
		}
		for _, id := range slices.Sorted(maps.Keys(all.high)) {
			if !yield(id, all.high[id]) {
				return
			}
		}
	}
}
