package main

// The brokers. They submit as "A client in any language" in docs/brokers/api.md does, except that they give a request up once
// every gateway has refused it, so that the log can show whether a refusal was true.

import (
	"bytes"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"keelhaul/independent-check/model"
)

// hedgeAfter is when a request counts as late. Pools wait longer, and so keep opening connections to a gateway that has paused.
func hedgeAfter() time.Duration {
	if *kind == "pools" {
		return 2 * time.Second
	}
	return 250 * time.Millisecond
}

type brokers struct {
	callers  map[int]*caller
	start    time.Time
	end      time.Time          // Of the present load.
	kept     map[int][]*request // Each broker's requests of the last moments before a disaster.
	busy     sync.WaitGroup
	highest  atomic.Uint64
	shunned  []atomic.Int64 // For each gateway, until when new requests avoid it.
	mutex    sync.Mutex
	copies   [][]Copy // In pieces, since moving one long slice would stall the load.
	reads    []Read
	messages [otherError + 1]string // The latest of each kind.
}

type request struct {
	Copy
	broker int
	txs    [][]byte
	body   []byte
}

func load() {
	setUpLines := setUp()
	b := &brokers{callers: map[int]*caller{}, kept: map[int][]*request{}, shunned: make([]atomic.Int64, len(cluster.Gateways)), copies: [][]Copy{nil}}
	for broker := range firstOwnBroker + ownBrokers {
		key := cluster.Keys[broker]
		if key == "" {
			key = insist[struct{ Key string }](b.callers[0], cluster.Gateways, 0, "/v1/keys", fmt.Appendf(nil, `{"broker":%d}`, broker)).Key
		}
		b.callers[broker] = newCaller(key)
	}
	b.trade(setUpLines)
	var recovery *Recovery
	if *kind == "disaster" {
		recovery = b.reconcile()
		b.trade(setUpLines)
	}
	b.mutex.Lock()
	save("told", Told{slices.Concat(b.copies...), b.reads, recovery})
	fmt.Println("LOAD HAS ENDED")
}

// trade offers the whole load once, and waits for its answers.
func (b *brokers) trade(setUpLines int) {
	offer(setUpLines, func() time.Time {
		now := time.Now()
		if b.end = now.Add(time.Duration(*seconds) * time.Second); b.start.IsZero() {
			b.start = now
			go b.report()
		}
		fmt.Println("LOAD BEGINS", now.Unix())
		return now
	}, func(broker int, txs [][]byte) { b.busy.Go(func() { b.submit(broker, txs) }) })
	b.busy.Wait()
}

// report prints how each second's copies ended.
func (b *brokers) report() {
	for range time.Tick(time.Second) {
		b.mutex.Lock()
		copies, messages := b.copies[len(b.copies)-1], b.messages
		b.copies = append(b.copies, nil)
		b.mutex.Unlock()
		var txs [otherError + 1]uint64
		var slowest time.Duration
		for _, c := range copies {
			if txs[c.Code] += c.Count; c.Code == acknowledged && !c.Replayed {
				slowest = max(slowest, c.Ended-c.Sent)
			}
		}
		line := fmt.Sprintf("%.0f s: slowest %d ms", time.Since(b.start).Seconds(), slowest.Milliseconds())
		for code, count := range txs {
			if count > 0 {
				line += fmt.Sprintf(", %s %d%s", codeNames[code], count, messages[code])
			}
		}
		fmt.Println(line)
	}
}

func (b *brokers) newRequest(broker int, txs [][]byte) *request {
	r := &request{broker: broker, txs: txs}
	r.ID, r.Floor = ID{uint64(time.Now().UnixMilli())<<16 | 0x7000 | rand.Uint64N(0x1000), 1<<63 | rand.Uint64N(1<<62)}, b.highest.Load()
	r.body = fmt.Appendf(nil, `{"id":"%s","txs":[%s]}`, r.ID, bytes.Join(txs, []byte(",")))
	for _, tx := range txs {
		r.addTx(model.Fingerprint(tx))
	}
	return r
}

func (b *brokers) submit(broker int, txs [][]byte) {
	r := b.newRequest(broker, txs)
	last, fits := b.deliver(r)
	if last.Code == tooLarge && fits > 0 {
		for piece := range slices.Chunk(txs, fits) {
			b.submit(broker, piece)
		}
	} else if *kind == "disaster" && time.Until(b.end) < keepRequestsFor {
		b.mutex.Lock()
		b.kept[broker] = append(b.kept[broker], r)
		b.mutex.Unlock()
	}
	if last.Code != acknowledged {
		return
	}
	for _, tx := range txs {
		if account := uint64(field(tx, `"from":`)); isWatched(account) {
			b.read(broker, account, last.First+last.Count-1)
			break
		}
	}
	// Some requests are sent again at any later time, as after a broker's crash.
	if left := time.Until(b.end); rand.IntN(500) == 0 && left > 0 {
		time.Sleep(rand.N(left))
		b.deliver(r)
	}
}

// choose takes the next gateway that has not just failed, if there is one.
func (b *brokers) choose(turn int) int {
	for i := range b.shunned {
		if gateway := (turn + i) % len(b.shunned); b.shunned[gateway].Load() < time.Now().UnixNano() {
			return gateway
		}
	}
	return turn % len(b.shunned)
}

// deliver sends copies until one settles the request, and gives that one.
func (b *brokers) deliver(r *request) (last Copy, fits int) {
	type answer struct {
		Copy
		fits int
	}
	gateways, first := len(cluster.Gateways), b.choose(rand.IntN(len(cluster.Gateways)))
	if *kind == "pools" {
		first = 0 // The others are spares.
	}
	answers, inDoubt, open := make(chan answer, gateways), false, 0
	for sent, start := 0, time.Now(); time.Since(start) < 5*time.Minute; {
		var hedge <-chan time.Time
		gateway := (first + sent) % gateways
		if sent < gateways || inDoubt && open == 0 {
			if sent >= gateways {
				time.Sleep(time.Second + rand.N(time.Second))
			}
			b.busy.Go(func() {
				ended, fits := b.send(r, gateway)
				answers <- answer{ended, fits}
			})
			sent, open, hedge = sent+1, open+1, time.After(hedgeAfter())
		} else if open == 0 {
			break
		}
		select {
		case <-hedge:
			b.shunned[gateway].Store(time.Now().Add(time.Second).UnixNano())
		case got := <-answers:
			open, last, inDoubt = open-1, got.Copy, inDoubt || got.Code.leavesDoubt()
			if got.Code == acknowledged || got.Code == expired || got.Code == recovered || got.Code == tooLarge && !inDoubt && open == 0 {
				return last, got.fits
			}
		}
	}
	return last, 0
}

// send makes one call, and records how it ended.
func (b *brokers) send(r *request, gateway int) (Copy, int) {
	var reply struct {
		Results  []result
		Replayed bool
		Error    struct {
			Code, Message string
			Fits          int
		}
	}
	c := r.Copy
	c.Sent = time.Since(b.start)
	status, err := b.callers[r.broker].call(cluster.Gateways[gateway]+"/v1/transactions", r.body, &reply)
	c.Ended, c.Replayed = time.Since(b.start), reply.Replayed
	if failure := (*net.OpError)(nil); errors.As(err, &failure) && failure.Op == "dial" {
		c.Code = unreachable
	} else if err != nil {
		c.Code = noAnswer
	} else if known := slices.Index(codeNames, reply.Error.Code); known > 0 {
		c.Code = Code(known)
	} else if status != 200 {
		c.Code = otherError
		log.Println(r.ID, status, reply.Error)
	}
	for _, result := range reply.Results {
		c.addResult(result)
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if c.Code == acknowledged {
		b.highest.Store(max(b.highest.Load(), c.First+c.Count-1))
	} else if reply.Error.Message != "" {
		b.messages[c.Code] = fmt.Sprintf(" (gateway %d: %.90s)", gateway, reply.Error.Message)
	} else if err != nil {
		b.messages[c.Code] = fmt.Sprintf(" (after %d ms: %.160v)", (c.Ended - c.Sent).Milliseconds(), err)
	}
	b.copies[len(b.copies)-1] = append(b.copies[len(b.copies)-1], c)
	return c, reply.Error.Fits
}

// read asks any gateway for the broker's own write, or else for all that anybody has been told.
func (b *brokers) read(broker int, account, floor uint64) {
	var reply struct {
		Seq      uint64 `json:"seq,string"`
		Accounts []struct{ Balances map[uint64]string }
	}
	body := fmt.Appendf(nil, `{"accounts":[%d],"min_seq":%d}`, account, floor)
	if rand.IntN(2) == 0 {
		body, floor = fmt.Appendf(nil, `{"accounts":[%d]}`, account), b.highest.Load()
	}
	// Gateways that have just failed are asked too, since they are the likeliest to be stale.
	if status, err := b.callers[broker].call(cluster.Gateways[rand.IntN(len(cluster.Gateways))]+"/v1/query", body, &reply); err != nil || status != 200 {
		return
	}
	read := Read{Balances{account, reply.Seq, 0}, floor}
	for asset, text := range reply.Accounts[0].Balances {

		read.Digest += weigh(asset, must(strconv.ParseUint(text, 10, 64)))
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.reads = append(b.reads, read)
}
