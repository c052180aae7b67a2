package main

// Troubles that last, under load: a slow node, nodes that stay away, and a full disk. Each lasts until the cluster has shown that it copes.

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	slowStop, slowRun = 45 * time.Millisecond, 5 * time.Millisecond // too short to count as silence
	absenceMin        = 30 * time.Second
	linkDelay         = 50 * time.Millisecond
	roomyDisk         = "size=4g"
)

var (
	everyRole = []string{"gateway", "sequencer", "resolver", "executor", "archive", "poster", "ledger", "referee"}
	diskRoles = []string{"sequencer", "archive", "ledger"}
)

func (p *process) disk() string { return filepath.Dir(p.DataDir) }

func endurance() (bool, error) {
	mount := func(p *process) {
		if *smallDisks {
			must(syscall.Mount("none", p.disk(), "tmpfs", 0, roomyDisk))
		}
	}
	return operate(firstMachines, mount, func(o *operator) []func() {
		rounds := []func(){o.stayAway, o.loseShard, o.loseSettlement}
		for _, role := range everyRole {
			rounds = append(rounds, func() { o.slow(o.role(role)[0]) })
		}
		for _, role := range []string{"sequencer", "resolver"} {
			rounds = append(rounds, func() { o.slow(o.role(role)[1]) })
		}
		for _, role := range []string{"sequencer", "resolver", "gateway"} {
			rounds = append(rounds, func() { o.slowLinks(o.role(role)[0]) })
		}
		for _, role := range diskRoles {
			if *smallDisks {
				rounds = append(rounds, func() { o.fillDisks(o.role(role)[:1]) }, func() { o.fillDisks(o.role(role)) })
			}
		}
		return append(rounds, o.flood)
	})
}

func (o *operator) slow(p *process) {
	o.slowDuring(p, func() {
		o.expectService("service and settlement go on while one node is slow", p.Name)
		if p.Role == "sequencer" || p.Role == "resolver" {
			o.expectRelieved("a leader or a resolver that is stopped for 45 ms in 50 is relieved", p)
		}
	})
}

// slowDuring lets a node run for a tenth of the time.
func (o *operator) slowDuring(p *process, meanwhile func()) {
	o.with([]*process{p}, func(victims []*process) {
		var over atomic.Bool
		var brake sync.WaitGroup
		began := o.now()
		brake.Go(func() {
			for ; !over.Load(); time.Sleep(slowRun) {
				p.signal(syscall.SIGSTOP)
				time.Sleep(slowStop)
				p.signal(syscall.SIGCONT)
			}
		})
		meanwhile()
		over.Store(true)
		brake.Wait()
		o.note("slow", began, victims)
	})
}

// expectRelieved waits until another node leads, or a gateway tells its clients that it is much further from the log than the other. No resolver leads the other, so
// there it waits until the other is seen to execute transactions itself, and not to copy them from the slow one.
func (o *operator) expectRelieved(claim string, p *process) {
	executedByOthers := func() (total uint64) {
		for _, n := range o.all {
			if n.Role == "resolver" && n.Name != p.Name {
				total += n.metric("transactions_total")
			}
		}
		return total
	}
	before := executedByOthers()
	o.observe(claim, eventually(serviceLimit, func() bool {
		if gateway := slices.Index(o.Gateways, p.URL); gateway >= 0 {
			other := o.distance(1 - gateway)
			return other > 0 && o.distance(gateway) > other+linkDelay/2
		}
		if p.Role == "resolver" {
			return executedByOthers() > before
		}
		leaders := o.leaders(p.Role)
		return len(leaders) > 0 && !slices.Contains(leaders, p.Name)
	}), "%s keeps its place", p.Name)
}

// distance is the round trip to the sequencers' leader that a gateway gives in its answer to a ping, or 0.
func (o *operator) distance(gateway int) time.Duration {
	session := o.open(gateway, 0, "Session", patience, number(2, 1))
	defer session.end("ok", "")
	return time.Duration(session.receive().number(4)) * time.Microsecond
}

func (o *operator) slowLinks(p *process) {
	o.mistreatOne("slow-links", p, fmt.Sprint("delay_ms = ", linkDelay.Milliseconds()), func() {
		o.expectRelieved("a leader, a resolver or a gateway whose links are slow is relieved", p)
		o.expectService("service and settlement go on while one node is slow", p.Name)
	})
}

// mistreatOne gives one node a [faults] table for a while.
func (o *operator) mistreatOne(kind string, p *process, table string, meanwhile func()) {
	began := o.now()
	p.writeConfig(p.config + "\n[faults]\n" + table + "\n")
	meanwhile()
	p.writeConfig(p.config)
	o.note(kind, began, []*process{p})
	time.Sleep(time.Second) // until it has read its file
}

// stayAway keeps the first node of every role dead until its peers have pruned what it lacks. Then the cluster must live on those nodes.
func (o *operator) stayAway() {
	const claim = "service goes on while a node of each role stays away, and each catches up from pruned peers"
	var away []*process
	for _, role := range everyRole {
		away = append(away, o.role(role)[0])
	}
	peers := func(role string) []*process {
		return slices.DeleteFunc(o.role(role), func(p *process) bool { return slices.Contains(away, p) })
	}
	expectPast := func(role, metric string, value uint64) {
		for _, p := range peers(role) {
			o.observe(claim, eventually(settlementLimit, func() bool { return p.metric(metric) > value }), "%s of %s stays below %d", metric, p.Name, value)
		}
	}
	o.without("stay-away", away, func() {
		o.expectService(claim, "at first")
		index, seq := peers("sequencer")[0].metric("log_last_index"), o.acknowledged.Load()
		time.Sleep(absenceMin)
		expectPast("sequencer", "log_pruned_index", index)
		if *pruning {
			expectPast("archive", "pruned_seq", seq)
		}
		o.expectService(claim, "at last")
	})
	o.awaitHealth()
	o.leanOn(claim, away...)
}

func (o *operator) shard(number uint64) []*process {
	return slices.DeleteFunc(o.role("executor"), func(p *process) bool { return p.metric("shard") != number })
}

func (o *operator) loseShard() {
	o.without("lost-shard", o.shard(0), func() { o.expectService("a shard that lost every executor is taken over", "without shard 0") })
}

func (o *operator) loseSettlement() {
	nodes := slices.Concat(o.role("executor"), o.role("poster"), o.role("ledger"), o.role("referee"), o.role("archive")[1:])
	o.without("lost-settlement", nodes, func() {
		target := o.acknowledged.Load() + 3*uint64(*rate)
		served := eventually(serviceLimit, func() bool {
			return o.acknowledged.Load() >= target && o.send(Query{Accounts: []uint32{marketMaker}}, 0)
		})
		o.observe("transactions and reads go on with one archive, and no executor, poster, ledger or referee", served, "%d of %d", o.acknowledged.Load(), target)
	})
}

// fillDisks leaves no room on some disks of one role. Once the nodes have said so, it makes room, and starts them anew on what they wrote.
func (o *operator) fillDisks(nodes []*process) {
	const claim = "a node whose disk is full says so, and goes on running"
	resize := func(p *process, size string) error { return syscall.Mount("", p.disk(), "", syscall.MS_REMOUNT, size) }
	began, warnings := o.now(), map[*process]int{}
	countWarnings := func(p *process) int { return strings.Count(readFile(p.log), "the disk is ") }
	for _, p := range nodes {
		warnings[p] = countWarnings(p)
		eventually(serviceLimit, func() bool { // a disk cannot shrink below what was written meanwhile
			var disk syscall.Statfs_t
			must(syscall.Statfs(p.disk(), &disk))
			return resize(p, fmt.Sprint("nr_blocks=", disk.Blocks-disk.Bfree+1)) == nil
		})
	}
	for _, p := range nodes {
		o.observe(claim, eventually(recoveryLimit, func() bool { return countWarnings(p) > warnings[p] }), "%s says nothing", p.Name)
	}
	time.Sleep(3 * time.Second)
	if len(nodes) == 1 {
		o.expectService("service and settlement go on while one disk is full", nodes[0].Name)
	}
	for _, p := range nodes {
		o.observe(claim, p.alive(), "%s has stopped", p.Name)
		must(resize(p, roomyDisk))
	}
	o.note("full-disk", began, nodes)
	kill(nodes...)
	start(nodes...)
}
