package main

// Promises 1 and 5: what was acknowledged is in the log, once and in order, and what was refused is not.

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"keelhaul/independent-check/model"
)

// piecesOf gives the chunks in whose shape a chunk must be looked for in the log.
func (c *checker) piecesOf(ids ...int) (pieces []int) {
	for _, id := range ids {
		if halves, split := c.Pieces[id]; split {
			pieces = append(pieces, c.piecesOf(halves...)...)
		} else {
			pieces = append(pieces, id)
		}
	}
	return pieces
}

// placeChunks finds each chunk's marker in the log. The replay compares the rest of its transactions.
// A piece or a workload's text has no marker, and is known by its first transaction together with its id, or its number in its stream.
func (c *checker) placeChunks() {
	type sign struct {
		fingerprint uint64
		reference   uint32
	}
	for i := range c.Attempts {
		c.Attempts[i].Chunks = c.piecesOf(c.Attempts[i].Chunks...)
	}
	markers := map[sign]int{}
	for id, chunk := range c.Chunks {
		if _, split := c.Pieces[id]; split {
			c.counts["requests that were sent again in pieces"]++
		} else if chunk.Text != "" {
			first := c.opening(id, &chunk)
			markers[sign{model.Fingerprint(first.AppendJSON(nil, true)), digestReference(cmp.Or(chunk.ID, chunk.Stream), chunk.First)}] = id
		} else if chunk.isPiece() {
			markers[sign{model.Fingerprint(c.transactions(id, &chunk)[0].AppendJSON(nil, true)), digestReference(chunk.Stream, chunk.First)}] = id
		} else {
			first := c.opening(id, &chunk)
			markers[sign{model.Fingerprint(first.AppendJSON(nil, true)), 0}] = id
		}
	}
	c.place = make([]uint64, len(c.Chunks))
	for i := 0; i < len(c.Log); {
		id, sent := markers[sign{c.Log[i].Fingerprint, 0}]
		if !sent {
			id, sent = markers[sign{c.Log[i].Fingerprint, cmp.Or(c.Log[i].Reference, c.Log[i].ID)}]
		}
		whole := sent && i+c.Chunks[id].Count <= len(c.Log)
		if !c.hold("1 the log is made of whole requests that were sent", whole, "at %d: %+v", i+1, c.Log[i]) {
			return
		}
		c.hold("1 nothing is applied twice", c.place[id] == 0, "chunk %d is at %d and %d", id, c.place[id], i+1)
		c.place[id], c.order = uint64(i+1), append(c.order, id)
		i += c.Chunks[id].Count
	}
}

func bySeq(a, b Result) int { return cmp.Compare(a.Seq, b.Seq) }

func (c *checker) checkAcknowledgements() {
	answered := make([]bool, len(c.Chunks))
	for _, attempt := range c.Attempts {
		if c.counts["submit: "+attempt.Code]++; attempt.Code != "ok" {
			continue
		}
		c.acks = append(c.acks, ack{attempt.End, attempt.lastSeq()})
		var logged []Result
		for _, id := range attempt.Chunks {
			for i := 0; i < c.Chunks[id].Count && c.place[id] > 0; i++ {
				logged = append(logged, c.Log[int(c.place[id])-1+i].Result)
			}
		}
		claim, id := "1 an acknowledgement is in the last log, with the same numbers and results", attempt.Chunks[0]
		if answered[id] {
			const oldest = "oldest request that got its results again, s"
			if claim = "1 a repeat gets the original results"; c.place[id] > 0 {
				c.counts[oldest] = max(c.counts[oldest], int((attempt.Start - c.sequencedAt(c.place[id])).Seconds()))
			}
		}
		for _, id := range attempt.Chunks {
			answered[id] = true
		}
		c.hold(claim, len(logged) > 0 && slices.Equal(logged, attempt.Results) && slices.IsSortedFunc(logged, bySeq),
			"chunks %v, logged at %d, acknowledged up to %d %s", attempt.Chunks, c.place[id], attempt.lastSeq(), attempt.describe())
	}
	slices.SortFunc(c.acks, func(a, b ack) int { return cmp.Compare(a.at, b.at) })
	for i := 1; i < len(c.acks); i++ {
		c.acks[i].seq = max(c.acks[i].seq, c.acks[i-1].seq)
		if gap := c.acks[i].at - c.acks[i-1].at; c.acks[i].at < c.Load.End {
			c.counts["longest wait for any acknowledgement, ms"] = max(c.counts["longest wait for any acknowledgement, ms"], int(gap.Milliseconds()))
			c.blameFaults(Span{c.acks[i-1].at, c.acks[i].at})
		}
	}
}

// blameFaults counts a long time without any acknowledgement against each fault that was in force. That depends on the machine, and is no claim.
func (c *checker) blameFaults(stall Span) {
	if ms := int((stall.End - stall.Start).Milliseconds()); ms > 200 {
		for _, fault := range c.Faults {
			if name := "longest stall, ms, with " + fault.Kind; fault.overlaps(stall) {
				c.counts[name] = max(c.counts[name], ms)
			}
		}
	}
}

// earliestAttempts gives, for each chunk, the first attempt that passes the test.
func (c *checker) earliestAttempts(test func(*Attempt) bool) []*Attempt {
	earliest := make([]*Attempt, len(c.Chunks))
	for i := range c.Attempts {
		attempt := &c.Attempts[i]
		for _, id := range attempt.Chunks {
			if test(attempt) && (earliest[id] == nil || attempt.Start < earliest[id].Start) {
				earliest[id] = attempt
			}
		}
	}
	return earliest
}

func (c *checker) checkOrder() {
	for id, attempt := range c.earliestAttempts(func(a *Attempt) bool { return !a.refused() }) {
		chunk, place := c.Chunks[id], c.place[id]
		switch {
		case chunk.Kind == "clerical":
		case !chunk.mayBeTaken():
			c.hold("1 a wrong request adds nothing", place == 0, "chunk %d %+v is at %d", id, chunk, place)
		case attempt == nil:
			c.hold("5 a refused request is never sequenced", place == 0, "chunk %d %+v is at %d", id, chunk, place)
		case place > 0:
			before := c.acknowledgedBefore(attempt.Start)
			c.hold("1 a request comes after all that was acknowledged before it", place > before,
				"chunk %d is at %d, though %d was acknowledged before %s", id, place, before, attempt.describe())
		}
	}
	used := map[Chunk]uint64{}
	for _, id := range c.order {
		if chunk := c.Chunks[id]; chunk.Stream != "" {
			stream := Chunk{Broker: chunk.Broker, Stream: chunk.Stream}
			c.hold("1 a stream's numbers are applied in order, without gaps", chunk.First == used[stream]+1, "chunk %d %+v follows number %d", id, chunk, used[stream])
			used[stream] = chunk.First + uint64(chunk.Count) - 1
		}
	}
}

// Any request may get these, with these HTTP statuses.
var passingTroubles = map[string]int{"overloaded": 429, "settlement_backlog": 429, "storage_full": 507, "unavailable": 503, "outcome_unknown": 504, notConnected: 0, noAnswer: 0}

var answerStatuses = map[string]int{"ok": 200, "malformed": 400, "unauthenticated": 401, "forbidden": 403, "not_found": 404, "out_of_order": 409, "stream_conflict": 409, "already_applied": 409, "id_conflict": 409, "recovered": 409, "expired": 410}

// resultsKept is how long a repeat is promised its results.
const resultsKept = 10 * time.Minute

// away says whether a call's gateway was down, paused or out of reach. That may be noticed a little after it began.
func (c *checker) away(call *Call) bool {
	return slices.ContainsFunc(c.Absences[call.Server], Span{call.Start - time.Second, call.End + time.Second}.overlaps)
}

func (c *checker) checkAnswer(what string, call *Call, expected string) {
	const deadline = 5 * time.Second
	status, passing := passingTroubles[call.Code]
	if !passing && c.Pruning {
		status, passing = map[string]int{"already_applied": 409}[call.Code]
	}
	c.hold("5 every answer is the right one, or a documented refusal", passing && call.HTTP == status || call.Code == expected && call.HTTP == answerStatuses[expected],
		"%s should get %s: %s", what, expected, call.describe())
	if call.Server == library {
		return
	}
	if c.away(call) {
		c.counts["calls to a gateway that was away"]++
		return
	}
	c.hold("5 a running gateway answers within 5 s", call.HTTP != 0 && call.End-call.Start <= deadline, "%s %s", what, call.describe())
}

// noResolver says whether every resolver was dead or paused. docs/reference/api.md promises a repeat its results only if one is in reach.
func (c *checker) noResolver(during Span) bool {
	return slices.ContainsFunc(c.Faults, func(f Fault) bool {
		return slices.Contains(f.Nodes, "resolver-0") && slices.Contains(f.Nodes, "resolver-1") && f.overlaps(during)
	})
}

// ruledAssets are those for which the set-up has a `set_rule`.
func (c *checker) ruledAssets() map[uint32]bool {
	if c.ruled == nil {
		c.ruled = map[uint32]bool{}
		for id := 0; id < len(c.Chunks) && c.Chunks[id].Kind == "set-up"; id++ {
			for _, t := range c.transactions(id, &c.Chunks[id]) {
				c.ruled[t.Asset] = c.ruled[t.Asset] || t.Op == "set_rule"
			}
		}
	}
	return c.ruled
}

// checkTooLarge allows that answer only to a request that is new, and might call rules more often than any request may.
func (c *checker) checkTooLarge(attempt *Attempt) {
	const callsAlwaysTaken = 16
	var count, calls int
	for _, id := range attempt.Chunks {
		for _, t := range c.transactions(id, &c.Chunks[id]) {
			count++
			for _, member := range append(t.Txs, t) {
				if c.ruledAssets()[member.Asset] {
					calls++
				}
			}
		}
	}
	c.hold("shares: `too_large` is only for a costly request, and some of it fits", attempt.HTTP == 413 && calls > callsAlwaysTaken && 0 < attempt.Fits && attempt.Fits < count,
		"%d of %d fit, with at most %d calls %s", attempt.Fits, count, calls, attempt.describe())
	place := c.place[attempt.Chunks[len(attempt.Chunks)-1]]
	if !c.noResolver(attempt.Span) {
		c.hold("shares: a repeat is never `too_large`", place == 0 || place > c.acknowledgedBefore(attempt.Start), "at %d %s", place, attempt.describe())
	}
}

func (c *checker) checkAnswers() {
	for _, attempt := range c.Attempts {
		chunk := &c.Chunks[attempt.Chunks[0]]
		expected := chunk.Kind
		switch {
		case chunk.mayBeTaken() && chunk.ID != "" && attempt.Code == "expired", // checkIDs says when that is right
			attempt.Code == "recovered" && c.recoveryAfter(attempt.Start).overlaps(attempt.Span):
			expected = attempt.Code
		case chunk.mayBeTaken():
			expected = "ok"
		case chunk.Kind == "revoked" && attempt.Code == "unauthenticated":
			expected = attempt.Code
		case chunk.Kind == "read-only" || chunk.Kind == "revoked" || chunk.Kind == "too-early":
			expected = "forbidden"
		}
		if place := c.place[attempt.Chunks[len(attempt.Chunks)-1]]; place > 0 && place <= c.acknowledgedBefore(attempt.Start) && !c.noResolver(attempt.Span) {
			c.hold("5 a backlog does not refuse a repeat", attempt.Code != "settlement_backlog", "at %d %s", place, attempt.describe())
		}
		if place := c.place[attempt.Chunks[0]]; attempt.Code == "already_applied" && expected == "ok" && place > 0 && attempt.End-c.sequencedAt(place) >= resultsKept {
			expected = attempt.Code
		}
		if attempt.Code == "too_large" {
			c.checkTooLarge(&attempt)
			continue
		}
		c.checkAnswer("a submission", &attempt.Call, expected)
	}
	for _, q := range c.Queries {
		c.counts["query: "+q.Code]++
		c.checkAnswer("a query", &q.Call, map[bool]string{false: "ok", true: "forbidden"}[q.Trespasses])
	}
	for _, page := range c.Pages {
		c.counts["log page: "+page.Code]++
		c.checkAnswer("a page of the log", &page.Call, "ok")
	}
	for _, s := range c.Statements {
		c.counts["statement: "+s.Code]++
		expected := map[bool]string{false: "ok", true: "forbidden"}[s.Trespasses]
		if s.Code == "not_found" && s.Asked.Day > c.dateAfter(c.acknowledgedBefore(s.Start)) {
			expected = s.Code
		}
		c.checkAnswer("a statement", &s.Call, expected)
	}
	for _, lookup := range c.Lookups {
		c.counts["lookup: "+lookup.Code]++
		c.checkAnswer("a lookup by reference", &lookup.Call, "ok")
	}
	for _, part := range c.Parts {
		c.checkAnswer("a page of an account", &part.Call, "ok")
	}
	for _, look := range c.Looks {
		c.checkAnswer("a record", &look.Call, "ok")
	}
	for _, position := range c.Positions {
		c.checkAnswer("a stream's position", &position.Call, "ok")
	}
	for _, status := range c.Statuses {
		c.checkAnswer("the status", &status.Call, "ok")
	}
	for _, proof := range c.Proofs {
		// Just after the set-up there may be no batch yet.
		if c.counts["proof: "+proof.Code]++; proof.Code != "not_found" || proof.Start > c.Load.Start+5*time.Second {
			c.checkAnswer("a proof", &proof.Call, "ok")
		}
	}
}

// checkShares looks at who was refused for being over a share. The waits that it counts depend on the machine, and are no claim.
func (c *checker) checkShares() {
	const longest = "modest broker: longest wait with no fault, ms"
	for _, a := range c.Attempts {
		broker := c.Chunks[a.Chunks[0]].Broker
		who := cmp.Or(map[uint32]string{0: "the venue", hostileBroker: "the hostile broker", modestBroker: "the modest broker"}[broker], "the others")
		if a.Share != "" {
			c.counts["over the share of "+a.Share+": "+who]++
			c.hold("shares: a refusal for a share names it, and is a 429", a.HTTP == 429 && slices.Contains([]string{"execution", "ledger", "state"}, a.Share), "%s %s", a.Share, a.describe())
		}
		if c.Chunks[a.Chunks[0]].Kind == "urgent" {
			c.hold("shares: the venue's freeze passes an overload and a full backlog", a.HTTP != 429, "%s", a.describe())
		}
		if broker != modestBroker || c.Honest {
			continue
		}
		c.hold("shares: a broker that asks for little is never over one", a.Share == "", "%s %s", a.Share, a.describe())
		if !slices.ContainsFunc(c.Troubled, a.overlaps) {
			c.counts["modest broker: with no fault, "+a.Code]++
			c.counts[longest] = max(c.counts[longest], int((a.End - a.Start).Milliseconds()))
		}
	}
}

// checkChanges looks at the times when the cluster was being changed as docs/operators/changes.md says, and nothing else was wrong.
func (c *checker) checkChanges() {
	for _, fault := range c.Faults {
		if !strings.HasPrefix(fault.Kind, "change-") {
			continue
		}
		for _, a := range c.Attempts {
			if a.overlaps(fault.Span) && a.Server != library && !c.away(&a.Call) {
				c.hold("changes need no stop: no request finds the cluster unavailable", a.HTTP < 500, "%s: %s", fault.Kind, a.describe())
			}
		}
	}
}

// checkLostMajorities looks at the times when a majority of the sequencers was dead. With "lost-majority", nothing else was wrong.
func (c *checker) checkLostMajorities() {
	const noticed = 2 * time.Second // docs/reference/api.md: "no majority for over a second"
	firsts := c.earliestAttempts(func(*Attempt) bool { return true })
	for _, fault := range c.Faults {
		if fault.Kind != "lost-majority" && fault.Kind != "kill-majority" {
			continue
		}
		within := func(call Call, after time.Duration) bool {
			return fault.Kind == "lost-majority" && call.Start > fault.Start+after && call.Start < fault.End-time.Second
		}
		for _, attempt := range c.Attempts {
			id := attempt.Chunks[len(attempt.Chunks)-1]
			isNew := firsts[id].Start > fault.Start && c.Chunks[id].Kind == "traffic"
			if isNew && attempt.End < fault.End {
				c.hold("5 nothing new is acknowledged without a majority", attempt.Code != "ok", "chunk %d %s", id, attempt.describe())
			}
			if isNew && within(firsts[id].Call, noticed) && within(attempt.Call, noticed) && attempt.End < fault.End {
				c.hold("5 without a majority, new requests are refused outright", attempt.HTTP == 503 || attempt.HTTP == 429, "chunk %d %s", id, attempt.describe())
			}
			if place := c.place[id]; place > 0 && place <= c.acknowledgedBefore(fault.Start) && within(attempt.Call, 0) {
				excused := attempt.Code == "overloaded" || c.Pruning && attempt.Code == "already_applied" // as docs/reference/api.md says
				c.hold("5 without a majority, a repeat gets its results", attempt.Code == "ok" || excused, "chunk %d at %d %s", id, place, attempt.describe())
			}
		}
		for _, q := range c.Queries {
			if q.MinSeq > 0 && q.MinSeq <= c.acknowledgedBefore(fault.Start) && !q.Trespasses && within(q.Call, 0) {
				c.hold("4 without a majority, a query with min_seq works", q.Code == "ok", "min_seq %d %s", q.MinSeq, q.describe())
			}
		}
	}
}
