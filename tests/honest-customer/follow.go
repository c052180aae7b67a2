package main

// Reads the log while it grows, until SIGTERM says that the load and the faults are over, and then the base ledger.

import (
	"bufio"
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/segmentio/encoding/json"

	"keelhaul/independent-check/model"
)

const pageSize, pagesReadAgain = 5000, 300

type entry struct {
	result
	Tx          json.RawMessage
	ID          string
	fingerprint uint64
	Legs        []struct {
		From, To *uint64
		Asset    uint64
		Amount   uint64 `json:"amount,string"`
	}
}

type status struct {
	Executed uint64 `json:"executed,string"`
	Stored   uint64 `json:"stored,string"`
	BackedUp uint64 `json:"backed_up,string"`
	Batch    struct {
		Last uint64 `json:"last,string"`
	}
	isOver bool // Whether it was asked for after the load's end.
}

type follower struct {
	Kept
	venue  *caller
	books  books
	replay replayer
	pages  []Outcome
}

func follow() {
	over := make(chan os.Signal, 1)
	signal.Notify(over, syscall.SIGTERM)
	f := &follower{Kept: Kept{Changes: map[uint64][]Balances{}}, venue: newCaller(cluster.Keys[0])}
	f.replay.begin()
	stopAudit := audit()
	statuses := make(chan status, 1<<16)
	go func() {
		// After a disaster the log is read only when the load is over, and the base ledger says where its batches end.
		isLate := *kind == "disaster"
		if isLate {
			for _, h := range finalHeaders(insist[status](f.venue, cluster.Gateways, 0, "/v1/status", nil).Executed) {
				var then status
				then.Batch.Last = h.Last
				statuses <- then
			}
		}
		for turn := 0; ; turn++ {
			isOver := isLate || len(over) > 0
			now := insist[status](f.venue, cluster.Gateways, turn, "/v1/status", nil)
			now.isOver = isOver
			statuses <- now
			time.Sleep(500 * time.Millisecond)
		}
	}()
	for last := uint64(0); ; {
		// A segment ends with a batch, so that the base ledger has a root to compare with.
		now := <-statuses
		f.readThrough(now.Batch.Last)
		done := now.isOver && f.Last >= now.Executed
		if f.Last >= last+*segmentSize || done && f.Last > last {
			f.Segments, last = append(f.Segments, f.replay.cut(f.Last, f.books)), f.Last
			fmt.Println(time.Now().Format(time.TimeOnly), "read through", f.Last, "with", len(statuses), "statuses waiting")
		}
		if done {
			break
		}
	}
	f.readAgain()
	f.Headers = finalHeaders(f.Last)
	f.awaitHealth()
	f.replay.busy.Wait()
	f.Audit = stopAudit()
	save("kept", f.Kept)
	fmt.Println("FOLLOWING HAS ENDED")
}

func (f *follower) fetch(from, count uint64) (entries []entry) {
	for got := uint64(0); got < count; got = uint64(len(entries)) {
		path := fmt.Sprintf("/v1/log?from=%d&limit=%d", from+got, count-got)
		entries = append(entries, insist[struct{ Entries []entry }](f.venue, cluster.Gateways, rand.IntN(60), path, nil).Entries...)
	}
	for i := range entries {
		entries[i].fingerprint = model.Fingerprint(entries[i].Tx)
	}
	return entries
}

// readThrough fetches several pages at once, and takes them in order.
func (f *follower) readThrough(last uint64) {
	pages := make(chan chan []entry, 8)
	go func(from uint64) {
		defer close(pages)
		for ; from <= last; from += pageSize {
			page, from := make(chan []entry, 1), from
			pages <- page
			go func() { page <- f.fetch(from, min(pageSize, last+1-from)) }()
		}
	}(f.Last + 1)
	for page := range pages {
		entries := <-page
		f.pages = append(f.pages, digestPage(entries))
		for i := range entries {
			f.take(&entries[i])
		}
	}
}

func digestPage(entries []entry) (page Outcome) {
	for _, e := range entries {
		page.addTx(e.fingerprint)
		page.addResult(e.result)
	}
	return page
}

func (f *follower) take(e *entry) {
	f.Last++
	f.replay.add(e, f.Last)
	if e.ID != "" {
		if id := parseID(e.ID); len(f.Applied) == 0 || f.Applied[len(f.Applied)-1].ID != id {
			f.Applied = append(f.Applied, Applied{ID: id})
		}
		applied := &f.Applied[len(f.Applied)-1]
		applied.addTx(e.fingerprint)
		applied.addResult(e.result)
	}
	for _, leg := range e.Legs {
		f.move(leg.From, leg.Asset, -leg.Amount)
		f.move(leg.To, leg.Asset, leg.Amount)
	}
}

func (f *follower) move(account *uint64, asset, change uint64) {
	if account == nil {
		return
	}
	if f.books.add(*account, asset, change); isWatched(*account) {
		changes := f.Changes[*account]
		f.Changes[*account] = append(changes, Balances{*account, f.Last, digestAt(changes, f.Last) + weigh(asset, change)})
	}
}

// readAgain reads the newest pages and a sample of the others a second time, now that the last fault has struck.
func (f *follower) readAgain() {
	f.Pages = make([]Page, min(pagesReadAgain, len(f.pages)))
	var readers sync.WaitGroup
	turns := make(chan bool, 8)
	for i := range f.Pages {
		page := f.pages[rand.IntN(len(f.pages))]
		if i < pagesReadAgain/10 {
			page = f.pages[len(f.pages)-1-i]
		}
		turns <- true
		readers.Go(func() {
			again := digestPage(f.fetch(page.First, page.Count))
			f.Pages[i] = Page{page.First, mix(page.Txs, page.Results), mix(again.Txs, again.Results)}
			<-turns
		})
	}
	readers.Wait()
}

// awaitHealth gives the nodes and the store three minutes to be whole again.
func (f *follower) awaitHealth() {
	public := newCaller("")
	for range 180 {
		f.Unhealthy = nil
		for _, node := range cluster.Nodes {
			if !public.isHealthy(node.URL) {
				f.Unhealthy = append(f.Unhealthy, node.Name)
			}
		}
		if now := insist[status](f.venue, cluster.Gateways, 0, "/v1/status", nil); min(now.Stored, now.BackedUp) < f.Last {
			f.Unhealthy = append(f.Unhealthy, fmt.Sprintf("the store, with %d stored and %d backed up", now.Stored, now.BackedUp))
		}
		if f.Unhealthy == nil {
			return
		}
		time.Sleep(time.Second)
	}
}

// audit runs `keelhaul audit --follow`, and gives the way to stop it and get its last finding.
func audit() func() Audit {
	command, found := keelhaul("audit", "--cluster", *clusterFile, "--follow", "--json"), make(chan Audit)
	lines := bufio.NewScanner(must(command.StdoutPipe()))
	check(command.Start())
	go func() {
		var last Audit
		for lines.Scan() {
			check(json.Unmarshal(lines.Bytes(), &last))
		}
		// It must have gone on until it was killed.
		command.Wait()
		last.OK = last.OK && !command.ProcessState.Exited()
		found <- last
	}()
	return func() Audit {
		command.Process.Kill()
		return <-found
	}
}

// digestAt gives an account's digest after a transaction.
func digestAt(changes []Balances, seq uint64) uint64 {
	after, _ := slices.BinarySearchFunc(changes, seq+1, func(b Balances, seq uint64) int { return cmp.Compare(b.Seq, seq) })
	if after == 0 {
		return 0
	}
	return changes[after-1].Digest
}
