package main

// "Rules" and "The notice board" of docs/auditors/base-ledger.md, on a ledger to which the posters no longer write.

import (
	"encoding/json"
	"fmt"
	"math/bits"
	"time"

	"github.com/zeebo/blake3"
)

type link struct {
	Height, Slot uint64
	Hash         string
}

type ledgerAnswer struct {
	Head struct {
		Slot            uint64
		Finalized       link
		Recent, Pending []link
	}
	Reply struct {
		Accepted link
		Posted   uint64
	}
}

func (r *run) tellLedger(path, token string, request map[string]any) (answer ledgerAnswer, call Call) {
	body, _ := json.Marshal(request)
	call = r.exchange(r.Ledgers[1]+path, token, body, &answer)
	return answer, call
}

func (r *run) ledgerHead() (answer ledgerAnswer) {
	r.exchange(r.Ledgers[1]+"/v1/entries?from=1&limit=1", "", nil, &answer)
	return answer
}

// nextSlot waits until a slot has just begun.
func (r *run) nextSlot() {
	slot := r.ledgerHead().Head.Slot
	eventually(time.Minute, func() bool { return r.ledgerHead().Head.Slot > slot })
}

func (r *run) pendingEntries() {
	const limited, timed = "the ledger takes four pending entries of 262,144 bytes, and no more", "an entry waits out a whole slot, and is final two slots later"
	kill(newSaboteur(r).role("poster")...)
	eventually(time.Minute, func() bool {
		head := r.ledgerHead().Head
		return head.Slot > 0 && len(head.Recent)+len(head.Pending) == 0
	})
	last := r.ledgerHead().Head.Finalized
	offer := func(token string, size int) (ledgerAnswer, Call) {
		return r.tellLedger("/v1/append", token, map[string]any{"height": last.Height + 1, "parent": last.Hash, "payload": make([]byte, size)})
	}
	refused := func(code, token string, size int) { _, call := offer(token, size); r.expect(limited, code, call) }
	refused("forbidden", r.Keys[0], 1)
	refused("too_large", r.LedgerToken, entryBytesMax+1)
	r.nextSlot()
	var accepted []link
	for range 4 {
		answer, call := offer(r.LedgerToken, entryBytesMax)
		r.expect(limited, "ok", call)
		r.observe(timed, answer.Reply.Accepted.Slot == max(answer.Head.Slot+2, last.Slot+1), "%+v after %+v", answer, last)
		last, accepted = answer.Reply.Accepted, append(accepted, answer.Reply.Accepted)
	}
	refused("queue_full", r.LedgerToken, 1)
	r.observe(timed, eventually(time.Minute, func() bool {
		head := r.ledgerHead().Head
		for _, entry := range accepted {
			pending, final := len(head.Pending) > 0 && entry.Height >= head.Pending[0].Height, entry.Height <= head.Finalized.Height
			r.observe(timed, pending == (head.Slot < entry.Slot) && final == (head.Slot >= entry.Slot+2), "%+v in %+v", entry, head)
		}
		return head.Finalized == last
	}), "%+v is not final", last)
	_, call := r.tellLedger("/v1/rewrite", r.LedgerToken, map[string]any{"depth": 3, "replace": false})
	r.expect("a rewrite is at most two deep", "bad_depth", call)
}

// stampFor finds a stamp with exactly so many bits of work.
func stampFor(body []byte, work int) uint64 {
	key := blake3.Sum256(body)
	for stamp := uint64(0); ; stamp++ {
		hasher, _ := blake3.NewKeyed(key[:])
		if hasher.Write(little.AppendUint64(nil, stamp)); bits.LeadingZeros8(hasher.Sum(nil)[0]) == work {
			return stamp
		}
	}
}

func (r *run) noticeBoard() {
	const claim, free = "a slot has 8 free notes of 512 bytes, each further one needs a bit more work, and a repeat gets its number", 8
	post := func(code string, body []byte, work int) uint64 {
		answer, call := r.tellLedger("/v1/notes", "", map[string]any{"body": body, "stamp": stampFor(body, work)})
		r.expect(claim, code, call)
		return answer.Reply.Posted
	}
	post("too_large", make([]byte, 513), 0)
	first := post("ok", make([]byte, 512), 0)
	r.nextSlot()
	for count := 1; count <= free+3; count++ {
		body, work := fmt.Append(nil, count), max(count-free, 0)
		if work > 0 {
			post("needs_work", body, work-1)
		}
		post("ok", body, work)
	}
	r.observe(claim, post("ok", make([]byte, 512), 0) == first, "the repeat has another number")
}
