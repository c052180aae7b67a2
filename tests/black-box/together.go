package main

// All that a venue runs, at once, through the faults of chaos.go: hosts under `machine`, mirrors, level 4 with its clerks, references,
// feeds over gRPC, a rule that turns slow, and resolvers that keep splitting their book.

import (
	"bufio"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/segmentio/encoding/json"
)

const (
	sleeper, slowQuantity = 900, 7777 // the id of both the rule and its fund; the quantity that it takes long over
	slowCost              = 9_000_000
	slowCalls             = 600
)

func sleeperSetUp(w World) []tx {
	const getQuantity, equal = "\x20\x04", "\x51"
	rule := edited(func(m *module) {
		m.check = getQuantity + i64(slowQuantity) + equal + when + spend(slowCost) + drop + end + i64(0)
	})
	txs := []tx{
		{Op: "install_rule", Rule: sleeper, Wasm: base64.StdEncoding.EncodeToString([]byte(rule.encode()))},
		listing(sleeper),
		{Op: "set_rule", Asset: sleeper, Rule: sleeper},
	}
	for broker := uint32(1); broker <= brokers; broker++ {
		txs = append(txs, tx{Op: "issue", Asset: sleeper, First: w.hotAccount(broker) + 1, Count: 1, Amount: 1e13})
	}
	return txs
}

func textOf(txs []tx) string {
	var lines []string
	for _, t := range txs {
		lines = append(lines, string(t.AppendJSON(nil, true)))
	}
	return strings.Join(lines, "\n")
}

// turnSlow earns a broker the trust of quick calls, and then abuses it. The payments come first, so an abort must undo what others read.
func (c *courier) turnSlow(broker uint32) {
	d, holder := c.dealer(), c.record.hotAccount(broker)+1
	for _, quantity := range []uint64{1, 1, 1, 1, slowQuantity} {
		var txs []tx
		for range 4 {
			txs = append(txs, tx{Op: "transfer", By: broker, From: d.client(broker), To: d.client(d.otherBroker(broker)), Asset: cash, Amount: d.amount()})
		}
		for range slowCalls {
			txs = append(txs, tx{Op: "transfer", By: broker, From: holder, To: holder + 1, Asset: sleeper, Amount: quantity})
		}
		c.deliver(c.newChunk(Chunk{Kind: "traffic", Broker: broker, ID: newID(0), Count: len(txs), Text: textOf(txs)}))
	}
}

// followByCommand hears a feed through `keelhaul feed`, and so over gRPC. It is often killed, and begun again where it was.
func (r *run) followByCommand(broker uint32, over func() bool) (entries int) {
	l := listener{Feed{Broker: broker, Next: 1, Balances: map[Book]int64{}}, r, map[uint64]bool{}}
	for ; !over(); time.Sleep(time.Duration(rand.IntN(4000)) * time.Millisecond) {
		command := exec.Command(r.program, "feed", "--cluster", r.path, "--as", fmt.Sprint(broker), "--from", fmt.Sprint(l.Next))
		command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		output, err := command.StdoutPipe()
		must(err)
		must(command.Start())
		time.AfterFunc(time.Second+rand.N(15*time.Second), func() { command.Process.Kill() })
		l.Connections++
		for lines := bufio.NewReader(output); ; {
			line, err := lines.ReadBytes('\n')
			if err != nil {
				break
			}
			var entry shownEntry
			json.Unmarshal(line, &entry)
			l.book(entry.Seq, line[:len(line)-1])
		}
		command.Wait()
	}
	keep(r, &r.record.Feeds, l.Feed)
	return len(l.Seen)
}

// watchResolvers counts the aborts, and how often a resolver that had leased values went on to execute without any.
func (o *operator) watchResolvers(over func() bool) {
	var aborted, returns atomic.Uint64
	var watchers sync.WaitGroup
	for _, p := range o.role("resolver") {
		watchers.Go(func() {
			var executed, leased, struck lifetimeCount
			var own uint64
			for wasSplit := false; !over(); time.Sleep(100 * time.Millisecond) {
				executedBefore, leasedBefore := executed, leased
				executed.see(p.metric("transactions_total"))
				leased.see(p.metric("leased_total"))
				struck.see(p.metric("requests_struck_total"))
				if leased.total > leasedBefore.total {
					wasSplit = true
				} else if wasSplit && executed.total > executedBefore.total {
					if wasSplit = false; executed.lives == executedBefore.lives {
						own++
					}
				}
			}
			o.say("%s executed %d transactions, leased %d, made its book whole %d times, and aborted %d requests", p.Name, executed.total, leased.total, own, struck.total)
			returns.Add(own)
			aborted.Add(struck.total)
		})
	}
	watchers.Wait()
	o.observe("together: slow requests are aborted", aborted.Load() > 0, "none was")
	o.observe("together: the resolvers split their book and make it whole again, several times", returns.Load() >= 4, "%d times", returns.Load())
}

// expectBodiesAtMirrors has an audit take from each mirror what the ledger has only anchored.
func (o *operator) expectBodiesAtMirrors() {
	var status Status
	eventually(serviceLimit, func() bool { status = o.readStatus(); return status.Code == "ok" })
	for _, p := range o.role("mirror") {
		hasAll := eventually(recoveryLimit, func() bool { return p.metric("mirrored_batch") >= status.Batch.Number })
		o.observe("mirrors: each has every body, though it was killed or lost its disk", hasAll, "%s lacks batch %d", p.Name, status.Batch.Number)
	}
}

func together() (bool, error) {
	hosts := strings.ReplaceAll(firstMachines, " poster", "") + "127.0.1.[3-4] poster\n127.0.2.[4-5] sequencer\n127.0.9.[1-3] mirror\n"
	o, err := newOperator(hosts, func(p *process) {
		// The other splits its book only when its thread is full, which it never is on starved cores. This one does at any backlog.
		if underMachine(p); p.Name == "resolver-0" {
			p.config = strings.Replace(p.config, "sharded_bytes_min = 1", "sharded_bytes_min = 0", 1)
			p.writeConfig(p.config)
		}
	})
	if err != nil {
		return false, err
	}
	deck, err := o.newBlowDeck()
	if err != nil {
		return false, err
	}
	var calls sync.WaitGroup
	setUp := sleeperSetUp(o.record.World)
	if err := o.settleSetUp(&calls, Chunk{First: uint64(2 + len(o.record.setUp())), Count: len(setUp), Text: textOf(setUp)}); err != nil {
		return false, err
	}
	o.record.HasNotes = true
	return o.underLoad(func() {
		var over atomic.Bool
		calls.Go(func() { o.watchResolvers(over.Load) })
		for _, broker := range []uint32{0, 2, 7} {
			calls.Go(func() {
				o.observe("feed: `keelhaul feed` gives entries", o.followByCommand(broker, over.Load) > 0, "none to broker %d", broker)
			})
		}
		calls.Go(func() { // the busiest broker reads its whole past again and again
			for !eventually(10*time.Second, over.Load) {
				ends := o.now() + 20*time.Second
				o.followByCommand(1, func() bool { return o.now() > ends })
			}
		})
		calls.Go(func() {
			for turn, c := uint32(0), o.newCourier(&calls); !eventually(4*time.Second, over.Load); turn++ {
				calls.Go(func() { c.turnSlow(brokers - turn%brokers) })
			}
		})
		for i := 0; i < *rounds && len(o.record.Failures) == 0; i++ {
			o.round(card{func() {
				o.leaveToMachine([]*process{anyOf(o.all...), o.role(anyOf("resolver", "gateway", "sequencer", "clerk"))[0]})
				o.expectEndWithMachine(anyOf(o.all...))
				o.crash("kill", o.role("mirror")[:1], anyOf(nil, (*process).emptyDisk))
			}, true})
			deck.playRounds(3)
		}
		over.Store(true)
		calls.Wait()
		o.expectBodiesAtMirrors()
	})
}
