package main

// Each broker listens to its feed throughout, moves between gateways, and keeps its books from what it hears and nothing else.

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/segmentio/encoding/json"
)

// A quiet feed has a comment every second, and docs/brokers/feed.md says to leave a gateway that is silent for longer.
const feedSilenceMax = 3 * time.Second

type listener struct {
	Feed
	run     *run
	carried map[uint64]bool // the accounts that its feed has shown to be opened for it
}

// listen starts every broker's listener. They stop when finish is called, once they have heard all up to its sequence number.
func (r *run) listen() (finish func(last uint64)) {
	var group sync.WaitGroup
	var target atomic.Uint64
	var abandoned atomic.Bool
	begin := func(broker uint32) {
		group.Go(func() {
			l := listener{Feed{Broker: broker, Next: 1, Balances: map[Book]int64{}}, r, map[uint64]bool{}}
			done := func() bool { return abandoned.Load() || target.Load() > 0 && l.Next > target.Load() }
			for ; !done(); time.Sleep(20 * time.Millisecond) {
				l.connect(done)
			}
			keep(r, &r.record.Feeds, l.Feed)
		})
	}
	for broker := uint32(1); broker <= rareBroker; broker++ {
		begin(broker)
	}
	return func(last uint64) {
		target.Store(last)
		abandoned.Store(last == 0)
		begin(rareBroker) // once more, through all of the past
		watchdog := time.AfterFunc(settlementLimit, func() {
			r.fail("some feeds have not reached %d after %v", last, settlementLimit)
			abandoned.Store(true)
		})
		group.Wait()
		watchdog.Stop()
	}
}

func (r *run) openFeed(ctx context.Context, gateway int, broker uint32, lastID uint32) (*http.Response, error) {
	request, _ := http.NewRequestWithContext(ctx, "GET", r.Gateways[gateway]+"/v1/feed?from=1", nil)
	request.Header.Set("Authorization", "Bearer "+r.Keys[broker])
	if lastID > 0 {
		request.Header.Set("Last-Event-ID", fmt.Sprint(lastID))
	}
	return (&http.Client{Transport: r.client.Transport}).Do(request)
}

// connect listens at one gateway for some seconds, and then breaks off wherever it is, so that resuming is tried often.
func (l *listener) connect(done func() bool) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second+rand.N(20*time.Second))
	defer cancel()
	silence := time.AfterFunc(feedSilenceMax, cancel)
	defer silence.Stop()
	var lastID uint32
	if len(l.Seen) > 0 {
		lastID = l.Seen[len(l.Seen)-1].Seq
	}
	response, err := l.run.openFeed(ctx, l.run.anyGateway(), l.Broker, lastID)
	if err != nil {
		return
	}
	defer response.Body.Close()
	if response.StatusCode != 200 {
		l.run.observe("feed: it is refused only for a passing trouble", response.StatusCode == 429 || response.StatusCode == 503, "broker %d: %s", l.Broker, response.Status)
		time.Sleep(200 * time.Millisecond)
		return
	}
	l.Connections++
	var id uint64
	var data []byte
	for lines := bufio.NewReaderSize(response.Body, 1<<16); !done(); silence.Reset(feedSilenceMax) {
		line, err := lines.ReadBytes('\n')
		if err != nil {
			return // an event that is not complete does not count
		}
		field, value, _ := bytes.Cut(bytes.TrimSpace(line), []byte(":"))
		switch value = bytes.TrimSpace(value); {
		case string(field) == "id":
			id, _ = strconv.ParseUint(string(value), 10, 64)
		case string(field) == "data":
			data = value
		case bytes.HasPrefix(value, []byte("next ")):
			next, _ := strconv.ParseUint(string(value[len("next "):]), 10, 64)
			l.Next = max(l.Next, next)
		case len(line) == 1 && data != nil:
			l.book(id, data)
			data = nil
		}
	}
}

func (l *listener) book(id uint64, data []byte) {
	var entry shownEntry
	if err := json.Unmarshal(data, &entry); err != nil || entry.Seq != id || id < l.Next {
		l.Disorders = append(l.Disorders, fmt.Sprintf("event %d, when it had looked up to %d: %.200s (%v)", id, l.Next, data, err))
	}
	logged := entry.digest()
	l.Seen, l.Next = append(l.Seen, logged.sighting()), max(l.Next, id+1)
	if entry.Status == "ok" && bytes.Contains(entry.Tx, []byte("open_accounts")) {
		var opened struct{ First, Count, Broker uint64 }
		must(json.Unmarshal(entry.Tx, &opened))
		for i := range max(opened.Count, 1) {
			l.carried[opened.First+i] = opened.Broker == uint64(l.Broker)
		}
	}
	for _, leg := range legsOf(entry.Legs) {
		if l.carried[leg.From] {
			l.Balances[Book{uint32(leg.From), leg.Asset}] -= int64(leg.Amount)
		}
		if l.carried[leg.To] {
			l.Balances[Book{uint32(leg.To), leg.Asset}] += int64(leg.Amount)
		}
	}
}
