package model

import (
	"iter"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
)

// lowAccounts are kept in a list, as finding them in a map was the largest part of the model's time.
const lowAccounts = 1 << 22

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

// holdersOf looks at every account.
func (all *accounts) holdersOf(asset uint32) map[uint32]uint64 {
	const pieceLength = 1 << 16
	holders := map[uint32]uint64{}
	var lock sync.Mutex
	visit := func(id uint32, a *account) {
		if i, holds := find(a.holdings, asset); holds {
			lock.Lock()
			holders[id] = a.holdings[i].Amount
			lock.Unlock()
		}
	}
	sideBySide(len(all.low)/pieceLength+1, func(piece int) {
		for id := piece * pieceLength; id < min((piece+1)*pieceLength, len(all.low)); id++ {
			if all.low[id] != nil {
				visit(uint32(id), all.low[id])
			}
		}
	})
	for id, a := range all.high {
		visit(id, a)
	}
	return holders
}

// sideBySide does some numbered jobs on all cores.
func sideBySide(jobs int, do func(job int)) {
	var next atomic.Int64
	var workers sync.WaitGroup
	for range min(jobs, runtime.GOMAXPROCS(0)) {
		workers.Go(func() {
			for job := int(next.Add(1) - 1); job < jobs; job = int(next.Add(1) - 1) {
				do(job)
			}
		})
	}
	workers.Wait()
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
