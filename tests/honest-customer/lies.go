package main

import (
	"fmt"
	"slices"
)

// liesAreFound puts one lie at a time into a copy of the record. The claim that it breaks must fail more often than before.
func liesAreFound(trueTold *Told, trueKept *Kept, truth verdict) bool {
	var told Told
	var kept Kept
	// The lies are about the first request that was sent once and acknowledged.
	at := 1
	for c := trueTold.Copies; c[at].Code != acknowledged || c[at].ID == c[at-1].ID || c[at].ID == c[at+1].ID; at++ {
	}
	logged := slices.IndexFunc(trueKept.Applied, func(a Applied) bool { return a.ID == trueTold.Copies[at].ID })
	changeSegment := func(change func(*Segment)) {
		segment := *kept.Segments[0]
		change(&segment)
		kept.Segments[0] = &segment
	}
	type lie struct {
		name, claim string
		tell        func()
	}
	lies := []lie{
		{"a lost request", inLog, func() { kept.Applied = slices.Delete(kept.Applied, logged, logged+1) }},
		{"another result", inLog, func() { told.Copies[at].Results++ }},
		{"another number", inLog, func() { told.Copies[at].First++ }},
		{"a request applied twice", once, func() { kept.Applied = slices.Insert(kept.Applied, logged, kept.Applied[logged]) }},
		{"a changed transaction", once, func() { kept.Applied[logged].Txs++ }},
		{"a request that nobody sent", once, func() { told.Copies = slices.Delete(told.Copies, at, at+1) }},
		{"a reordering", ordered, func() { told.Copies[at].Floor = told.Copies[at].First }},
		{"a rewritten page", unchanged, func() { kept.Pages[0].After++ }},
		{"a false replayed", repeats, func() { told.Copies[at].Replayed = true }},
		{"a result unlike replay's", serial, func() { changeSegment(func(s *Segment) { s.Logged.Results[0]++ }) }},
		{"a false root", rooted, func() { changeSegment(func(s *Segment) { s.Root = kept.Headers[0].Hash }) }},
		{"a batch posted twice", chained, func() { kept.Headers = slices.Insert(kept.Headers, 1, kept.Headers[1]) }},
		{"a chain that ends early", chained, func() { kept.Last++ }},
		{"an audit of another chain", audited, func() { kept.Audit.Root = kept.Headers[0].Hash }},
		{"a wrong balance", consistent, func() { told.Reads[0].Digest++ }},
		{"a stale read", covers, func() { told.Reads[0].Floor = told.Reads[0].Seq + 1 }},
		{"a refusal that was applied", notApplied, func() { told.Copies[at].Code = unavailable }},
		{"a doubt that never ends", settled, func() { told.Copies[at].Code = outcomeUnknown }},
		{"a fresh id that expired", fresh, func() { told.Copies[at].Code = expired }},
		{"an error for no reason", expected, func() { told.Copies[at].Code = otherError }},
		{"a node that stays down", healed, func() { kept.Unhealthy = []string{"archive-0"} }},
		{"a refusal without a fault", servedCalm, func() { told.Copies[at].Code, told.Copies[at].Ended = unavailable, -1 }},
		{"an overload without a fault", neverBraked, func() { told.Copies[at].Code, told.Copies[at].Ended = overloaded, -1 }},
	}
	if trueTold.Recovery != nil {
		changeRecovery := func(change func(*Recovery)) {
			recovery := *told.Recovery
			change(&recovery)
			told.Recovery = &recovery
		}
		lies = append(lies,
			lie{"a backup that was not kept", backedUp, func() { changeRecovery(func(r *Recovery) { r.BackedUp = r.KeptThrough + 1 }) }},
			lie{"a loss of long ago", recent, func() { told.Copies[at].Code, told.Copies[at].Ended = lost, 0 }},
			lie{"a notice unlike the report", noticed, func() { changeRecovery(func(r *Recovery) { r.KeptThrough++ }) }},
			lie{"a loss that was never made good", redone, func() { told.Copies[at].Code = lost }},
		)
	}
	broken := func(v verdict, claim string) int {
		if v[claim] == nil {
			return 0
		}
		return v[claim].broken
	}
	found := 0
	for _, lie := range lies {
		told, kept = Told{slices.Clone(trueTold.Copies), slices.Clone(trueTold.Reads), trueTold.Recovery}, *trueKept
		kept.Applied, kept.Pages = slices.Clone(kept.Applied), slices.Clone(kept.Pages)
		kept.Segments, kept.Headers = slices.Clone(kept.Segments), slices.Clone(kept.Headers)
		if lie.tell(); broken(examine(&told, &kept), lie.claim) > broken(truth, lie.claim) {
			found++
		} else {
			fmt.Println("MISSED:", lie.name)
		}
	}
	fmt.Println(found, "of", len(lies), "lies were found")
	return found == len(lies)
}
