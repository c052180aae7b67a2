package main

// The loss of every disk, and the brokers' part in what follows, as docs/brokers/after-a-recovery.md gives it.

import (
	"fmt"
	"log"
	"net/http"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/segmentio/encoding/json"
)

// The brokers keep the requests of the first load's last moments, which is far longer than a disaster may lose.
const keepRequestsFor = 10 * time.Second

// loseEveryDisk kills every node at once, and leaves only the store and the base ledger.
func loseEveryDisk() {
	save("backed-up", insist[status](newCaller(cluster.Keys[0]), cluster.Gateways, 0, "/v1/status", nil).BackedUp)
	for _, n := range cluster.Nodes {
		check(syscall.Kill(n.Pid, syscall.SIGKILL))
	}
	for _, n := range cluster.Nodes {
		if n.awaitEnd(); n.Role == "sequencer" || n.Role == "archive" {
			check(os.RemoveAll(n.DataDir))
		}
	}
	fmt.Println("losing every disk")
}

// reconcile waits for the recovery, has each broker renew its key, and settles the requests that it kept.
func (b *brokers) reconcile() *Recovery {
	recovery, renewed := &Recovery{}, map[int]*caller{}
	for broker, old := range b.callers {
		var notice Notice
		for _, gateway := range cluster.Gateways {
			notice = old.awaitNotice(gateway)
			recovery.Notices = append(recovery.Notices, notice)
		}
		if broker != 0 {
			body := fmt.Appendf(nil, `{"generation":%q}`, notice.Generation)
			renewed[broker] = newCaller(insist[struct{ Key string }](old, cluster.Gateways, broker, "/v1/keys/renew", body).Key)
		}
	}
	check(json.Unmarshal(must(os.ReadFile(*clusterFile)), &cluster))
	var report struct {
		Generation  string
		KeptThrough uint64 `json:"kept_through"`
	}
	check(json.Unmarshal(must(os.ReadFile(inDir("recovery.json"))), &report))
	recovery.Notice = Notice(report)
	restore("backed-up", &recovery.BackedUp)
	renewed[0] = newCaller(cluster.Keys[0])
	b.callers = renewed
	b.undoAfter(recovery.KeptThrough)

	var resending sync.WaitGroup
	for _, requests := range b.kept {
		resending.Go(func() {
			for _, r := range requests {
				r.Floor = min(r.Floor, recovery.KeptThrough)
				if b.settle(r) == expired {
					b.settle(b.newRequest(r.broker, r.txs))
				}
			}
		})
	}
	resending.Wait()
	b.busy.Wait()
	recovery.Resumed = time.Since(b.start)
	return recovery
}

// awaitNotice gives the first answer to an older key that is no passing refusal, which must be `recovered`.
func (c *caller) awaitNotice(gateway string) Notice {
	for start := time.Now(); ; time.Sleep(200 * time.Millisecond) {
		var reply struct {
			Error struct {
				Notice
				Code string
			}
		}
		status, err := c.call(gateway+"/v1/status", nil, &reply)
		if status == http.StatusConflict && reply.Error.Code == codeNames[recovered] {
			return reply.Error.Notice
		} else if err == nil && status != http.StatusServiceUnavailable || time.Since(start) > 5*time.Minute {
			log.Fatalf("BROKEN: an older key got %d %+v %v", status, reply, err)
		}
	}
}

// undoAfter marks the acknowledgements that the recovery has taken back, and forgets the reads that showed them.
func (b *brokers) undoAfter(keptThrough uint64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	var first, last time.Duration
	for _, copies := range b.copies {
		for i, c := range copies {
			if c.Code == acknowledged && c.First > keptThrough {
				if copies[i].Code, last = lost, c.Ended; first == 0 {
					first = c.Ended
				}
			}
		}
	}
	fmt.Printf("RECOVERED through %d of %d, which loses %v of acknowledgements\n", keptThrough, b.highest.Load(), last-first)
	b.reads = slices.DeleteFunc(b.reads, func(read Read) bool { return read.Seq > keptThrough })
	b.highest.Store(keptThrough)
}

// settle sends a request until it has its results or has expired.
func (b *brokers) settle(r *request) Code {
	for start := time.Now(); ; time.Sleep(200 * time.Millisecond) {
		if last, _ := b.deliver(r); last.Code == acknowledged || last.Code == expired {
			return last.Code
		} else if time.Since(start) > time.Minute {
			log.Fatalf("BROKEN: a resend of %s still gets %s", r.ID, codeNames[last.Code])
		}
	}
}
