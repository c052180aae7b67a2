package main

// An operator who follows docs/operators/changes.md to the letter: the instant that a node's /health says 200, the next is touched.
// Other nodes are killed, paused and cut off meanwhile, and the record shows whether anything was lost.

import (
	"sync"
	"sync/atomic"
	"time"
)

func impatient() (bool, error) {
	return operate(firstMachines, func(*process) {}, func(o *operator) (plays []func()) {
		for i := range *rounds {
			role := diskRoles[i%len(diskRoles)]
			switch i / len(diskRoles) % 3 {
			case 0:
				plays = append(plays, func() { o.inTurn("emptied-in-turn", o.role(role), (*process).emptyDisk) })
			case 1:
				plays = append(plays, func() { o.inTurn("restarted-in-turn", o.role(role), func(*process) {}) })
			default:
				plays = append(plays, func() { o.inTurn("emptied-in-turn", o.all, (*process).emptyDisk) })
			}
		}
		return plays
	})
}

// upgrade kills every node under load, at level 3 and with the clerks at work, and starts them all on a later build.
func upgrade() (bool, error) {
	o, err := newOperator(firstMachines, func(*process) {})
	if err != nil {
		return false, err
	}
	deck, err := o.newBlowDeck()
	if err != nil {
		return false, err
	}
	o.levelKnown.Store(3)
	return o.underLoad(func() {
		o.awaitHealth()
		o.observe("upgrade: the earlier build reaches level 3", eventually(recoveryLimit, func() bool { return o.catalog.Load().level == 3 }), "")
		o.expectService("upgrade: service and settlement go on", *program)
		o.round(card{func() { o.crash("upgraded", o.all, func(p *process) { p.Command[0] = *successor }) }, true})
		o.expectService("upgrade: service and settlement go on", *successor)
		o.round(card{o.activate, true})
		o.levelKnown.Store(4)
		deck.playRounds(*rounds)
	})
}

// activate raises the feature level in the midst of a surge, so that the resolvers meet it while they execute in parallel.
func (o *operator) activate() {
	const claim = "upgrade: a new feature level comes into force, and the old program's audit says that it cannot check"
	o.amidSurges(func() {
		o.featureLevel.Store(4)
		sleepBetween(50, 200)
		o.crash("kill", o.role("resolver")[:1], nil)
	})
	o.observe(claim, eventually(serviceLimit, func() bool {
		var status struct {
			Level uint `json:"feature_level"`
		}
		o.surge()
		o.ask(o.anyGateway(), 0, "/v1/status", nil, &status)
		return status.Level == 4
	}), "the status has another")
	o.expectService("upgrade: service and settlement go on", "at the new level")
	o.command(claim, 2, "level", "audit", "--cluster", o.path)
	o.program = *successor
}

// inTurn stops each node, does something to its disk, starts it, and waits for nothing but its own /health.
func (o *operator) inTurn(kind string, nodes []*process, damage func(*process)) {
	var over atomic.Bool
	var others sync.WaitGroup
	others.Go(func() {
		for !over.Load() {
			o.lesserFault(everyRole[o.dice.IntN(len(everyRole))], o.dice.IntN(10))
		}
	})
	defer others.Wait()
	defer over.Store(true)
	for _, p := range nodes {
		healthy, touched := false, false
		for ; !touched; time.Sleep(time.Millisecond) { // another fault may be using the node
			o.with([]*process{p}, func(one []*process) {
				kill(p)
				damage(p)
				o.note(kind, o.now(), one)
				start(p)
				for deadline := o.now() + recoveryLimit; !healthy && o.now() < deadline; time.Sleep(time.Millisecond) {
					healthy = o.healthy(p)
				}
				touched = true
			})
		}
		excuse := ""
		if !healthy {
			excuse = p.excuse()
		}
		if !o.observe("operator: a node that is restarted or emptied in its turn becomes healthy", healthy, "%s: %s", p.Name, excuse) {
			return
		}
	}
}
