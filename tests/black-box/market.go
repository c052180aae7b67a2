package main

// An honest market in place of the usual cast: what `keelhaul workload` prints, from brokers with connections of their own.
// Beside the workload `market`, six uneven brokers deal in bonds with the rules in rules/.

import (
	"bufio"
	"encoding/base64"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	firstOwnBroker, ownBrokers    = 201, 6
	firstOwnAccount, perOwnBroker = 10_000_000, 200
	firstOwnBond, ownBonds        = 9001, 8
	// A broker sends what it has gathered this often.
	gatherMs = 20
)

func hasOwnBrokers() bool { return *workload == "market" }

// usesPools is for brokers who make a call of nearly each transaction, over HTTP/1.1, on a new connection if none is free.
func usesPools() bool { return *faultKinds == "pools" }

func workloadCommand(txs int) *exec.Cmd {
	return exec.Command(*program, "workload", *workload, fmt.Sprint("--seed=", *seed), fmt.Sprint("--accounts=", *accounts), fmt.Sprint("--txs=", txs))
}

// connectionsOf gives the client that only this key uses.
func (r *run) connectionsOf(key string) *http.Client {
	client, found := r.ownConnections.Load(key)
	if !found {
		transport := &http.Transport{MaxIdleConnsPerHost: 4}
		if !usesPools() {
			transport = r.http2.Transport.(*http.Transport).Clone()
			transport.TLSNextProto, transport.MaxConnsPerHost, transport.IdleConnTimeout = nil, 1, 0
			transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: 3 * time.Second, PingTimeout: patience}
		}
		client, _ = r.ownConnections.LoadOrStore(key, &http.Client{Timeout: patience, Transport: transport})
	}
	return client.(*http.Client)
}

func ownSetUp() (lines []string) {
	add := func(format string, values ...any) {
		lines = append(lines, fmt.Sprintf(`{"by":0,"op":`+format+"}", values...))
	}
	self, err := os.Executable()
	must(err)
	for i, name := range []string{"concentration.wasm", "value-at-risk.wasm"} {
		add(`"install_rule","rule":%d,"wasm":%q`, 900+i, base64.StdEncoding.EncodeToString([]byte(readFile(filepath.Join(filepath.Dir(self), name)))))
	}
	for i := range ownBonds {
		add(`"list_asset","asset":%d,"symbol":"OWN%d","kind":"bond","cash":1,"issuer":2,"price":1000000,"fee_bps":2,`+
			`"coupon_bps":450,"frequency":4,"maturity":"2040-03-15"`, firstOwnBond+i, i)
		add(`"set_rule","asset":%d,"rule":%d,"param":%d,"charge_max":100000`, firstOwnBond+i, 900+i%2, 40+20*i*i)
	}
	for i := range ownBrokers {
		first := firstOwnAccount + i*perOwnBroker
		add(`"open_accounts","first":%d,"count":%d,"broker":%d,"class":%d`, first, perOwnBroker, firstOwnBroker+i, i)
		add(`"issue","asset":1,"first":%d,"count":%d,"amount":20000000`, first, perOwnBroker)
		for bond := range ownBonds {
			add(`"issue","asset":%d,"first":%d,"count":%d,"amount":1000000`, firstOwnBond+bond, first, perOwnBroker)
		}
	}
	return lines
}

// setUpMarket funds the venue, and gets the keys that it lacks.
func (r *run) setUpMarket(calls *sync.WaitGroup) error {
	text, err := workloadCommand(0).Output()
	if err != nil {
		return fmt.Errorf("keelhaul workload: %w", err)
	}
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	if r.setUpLines = len(lines); hasOwnBrokers() {
		lines = append(lines, ownSetUp()...)
		for broker := uint32(len(r.Keys)); broker < firstOwnBroker+ownBrokers; broker++ {
			var added struct{ Key string }
			if !eventually(recoveryLimit, func() bool {
				return r.ask(0, 0, "/v1/keys", fmt.Appendf(nil, `{"broker":%d}`, broker), &added).Code == "ok"
			}) {
				return fmt.Errorf("broker %d gets no key", broker)
			}
			r.Keys[broker] = added.Key
		}
	}
	if r.record.HasCalendar {
		lines = append(lines, `{"by":0,"op":"set_feature_level","level":4}`)
	}
	first := uint64(1)
	for some := range slices.Chunk(lines, 500) {
		if err := r.settleSetUp(calls, Chunk{First: first, Count: len(some), Text: strings.Join(some, "\n")}); err != nil {
			return err
		}
		first += uint64(len(some))
	}
	return nil
}

// ownOrder draws one transaction, or now and then a basket of up to 600. Each broker is half the size of the one before.
func ownOrder(random *rand.Rand) (broker int, txs []string) {
	size, rank := 1, min(int(random.ExpFloat64()/math.Ln2), ownBrokers-1)
	if random.IntN(500) == 0 {
		size = 20 + random.IntN(581)
	}
	for range size {
		first, one := firstOwnAccount+rank*perOwnBroker, random.IntN(perOwnBroker)
		from, to := first+one, first+(one+1+random.IntN(perOwnBroker-1))%perOwnBroker
		bond, amount := firstOwnBond+random.IntN(ownBonds), 1+random.IntN(400_000)
		line := fmt.Sprintf(`{"by":%d,"op":`, firstOwnBroker+rank)
		if kind := random.IntN(4); kind < 2 {
			line += fmt.Sprintf(`"transfer","from":%d,"to":%d,"asset":%d,"amount":%d}`, from, to, []int{cash, bond}[kind], amount)
		} else {
			line += fmt.Sprintf(`"trade","buyer":%d,"seller":%d,"asset":%d,"quantity":%d,"price":%d}`, to, from, bond, amount, 990_000+random.IntN(20_000))
		}
		txs = append(txs, line)
	}
	return firstOwnBroker + rank, txs
}

// numberAfter gives a number in a line of JSON, or 0.
func numberAfter(line, name string) int {
	_, rest, _ := strings.Cut(line, name)
	number, _ := strconv.Atoi(rest[:max(strings.IndexAny(rest, ",}"), 0)])
	return number
}

// offerMarket is open loop, with Poisson arrivals: it hands each request to send when it is due, whatever the venue does.
func (r *run) offerMarket(lines *bufio.Scanner, rate float64, send func(broker uint32, txs []string)) {
	random, gathered := rand.New(rand.NewPCG(*seed, 0)), make([][]string, len(r.Keys))
	start, marketDue, ownDue, period := time.Now(), 0.0, 0.0, gatherMs
	if usesPools() {
		period = 1
	}
	for ms := 0; !r.stopping.Load(); ms++ {
		time.Sleep(time.Until(start.Add(time.Duration(ms) * time.Millisecond)))
		for ; marketDue < float64(ms); marketDue += random.ExpFloat64() * 1000 / rate {
			if !lines.Scan() {
				r.fail("the workload ended early")
				return
			}
			line := lines.Text()
			broker := numberAfter(line, `"by":`)
			gathered[broker] = append(gathered[broker], line)
		}
		for hasOwnBrokers() && ownDue < float64(ms) {
			broker, txs := ownOrder(random)
			gathered[broker] = append(gathered[broker], txs...)
			ownDue += random.ExpFloat64() * 1.6 * 20 * 1000 / rate // A twentieth of the rate, as an order has 1.6 transactions on average.
		}
		for broker := ms % period; broker < len(gathered); broker += period {
			if len(gathered[broker]) > 0 {
				send(uint32(broker), gathered[broker])
				gathered[broker] = nil
			}
		}
	}
}

// makeRoom is for all of a load's requests. Moving a long list would hold up every broker, and they would then send in one burst.
func (r *run) makeRoom(rate float64) {
	requests := int(min(rate*1.2, float64(len(r.Keys)*1000/gatherMs))) * *seconds
	r.lock.Lock()
	defer r.lock.Unlock()
	r.record.Chunks, r.record.Attempts = slices.Grow(r.record.Chunks, requests), slices.Grow(r.record.Attempts, requests)
	r.record.Queries = slices.Grow(r.record.Queries, requests/4)
}

func (r *run) startMarket(calls *sync.WaitGroup, rate float64) {
	r.makeRoom(rate)
	command := workloadCommand(math.MaxUint32)
	_, lines := converse(command)
	lines.Buffer(make([]byte, 1<<20), 1<<20)
	for range r.setUpLines {
		lines.Scan()
	}
	c, end := r.newCourier(calls), r.now()+time.Duration(*seconds)*time.Second
	if usesPools() { // They wait longer, and so keep opening connections to a gateway that has paused.
		c.lateAfter, c.hasSpares = 2*time.Second, true
	}
	calls.Go(func() {
		r.offerMarket(lines, rate, func(broker uint32, txs []string) { calls.Go(func() { c.trade(broker, txs, end) }) })
		command.Process.Kill()
		command.Wait()
	})
	calls.Go(func() { r.repeat(500*time.Millisecond, func() { r.readStatus(); r.noteStrain() }) })
}

// trade sends a request, in pieces if it is too large. Some are followed by a read, and some come again at any time before the end.
func (c *courier) trade(broker uint32, txs []string, end time.Duration) {
	request := c.newChunk(Chunk{Kind: "traffic", Broker: broker, ID: newID(0), Count: len(txs), Text: strings.Join(txs, "\n")})
	last := c.deliver(request)
	if last.Code == "too_large" && last.Fits > 0 {
		for piece := range slices.Chunk(txs, last.Fits) {
			c.trade(broker, piece, end)
		}
	}
	if last.Code != "ok" {
		return
	}
	for _, line := range txs {
		if account := uint32(numberAfter(line, `"from":`)); account%8 == 3 {
			c.send(Query{Accounts: []uint32{account}, MinSeq: last.lastSeq() * rand.Uint64N(2)}, broker)
			break
		}
	}
	if left := end - c.now(); rand.IntN(500) == 0 && left > 0 {
		eventually(rand.N(left), c.stopping.Load)
		c.deliver(request)
	}
}
