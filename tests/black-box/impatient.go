package main

// An operator who follows docs/operators/operations.md to the letter: the instant that a node's /health says 200, the next is touched.
// Other nodes are killed, paused and cut off meanwhile, and the record shows whether anything was lost.

import (
	"math"
	"slices"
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

// upgrade moves every node to another build, back again, and forwards once more, while others fail.
func upgrade() (bool, error) {
	return operate(firstMachines, func(*process) {}, func(o *operator) (plays []func()) {
		for _, build := range []string{*successor, *program, *successor} {
			plays = append(plays, func() {
				o.inTurn("upgraded-in-turn", o.all, func(p *process) { o.install(p, build) })
				o.expectService("upgrade: service and settlement go on", build)
			})
		}
		if *activate > 0 {
			plays = append(plays, o.activate)
		}
		return plays
	})
}

// install gives a stopped node another build. The record says when each gateway had the later one.
func (o *operator) install(p *process, build string) {
	p.Command[0] = build
	gateway := slices.Index(o.Gateways, p.URL)
	for i := range o.record.Upgrades {
		if last := &o.record.Upgrades[i]; last.Server == gateway {
			last.End = min(last.End, o.now())
		}
	}
	if gateway >= 0 && build == *successor {
		o.record.Upgrades = append(o.record.Upgrades, Upgrade{Span{o.now(), math.MaxInt64}, gateway})
	}
}

// activate raises the feature level in the midst of a surge, so that the resolvers meet it while they execute in parallel.
func (o *operator) activate() {
	const claim = "upgrade: a new feature level comes into force, and the old program's audit says that it cannot check"
	o.amidSurges(func() {
		o.featureLevel.Store(uint32(*activate))
		sleepBetween(50, 200)
		o.crash("kill", o.role("resolver")[:1], nil)
	})
	o.observe(claim, eventually(serviceLimit, func() bool {
		var status struct {
			Level uint `json:"feature_level"`
		}
		o.surge()
		o.ask(o.anyGateway(), 0, "/v1/status", nil, &status)
		return status.Level == *activate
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
		if !o.observe("operator: a node that is restarted or emptied in its turn becomes healthy", healthy, "%s", p.Name) {
			return
		}
	}
}
