package main

// One run: set-up, load, and then reading back what the cluster and the ledger kept.

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"keelhaul/independent-check/model"
)

const settlementLimit = 5 * time.Minute

func (r *run) setUp() error {
	// Every recorded call must be answered, so none is made before the gateways have opened their ports.
	for _, url := range r.Gateways {
		if !eventually(serviceLimit, func() bool { return r.exchange(url+"/health", "", nil, nil).HTTP != 0 }) {
			return fmt.Errorf("%s does not listen", url)
		}
	}
	var status Status
	if !eventually(recoveryLimit, func() bool { status = r.readStatus(); return status.Code == "ok" }) {
		return fmt.Errorf("no status from the gateways: %s %s", status.Code, status.Message)
	} else if status.Sequenced > 0 {
		return errors.New("the cluster must be new: it has transactions already")
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	if r.record.Honest {
		return r.setUpMarket(&calls)
	}
	return r.settleSetUp(&calls, Chunk{First: 1, Count: 1 + len(r.record.setUp())})
}

func (r *run) settleSetUp(calls *sync.WaitGroup, part Chunk) error {
	part.Kind, part.Stream = "set-up", "set-up"
	chunk := r.newChunk(part)
	if !eventually(recoveryLimit, func() bool { answer, _ := r.settle(calls, chunk); return answer.Code == "ok" }) {
		return errors.New("the set-up was not acknowledged")
	}
	return nil
}

// load runs the clients for as long as meanwhile takes.
func (r *run) load(rate float64, meanwhile func()) {
	var calls sync.WaitGroup
	r.record.Load.Start = cmp.Or(r.record.Load.Start, r.now())
	r.stopping.Store(false)
	r.abandoned.Store(false)
	r.say("LOAD BEGINS at Unix time %d", time.Now().Unix())
	if r.record.Honest {
		r.finishFeeds = func(uint64) {}
		r.startMarket(&calls, rate)
	} else {
		r.finishFeeds = r.listen()
		r.startWriters(&calls, rate)
		r.startReaders(&calls)
	}
	if r.record.HasCalendar {
		r.startCalendar(&calls)
	}
	if *batches {
		r.startBatches(&calls)
	}
	if *clients {
		r.startLibraries(&calls)
	}
	calls.Go(func() {
		for !eventually(10*time.Second, r.stopping.Load) {
			r.say("%d acknowledged", r.acknowledged.Load())
		}
	})
	meanwhile()
	r.stopping.Store(true)
	r.record.Load.End = r.now()
	calls.Wait()
	r.say("the load is over, with %d acknowledged", r.acknowledged.Load())
}

// collect reads back the log, every balance and the ledger. With drain, it waits until all is final.
// The audits take long, and checkHistory does not need them, so they are left running in r.lingering.
func (r *run) collect(drain bool) {
	var calls sync.WaitGroup
	var last uint64
	if r.record.HasCalendar {
		r.endLastDay(&calls)
	}
	closing := r.newChunk(Chunk{Kind: "traffic", Stream: "closing", First: 1, Count: 2})
	eventually(recoveryLimit, func() bool { answer, _ := r.settle(&calls, closing); last = answer.lastSeq(); return last > 0 })
	if last == 0 {
		r.fail("the cluster takes no transactions after the faults")
	}
	last = r.acknowledged.Load()
	r.record.Drained = drain
	calls.Go(func() { r.collectLedger(last, drain) })
	calls.Go(func() { r.collectStore(last) })
	calls.Go(func() { r.finishFeeds(last) })
	r.collectLog(last)
	if r.record.Pruning {
		r.exportLog()
	}
	if !r.record.Honest {
		r.collectStatements()
	}
	r.collectBalances()
	if r.program != "" {
		r.exportBalances()
	}
	r.say("read the statements and the balances")
	calls.Wait()
}

const logPageMax = 20000

// readLog gives each page of a stretch of the log to visit, from several readers at once.
func (r *run) readLog(first, last uint64, visit func(from uint64, entries []Entry)) {
	const readers = 8
	var group sync.WaitGroup
	for i, count := uint64(0), last+1-first; i < readers; i++ {
		from, next := first+count*i/readers, first+count*(i+1)/readers
		group.Go(func() {
			for from < next {
				var page Page
				if !eventually(recoveryLimit, func() bool { page = r.readPage(0, from, min(logPageMax, next-from)); return len(page.Entries) > 0 }) {
					r.fail("the log cannot be read at %d: %s %s", from, page.Code, page.Message)
					return
				}
				visit(from, page.Entries)
				from += uint64(len(page.Entries))
			}
		})
	}
	group.Wait()
}

// extendLog reads the part of the log that the record lacks.
func (r *run) extendLog(last uint64) {
	first := uint64(len(r.record.Log)) + 1
	r.record.Log = slices.Grow(r.record.Log, int(last+1-first))[:last]
	r.readLog(first, last, func(from uint64, entries []Entry) { copy(r.record.Log[from-1:], entries) })
}

// reserveLog makes room for a long run's log. It is mapped and not allocated, as only the part that gets used should count as memory.
func (r *run) reserveLog() {
	const entriesMax = 1 << 30
	room, err := syscall.Mmap(-1, 0, entriesMax*int(unsafe.Sizeof(Entry{})), syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_PRIVATE|syscall.MAP_ANON|syscall.MAP_NORESERVE)
	must(err)
	r.record.Log = unsafe.Slice((*Entry)(unsafe.Pointer(&room[0])), entriesMax)[:0]
}

// followLogDuring reads the log as it grows, so that the verdict need not wait for that, and a later change of it shows.
func (r *run) followLogDuring(meanwhile func()) {
	var over atomic.Bool
	var follower sync.WaitGroup
	follower.Go(func() {
		for ; !over.Load(); time.Sleep(200 * time.Millisecond) {
			r.extendLog(r.acknowledged.Load())
		}
	})
	meanwhile()
	over.Store(true)
	follower.Wait()
}

// collectLog reads the whole log after the last fault. What was read before is read again, and must not have changed.
func (r *run) collectLog(last uint64) {
	early := uint64(len(r.record.Log))
	r.extendLog(last)
	if beyond := r.readPage(0, last+1, 10); len(beyond.Entries) > 0 {
		r.fail("transaction %d was sequenced after every request had long ended", last+1)
	}
	r.adoptClerical()
	r.say("read the log")
	if early > 0 {
		r.lingering.Go(func() {
			r.readLog(1, early, func(from uint64, entries []Entry) {
				keep(r, &r.record.Rereads, Reread{from, digestPage(r.record.Log[from-1:][:len(entries)]), digestPage(entries)})
			})
			r.say("read the log again")
		})
	}
}

// exportLog is for a log whose beginning the archives have pruned.
func (r *run) exportLog() {
	log, results := r.path+".log", r.path+".results"
	var group sync.WaitGroup
	for what, path := range map[string]string{"log": log, "results": results} {
		defer os.Remove(path)
		group.Go(func() {
			if output, err := exec.Command(r.program, "export", what, path, "--cluster", r.path).CombinedOutput(); err != nil {
				r.fail("export %s: %s", what, output)
				os.WriteFile(path, nil, 0o600)
			}
		})
	}
	group.Wait()
	exported, lines := readResults(results), slices.Collect(strings.Lines(readFile(log)))
	same := len(exported) == len(r.record.Log) && len(lines) == len(exported)
	for i := 0; same && i < len(lines); i++ {
		same = exported[i] == r.record.Log[i].Result && model.Fingerprint([]byte(strings.TrimSpace(lines[i]))) == r.record.Log[i].Fingerprint
	}
	r.observe("`export log` and `export results` give the whole log, pruned or not", same, "%d and %d of %d", len(lines), len(exported), len(r.record.Log))
	r.say("exported the log")
}

func readResults(path string) (results []Result) {
	for line := range strings.Lines(readFile(path)) {
		fields := strings.Fields(line)
		seq, _ := strconv.ParseUint(fields[0], 10, 64)
		amount, _ := strconv.ParseUint(fields[2], 10, 64)
		results = append(results, Result{seq, amount, model.StatusNamed(fields[1])})
	}
	return results
}

func (r *run) collectBalances() {
	for first := uint32(0); first < r.record.hotAccount(modestBroker+1); first += 5000 {
		var q Query
		for i := range uint32(5000) {
			q.Accounts = append(q.Accounts, first+i)
		}
		if !eventually(recoveryLimit, func() bool { return r.send(q, 0) }) {
			r.fail("balances cannot be read after the faults")
			return
		}
	}
}

// collectKey reads the archives' first key from the notice board, and each that replaced it.
func (r *run) collectKey() {
	key := &r.record.Key
	*key = PublishedKey{}
	for from := 1; ; {
		var board struct {
			Reply struct {
				Notes []struct {
					Author string
					Slot   uint64
					Body   []byte
				}
			}
		}
		eventually(recoveryLimit, func() bool {
			return slices.ContainsFunc(r.Ledgers, func(url string) bool {
				return r.exchange(fmt.Sprintf("%s/v1/notes?from=%d", url, from), "", nil, &board).Code == "ok"
			})
		})
		if len(board.Reply.Notes) == 0 {
			return
		}
		from += len(board.Reply.Notes)
		for _, note := range board.Reply.Notes {
			var body struct {
				Key    *PublishedKey
				NewKey *NewKey `json:"new_key"`
			}
			if note.Author == "archive" {
				must(json.Unmarshal(note.Body, &body))
			}
			if body.Key != nil && key.Key == "" {
				*key = *body.Key
			} else if body.NewKey != nil && body.NewKey.Number == len(key.Later)+1 {
				body.NewKey.Slot = note.Slot
				key.Later = append(key.Later, *body.NewKey)
			}
		}
	}
}

// collectLedger reads the final chain, until it holds the header of the last transaction.
func (r *run) collectLedger(last uint64, drain bool) {
	var reached mark
	if !eventually(settlementLimit, func() bool {
		head, entries := r.readLedger(uint64(len(r.record.Chain)) + 1)
		for _, entry := range entries {
			if entry.Height <= head.Finalized.Height {
				r.record.Chain = append(r.record.Chain, entry)
				if posting, err := parsePosting(entry.Payload); entry.Author == "venue" && err == nil {
					reached = posting.mark
				}
			}
		}
		return reached.anchored.seq >= last && (!drain || reached.published.seq >= last)
	}) {
		r.fail("after %v the final chain anchors %d and publishes %d of %d", settlementLimit, reached.anchored.seq, reached.published.seq, last)
	}
	r.published = reached.published.seq
	r.collectKey()
	r.say("read the ledger: %d anchored and %d published for good", reached.anchored.seq, reached.published.seq)
	if r.program == "" {
		return
	}
	if reached.published.batch > 0 && r.store != "" {
		r.lingering.Go(func() { r.auditFromSnapshots(reached.published.batch) })
	}
	r.lingering.Go(func() {
		audit, _ := r.audit()
		r.record.Audit = &audit
		r.say("the audit is done")
	})
}
