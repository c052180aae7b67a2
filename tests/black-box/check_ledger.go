package main

// Promise 3: one gapless chain of batches, each posted once, on a ledger that keeps what is final.

import (
	"bytes"
	"cmp"
	"hash/crc32"
	"slices"
	"time"

	"keelhaul/independent-check/model"
)

const entryBytesMax, frameBytesMax = 262144, 1 << 20

func (c *checker) checkChain() {
	hashes := []model.Hash{{}}
	var stream []byte
	var reached mark
	var slot uint64
	generation, mustBeSigned := string(make([]byte, 16)), c.Key.Key != "" && !c.Key.HasUnsignedPast
	for i, entry := range c.Chain {
		linked := entry.Height == uint64(i+1) && entry.Parent == hexOf(hashes[i]) && entry.Slot > slot && len(entry.Payload) <= entryBytesMax
		c.hold("3 the ledger's entries are linked, within size, and one to a slot", linked, "height %d, slot %d", entry.Height, entry.Slot)
		hashes, slot = append(hashes, entry.hash()), entry.Slot
		if entry.Author != "venue" {
			c.counts["ledger: filler entries"]++
			continue
		}
		p, err := parsePosting(entry.Payload)
		if c.hold("3 the venue's entries have the documented form", err == nil, "height %d", entry.Height) {
			if mustBeSigned = mustBeSigned || p.signed; mustBeSigned {
				c.hold("3 the archives' key has signed each entry", p.signed && c.Key.hasSigned(&entry), "height %d", entry.Height)
				follows := p.previous == generation && (p.generation == generation || p.cut.seq >= reached.anchored.seq)
				c.hold("3 each entry is of the chain's generation, or of its successor", follows, "height %d", entry.Height)
				generation = p.generation
			}
			c.extend(p.headers)
			stream = append(stream, p.body...)
			c.checkMark(&p, reached, len(stream))
			reached = p.mark
		}
	}
	total := uint64(len(c.Log))
	c.hold("3 the chain reaches the end of the log", reached.anchored.seq == total && (!c.Drained || reached.published.seq == total), "%+v of %d", reached, total)
	c.counts["ledger: transactions published for good"] = int(reached.published.seq)
	c.counts["ledger: first batch of the last segment"] = int(reached.segment.batch) + 1
	c.hold("5 no stream diverges, and no poster halts", c.Peaks["stream_diverged"]+c.Peaks["halted_batch"] == 0, "%v", c.Peaks)
	c.hold("2 no executor is contradicted on a root or a verdict", c.Peaks["roots_contradicted_total"]+c.Peaks["verdicts_contradicted_total"] == 0, "%v", c.Peaks)
	c.checkFrames(stream, reached.published.seq == total)
	c.checkRewritten(hashes, stream)
	c.checkHeads(hashes)
	c.reached = reached
}

func (c *checker) checkAudits() {
	if a := c.Audit; a != nil {
		c.hold("3 `keelhaul audit` gets the same root from the bodies", a.Batches >= c.reached.published.batch && c.agrees(a), "%+v", *a)
	}
	for _, a := range c.BatchAudits {
		c.hold("snapshots: `audit --batch` gets that batch's root", a.Batches == a.Batch && a.FirstBatch <= a.Batch && c.agrees(&a.Audit), "%+v", a)
		if a.FirstBatch > 1 {
			c.counts["audits that began at a snapshot"]++
		}
	}
	followed := map[int]uint64{}
	for _, a := range c.Followed {
		c.hold("3 `audit --follow` gets each root, and never goes back", c.agrees(&a) && a.Batches >= followed[a.Process], "%+v", a)
		followed[a.Process] = a.Batches
	}
}

func (c *checker) agrees(a *Audit) bool {
	checkedNothing := a.Batches < a.FirstBatch && a.AnchoredBatches > a.Batches
	return a.Ok != checkedNothing && a.WrongBatch == 0 && c.isBoundary(boundary{a.Batches, a.Transactions}) && (a.Batches == 0 || a.Root == hexOf(c.headers[a.Batches-1].root))
}

func (c *checker) extend(headers []header) {
	for _, h := range headers {
		var before header
		var parent model.Hash
		if len(c.headers) == 0 {
			before.root = model.Genesis().Root()
		} else {
			before = c.headers[len(c.headers)-1]
			parent = before.hash()
		}
		follows := h.number == before.number+1 && h.first == before.last+1 && h.last >= h.first && h.parent == parent && h.previousRoot == before.root
		c.hold("3 each batch follows the one before, once, linked by hash and root", follows,
			"batch %d (%d-%d) after batch %d (to %d)", h.number, h.first, h.last, before.number, before.last)
		c.headers = append(c.headers, h)
	}
}

func (c *checker) isBoundary(b boundary) bool {
	return b == boundary{} || b.batch > 0 && b.batch <= uint64(len(c.headers)) && c.headers[b.batch-1].last == b.seq
}

func (c *checker) checkMark(p *posting, before mark, streamBytes int) {
	m := p.mark
	anchored := c.isBoundary(m.anchored) && m.anchored.batch == uint64(len(c.headers)) && len(c.headers) > 0 && m.headerHash == c.headers[len(c.headers)-1].hash()
	published := c.isBoundary(m.published) && c.isBoundary(m.segment) && m.published.batch >= before.published.batch
	end := cursor{uint64(streamBytes), uint64(crc32.Update(uint32(before.end.crc), crc32.IEEETable, p.body))}
	c.hold("3 each mark is true, and the bodies' stream has no gap or repeat", anchored && published && m.end == end, "%+v, where the stream ends at %+v", m, end)
}

func (c *checker) checkFrames(stream []byte, whole bool) {
	s := scanner{rest: stream}
	for len(s.rest) > 0 {
		length := s.frameLength()
		if s.broken || length > uint64(len(s.rest)) {
			c.hold("3 the stream is made of frames", !whole && length <= frameBytesMax, "the last is cut short")
			return
		}
		c.hold("3 the stream is made of frames", length <= frameBytesMax, "one of %d bytes", length)
		s.rest = s.rest[length:]
	}
}

// checkRewritten holds the entries that did not stay against those that did.
func (c *checker) checkRewritten(hashes []model.Hash, stream []byte) {
	for hash, entry := range c.Seen {
		if entry.Author != "venue" || entry.Height >= uint64(len(hashes)) || hashes[entry.Height] == hash {
			continue
		}
		p, err := parsePosting(entry.Payload)
		same := err == nil
		for _, h := range p.headers {
			same = same && h.number > 0 && h.number <= uint64(len(c.headers)) && h == c.headers[h.number-1]
		}
		if end := p.mark.end.offset; end <= uint64(len(stream)) {
			same = same && bytes.HasSuffix(stream[:end], p.body)
		}
		c.hold("3 after a rewrite, the same headers and bytes are posted", same, "height %d, slot %d", entry.Height, entry.Slot)
	}
}

func (c *checker) checkHeads(hashes []model.Hash) {
	var newest Head // the heads were read one after another
	for _, head := range c.Heads {
		if head.Code != "ok" {
			continue
		}
		if height := head.Finalized.Height; height > 0 && height < uint64(len(hashes)) {
			c.hold("3 what was final stays", head.Finalized.Hash == hexOf(hashes[height]), "%+v %s", head.Finalized, head.describe())
		}
		c.hold("3 the ledger's revision and final height never fall", head.Revision >= newest.Revision && head.Finalized.Height >= newest.Finalized.Height,
			"revision %d %s after %d %s", head.Revision, head.describe(), newest.Revision, newest.describe())
		newest = head
	}
	c.counts["ledger: rewrites"] = int(newest.Rewrites)
}

// finalBy is an upper bound on what was published for good at some moment, from the next look at the ledger.
func (c *checker) finalBy(moment time.Duration, published []uint64) uint64 {
	for _, head := range c.Heads {
		if head.Code == "ok" && head.Start > moment && head.Finalized.Height < uint64(len(published)) {
			return published[head.Finalized.Height]
		}
	}
	return uint64(len(c.Log))
}

// checkFinality holds each status to the highest `final` that its gateway had shown before, in this life or an earlier one.
func (c *checker) checkFinality() {
	shown := slices.DeleteFunc(slices.Clone(c.Statuses), func(s Status) bool { return !s.HasFinal })
	slices.SortFunc(shown, func(a, b Status) int { return cmp.Compare(a.End, b.End) })
	highest := map[int]Status{}
	for _, s := range shown {
		if before := highest[s.Server]; s.Final > before.Final {
			highest[s.Server] = s
		} else if before.End < s.Start {
			c.hold("5 a gateway's `final` never goes back", s.Final == before.Final, "from %d to %d %s", before.Final, s.Final, s.describe())
		}
	}
}

func (c *checker) checkStatuses() {
	c.checkFinality()
	published := []uint64{0} // by height
	for i, entry := range c.Chain {
		p, _ := parsePosting(entry.Payload)
		published = append(published, max(published[i], p.mark.published.seq))
	}
	for _, s := range c.Statuses {
		if s.Code != "ok" {
			continue
		}
		ordered := s.Final <= s.Published && s.Published <= s.Anchored && s.Executed <= s.Sequenced && max(s.Anchored, s.Sequenced) <= uint64(len(c.Log))
		c.hold("5 the status never runs ahead of the log or the ledger", ordered && s.Final <= c.finalBy(s.End, published),
			"%d %d %d %d %d %s", s.Sequenced, s.Executed, s.Anchored, s.Published, s.Final, s.describe())
		if n := s.Batch.Number; n > 0 {
			c.hold("5 a header that a gateway showed is the one on the ledger", n <= uint64(len(c.headers)) && s.Batch.Hash == hexOf(c.headers[n-1].hash()), "%+v %s", s.Batch, s.describe())
		}
	}
}
