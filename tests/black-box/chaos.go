package main

// Chaos: up to four faults overlap, of any weight, on five sequencers. Each lasts 0.6 to 2.5 s, and one in five lasts five times
// as long, which outlasts every call and lets the others prune what its victims lack. No node may end by itself, even with damaged files.

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"
)

// A blow is one fault of a round.
type blow struct {
	*operator
	kind string
	hold func()
	// No protocol survives a majority of forgetful disks, so each round draws a minority of each role that may be damaged.
	fragile map[string][]*process
}

// These leave no room for another fault beside them.
var solitaryBlows = []string{"lost-archives", "rolling-restart"}

var blows = map[string]func(blow){
	"kill":          func(b blow) { b.down(b.anyNode(), nil) },
	"kill-leader":   func(b blow) { b.down(b.role(anyOf("sequencer", "resolver", "poster", "ledger"))[:1], nil) },
	"kill-minority": func(b blow) { b.down(b.minority("sequencer"), nil) },
	"kill-majority": blow.killMajority,
	"lost-role":     func(b blow) { b.down(b.role(b.anyRole()), nil) },
	"lost-shard":    func(b blow) { b.down(b.shard(b.role("executor")[0].metric("shard")), nil) },
	"pause":         func(b blow) { b.pauseDuring(b.anyNode(), b.hold) },
	"slow":          func(b blow) { b.slowDuring(b.anyNode()[0], b.hold) },
	"isolate":       func(b blow) { b.cutOff(b.anyNode(), true, true) },
	"cut-one-way":   func(b blow) { outwards := anyOf(true, false); b.cutOff(b.anyNode(), outwards, !outwards) },
	"partition": func(b blow) {
		b.cutOff(slices.DeleteFunc(slices.Clone(b.all), func(*process) bool { return anyOf(true, false) }), true, true)
	},
	"rough-network":   func(b blow) { b.mistreatDuring(b.kind, nil, func(p *process, by int) { p.rough += by }, b.hold) },
	"empty-disk":      func(b blow) { b.down(b.someFragile(), (*process).emptyDisk) },
	"old-disk":        func(b blow) { b.down(b.someFragile(), (*process).oldDisk) },
	"torn-write":      func(b blow) { b.down(b.someFragile(), (*process).tearNewestFile) },
	"flipped-bit":     blow.flipBits,
	"bare-majority":   blow.bareMajority,
	"power-loss":      func(b blow) { b.down(b.all, (*process).endNewestFileInRubbish) },
	"lost-archives":   func(b blow) { b.down(b.role("archive"), (*process).emptyDisk) },
	"rewrite":         func(b blow) { b.rewrite(); b.hold() },
	"rolling-restart": func(b blow) { b.inTurn(b.kind, b.all, func(*process) {}) },
}

func anyOf[T any](choices ...T) T { return choices[rand.IntN(len(choices))] }

func (b blow) anyRole() string {
	if b.record.HasCalendar && rand.IntN(len(everyRole)+1) == 0 {
		return "clerk"
	}
	return anyOf(everyRole...)
}

// anyNode is its role's leader at least half the time.
func (b blow) anyNode() []*process {
	nodes := b.role(b.anyRole())
	return []*process{anyOf(nodes[0], anyOf(nodes...))}
}

func (b blow) someFragile() []*process {
	nodes := b.fragile[anyOf(diskRoles...)]
	return nodes[:1+rand.IntN(len(nodes))]
}

func (b blow) cutOff(side []*process, outwards, inwards bool) {
	b.sever(b.kind, side, b.allBut(side), outwards, inwards, b.hold)
}

// down kills those of the nodes that no other fault is using.
func (b blow) down(nodes []*process, damage func(*process)) {
	b.with(nodes, func(victims []*process) { b.keepDown(b.kind, victims, damage, b.hold) })
}

func (b blow) killMajority() {
	nodes := b.role("sequencer")
	majority := nodes[rand.IntN(2):][:len(nodes)/2+1]
	b.with(majority, func(victims []*process) {
		if len(victims) < len(majority) {
			b.kind = "kill"
		}
		b.keepDown(b.kind, victims, nil, b.hold)
	})
}

// flipBits leaves its victims running half the time.
func (b blow) flipBits() {
	if anyOf(true, false) {
		b.down(b.someFragile(), (*process).flipFourBits)
		return
	}
	b.with(b.someFragile(), func(victims []*process) {
		for _, p := range victims {
			p.flipFourBits()
		}
		b.note(b.kind, b.now(), victims)
	})
	b.hold()
}

// bareMajority lets transactions reach only a bare majority. One of it then forgets them, while the rest of it is paused.
func (b blow) bareMajority() {
	forgetful := b.fragile["sequencer"][:1]
	others := slices.DeleteFunc(b.role("sequencer"), func(p *process) bool { return p == forgetful[0] })
	knowing, ignorant := others[:len(others)/2], others[len(others)/2:]
	var rest sync.WaitGroup
	defer rest.Wait()
	b.sever(b.kind, ignorant, b.allBut(ignorant), true, true, func() {
		b.hold()
		rest.Go(func() {
			b.pauseDuring(knowing, func() {
				b.without("amnesia", forgetful, anyOf(forgetful[0].emptyDisk, forgetful[0].oldDisk))
				b.hold()
			})
		})
		sleepBetween(80, 100)
	})
}

// A blowDeck holds every kind, and is shuffled again only when it is empty. Half the kinds come alone, and after a shuffle the other half.
type blowDeck struct {
	*operator
	kinds, left []string
	shuffles    int
}

func (o *operator) newBlowDeck() (*blowDeck, error) {
	kinds := slices.Sorted(maps.Keys(blows))
	if *faultKinds != "" {
		chosen := strings.Split(*faultKinds, ",")
		if slices.ContainsFunc(chosen, func(kind string) bool { return blows[kind] == nil }) {
			return nil, fmt.Errorf("--faults takes some of %s", strings.Join(kinds, ","))
		}
		kinds = chosen
	}
	return &blowDeck{operator: o, kinds: kinds, shuffles: int(*seed % 2)}, nil
}

func (d *blowDeck) nextKinds() []string {
	if len(d.left) == 0 {
		d.left, d.shuffles = slices.Clone(d.kinds), d.shuffles+1
		d.dice.Shuffle(len(d.left), func(i, j int) { d.left[i], d.left[j] = d.left[j], d.left[i] })
	}
	kinds := []string{d.left[0]}
	if d.left = d.left[1:]; slices.Contains(solitaryBlows, kinds[0]) || (slices.Index(d.kinds, kinds[0])+d.shuffles)%2 == 0 {
		return kinds
	}
	for range 1 + d.dice.IntN(3) {
		if kind := d.kinds[d.dice.IntN(len(d.kinds))]; !slices.Contains(solitaryBlows, kind) {
			kinds = append(kinds, kind)
		}
	}
	return kinds
}

// playRound begins each further fault while the first is in force, or while its victims recover.
func (d *blowDeck) playRound() {
	fragile := map[string][]*process{}
	for _, role := range diskRoles {
		fragile[role] = d.minority(role)
	}
	var plays []func()
	for i, kind := range d.nextKinds() {
		delay, length := time.Duration(min(i, 1)*d.dice.IntN(2500))*time.Millisecond, time.Duration(600+d.dice.IntN(1900))*time.Millisecond
		if d.dice.IntN(5) == 0 {
			length *= 5
		}
		plays = append(plays, func() { time.Sleep(delay); blows[kind](blow{d.operator, kind, sleeping(length), fragile}) })
	}
	var group sync.WaitGroup
	for _, play := range plays {
		group.Go(play)
	}
	group.Wait()
}

func (d *blowDeck) playRounds(rounds int) {
	healed := d.awaitHealth()
	for i := 0; i < rounds && healed; i++ {
		if i%len(blows) == 0 {
			d.round(card{d.copyDisks, true})
		}
		time.Sleep(500 * time.Millisecond)
		healed = d.round(card{d.playRound, true})
		before := d.acknowledged.Load()
		healed = healed && d.observe("1 service comes back after each round", eventually(recoveryLimit, func() bool { return d.acknowledged.Load() > before }), "round %d", i)
	}
}

func (o *operator) copyDisks() {
	for _, p := range o.all {
		if slices.Contains(diskRoles, p.Role) {
			p.copyDisk()
		}
	}
}

func chaos() (bool, error) {
	r, err := launch()
	if err != nil {
		return false, err
	}
	deck, err := (&operator{saboteur: newSaboteur(r)}).newBlowDeck()
	if err != nil {
		return false, err
	}
	faults := func() { deck.playRounds(*rounds) }
	if *leases {
		return deck.underLoad(func() { deck.expectingLeases(faults) })
	}
	return deck.underLoad(faults)
}

// recoveries puts disasters between rounds of chaos. The gateways stop a moment before each, so the backup is complete, and nothing may be lost.
func recoveries() (bool, error) {
	o, err := newOperator(firstMachines+"127.0.2.[4-5] sequencer\n", func(*process) {})
	if err != nil {
		return false, err
	}
	deck, err := o.newBlowDeck()
	if err != nil {
		return false, err
	}
	for range *rounds {
		var struck time.Duration
		o.load(*rate, func() { deck.playRounds(2); struck = o.strikeOnceBackedUp() })
		o.finishFeeds(0)
		acknowledged := o.acknowledged.Load()
		if err := o.recover(struck, interruptedToTheEnd); err != nil {
			return false, err
		}
		kept := o.record.Recoveries[len(o.record.Recoveries)-1].Kept
		o.observe("recovery: with a complete backup nothing is lost", kept >= acknowledged, "%d of %d", kept, acknowledged)
	}
	return o.underLoad(func() { deck.playRounds(2) })
}

func (o *operator) strikeOnceBackedUp() time.Duration {
	lost := o.role("sequencer")
	if o.dice.IntN(2) == 0 {
		lost = lost[rand.IntN(2):][:len(lost)/2+1]
	}
	resolvers, archives := o.role("resolver"), o.role("archive")
	if o.dice.IntN(3) > 0 {
		lost = slices.Concat(lost, archives)
	}
	highest := func(nodes []*process, metric string) (value uint64) {
		for _, p := range nodes {
			value = max(value, p.metric(metric))
		}
		return value
	}
	struck := o.now()
	kill(o.role("gateway")...)
	o.abandoned.Store(true)
	executed := max(highest(resolvers, "executed_seq"), o.acknowledged.Load())
	o.observe("store: the backup reaches all that was executed", eventually(recoveryLimit, func() bool { return highest(archives, "backup_seq") >= executed }), "%d", executed)
	o.destroy("disaster", lost)
	return struck
}
