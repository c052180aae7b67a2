package main

// The traffic: the workload `market`, and beside it six uneven brokers who deal in bonds with the customer's own rules.

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"strconv"
	"time"
)

const (
	firstOwnBroker, ownBrokers = 201, 6
	firstOwnAccount, perBroker = 10_000_000, 200
	firstOwnBond, ownBonds     = 9001, 8
	// A broker sends what it has gathered this often.
	gatherMs = 20
)

func market(txs int) []string {
	return []string{"workload", "market", fmt.Sprint("--seed=", *seed), fmt.Sprint("--accounts=", *accounts), fmt.Sprint("--txs=", txs)}
}

// setUp funds the venue, and gives the number of lines of the market's own set-up.
func setUp() int {
	text := must(keelhaul(market(0)...).Output())
	lines := bytes.Count(text, []byte("\n"))
	add := func(format string, values ...any) { text = fmt.Appendf(text, `{"by":0,"op":`+format+"}\n", values...) }
	for i, name := range []string{"concentration", "value-at-risk"} {
		add(`"install_rule","rule":%d,"wasm":%q`, 900+i, base64.StdEncoding.EncodeToString(must(os.ReadFile(inDir(name+".wasm")))))
	}
	for i := range ownBonds {
		add(`"list_asset","asset":%d,"symbol":"OWN%d","kind":"bond","cash":1,"issuer":2,"price":1000000,"fee_bps":2,`+
			`"coupon_bps":450,"frequency":4,"maturity":"2040-03-15"`, firstOwnBond+i, i)
		add(`"set_rule","asset":%d,"rule":%d,"param":%d,"charge_max":100000`, firstOwnBond+i, 900+i%2, 40+20*i*i)
	}
	for i := range ownBrokers {
		first := firstOwnAccount + i*perBroker
		add(`"open_accounts","first":%d,"count":%d,"broker":%d,"class":%d`, first, perBroker, firstOwnBroker+i, i)
		add(`"issue","asset":1,"first":%d,"count":%d,"amount":20000000`, first, perBroker)
		for bond := range ownBonds {
			add(`"issue","asset":%d,"first":%d,"count":%d,"amount":1000000`, firstOwnBond+bond, first, perBroker)
		}
	}
	check(os.WriteFile(inDir("set-up.jsonl"), text, 0o644))
	check(keelhaul("submit", "--cluster", *clusterFile, inDir("set-up.jsonl")).Run())
	return lines
}

// ownOrder draws one transaction, or now and then a basket of up to 600. Each broker is half the size of the one before.
func ownOrder(random *rand.Rand) (broker int, txs [][]byte) {
	size, rank := 1, min(int(random.ExpFloat64()/math.Ln2), ownBrokers-1)
	if random.IntN(500) == 0 {
		size = 20 + random.IntN(581)
	}
	for range size {
		first, one := firstOwnAccount+rank*perBroker, random.IntN(perBroker)
		from, to := first+one, first+(one+1+random.IntN(perBroker-1))%perBroker
		bond, amount := firstOwnBond+random.IntN(ownBonds), 1+random.IntN(400_000)
		tx := fmt.Appendf(nil, `{"by":%d,"op":`, firstOwnBroker+rank)
		switch kind := random.IntN(4); kind {
		case 0, 1:
			tx = fmt.Appendf(tx, `"transfer","from":%d,"to":%d,"asset":%d,"amount":%d}`, from, to, []int{1, bond}[kind], amount)
		default:
			tx = fmt.Appendf(tx, `"trade","buyer":%d,"seller":%d,"asset":%d,"quantity":%d,"price":%d}`, to, from, bond, amount, 990_000+random.IntN(20_000))
		}
		txs = append(txs, tx)
	}
	return firstOwnBroker + rank, txs
}

// field gives a number in a line of JSON, or 0.
func field(tx []byte, name string) int {
	_, rest, _ := bytes.Cut(tx, []byte(name))
	number, _ := strconv.Atoi(string(rest[:max(bytes.IndexAny(rest, ",}"), 0)]))
	return number
}

// offer is open loop, with Poisson arrivals: it hands each request to send when it is due, whatever the venue does.
func offer(setUpLines int, begin func() time.Time, send func(broker int, txs [][]byte)) {
	workload := keelhaul(market(int(*rate*1.1) * (*seconds + 1))...)
	lines := bufio.NewScanner(must(workload.StdoutPipe()))
	lines.Buffer(make([]byte, 1<<20), 1<<20)
	check(workload.Start())
	defer workload.Process.Kill()
	for range setUpLines {
		lines.Scan()
	}
	random, gathered := rand.New(rand.NewPCG(*seed, 0)), make([][][]byte, firstOwnBroker+ownBrokers)
	start, marketDue, ownDue, period := begin(), 0.0, 0.0, gatherMs
	if *kind == "pools" {
		period = 1
	}
	for ms := range *seconds * 1000 {
		time.Sleep(time.Until(start.Add(time.Duration(ms) * time.Millisecond)))
		for ; marketDue < float64(ms); marketDue += random.ExpFloat64() * 1000 / *rate {
			if !lines.Scan() {
				log.Fatal("the workload ended early")
			}
			broker := field(lines.Bytes(), `"by":`)
			gathered[broker] = append(gathered[broker], bytes.Clone(lines.Bytes()))
		}
		for ownDue < float64(ms) {
			broker, txs := ownOrder(random)
			gathered[broker] = append(gathered[broker], txs...)
			ownDue += random.ExpFloat64() * 1.6 * 20 * 1000 / *rate // An order has 1.6 transactions on average.
		}
		for broker := ms % period; broker < len(gathered); broker += period {
			if len(gathered[broker]) > 0 {
				send(broker, gathered[broker])
				gathered[broker] = nil
			}
		}
	}
}
