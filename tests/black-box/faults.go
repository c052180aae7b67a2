package main

// The faults. Each round plays one of the deck, with up to three lesser ones on top of it and of its recovery.
// Only a minority of a role's disks is damaged in a round, and the next begins when every node is healthy.

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

type saboteur struct {
	*run
	all     []*process
	network sync.Mutex
	dice    *rand.Rand // draws the rounds; victims and moments are left to chance
}

func newSaboteur(r *run) *saboteur {
	s := &saboteur{run: r, dice: rand.New(rand.NewPCG(r.record.Seed, 0))}
	for _, n := range r.Nodes {
		p := &process{node: n, cuts: map[string]int{}}
		p.config = readFile(p.configPath())
		s.all = append(s.all, p)
	}
	return s
}

func sleepBetween(lowMs, highMs int) {
	time.Sleep(time.Duration(lowMs+rand.IntN(highMs-lowMs)) * time.Millisecond)
}

// leaders gives the names of the running nodes that a gateway takes for a role's leader.
func (s *saboteur) leaders(role string) (names []string) {
	var status struct {
		Nodes []struct {
			Name, Role string
			Leader, Up bool
		}
	}
	s.ask(s.anyGateway(), 0, "/v1/status", nil, &status)
	for _, n := range status.Nodes {
		if n.Role == role && n.Leader && n.Up {
			names = append(names, n.Name)
		}
	}
	return names
}

// role lists a role's nodes by chance, but with its leader first.
func (s *saboteur) role(role string) []*process {
	nodes := slices.DeleteFunc(slices.Clone(s.all), func(p *process) bool { return p.Role != role })
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	for _, name := range s.leaders(role) {
		if i := slices.IndexFunc(nodes, func(p *process) bool { return p.Name == name }); i > 0 {
			nodes[0], nodes[i] = nodes[i], nodes[0]
		}
	}
	return nodes
}

func (s *saboteur) minority(role string) []*process {
	nodes := s.role(role)
	return nodes[rand.IntN(2):][:(len(nodes)-1)/2]
}

func (s *saboteur) allBut(nodes []*process) []*process {
	return slices.DeleteFunc(slices.Clone(s.all), func(p *process) bool { return slices.Contains(nodes, p) })
}

func (s *saboteur) note(kind string, began time.Duration, victims []*process) {
	fault := Fault{Span{began, s.now()}, kind, nil}
	for _, p := range victims {
		fault.Nodes = append(fault.Nodes, p.Name)
	}
	s.say("%v  %s %.100s", fault.Span, kind, strings.Join(fault.Nodes, " "))
	keep(s.run, &s.record.Faults, fault)
}

// with does something to those of the nodes that no other fault is using.
func (s *saboteur) with(nodes []*process, action func([]*process)) {
	victims := slices.DeleteFunc(slices.Clone(nodes), func(p *process) bool { return !p.busy.TryLock() })
	if len(victims) == 0 {
		return
	}
	began := s.now()
	action(victims)
	for _, p := range victims {
		if gateway := slices.Index(s.Gateways, p.URL); gateway >= 0 {
			eventually(recoveryLimit, func() bool { return s.exchange(p.URL+"/health", "", nil, nil).HTTP != 0 })
			s.noteAbsence(gateway, Span{began, s.now()})
		}
		p.busy.Unlock()
	}
}

// keepDown kills nodes that the caller has to itself, does something to their disks, and starts them when meanwhile is done.
func (s *saboteur) keepDown(kind string, victims []*process, damage func(*process), meanwhile func()) {
	s.expectAlive(victims)
	kill(victims...)
	began := s.now()
	for _, p := range victims {
		if damage != nil {
			damage(p)
		}
	}
	meanwhile()
	s.note(kind, began, victims)
	start(victims...)
}

// crash keeps nodes down for a moment. Half the time it kills them again as they recover.
func (s *saboteur) crash(kind string, nodes []*process, damage func(*process)) {
	s.with(nodes, func(victims []*process) {
		if s.keepDown(kind, victims, damage, func() { sleepBetween(100, 1200) }); rand.IntN(2) == 0 {
			sleepBetween(30, 700)
			kill(victims...)
			s.note("kill-in-recovery", s.now(), victims)
			start(victims...)
		}
	})
}

func (s *saboteur) pauseDuring(nodes []*process, meanwhile func()) {
	s.with(nodes, func(victims []*process) {
		for _, p := range victims {
			p.signal(syscall.SIGSTOP)
		}
		began := s.now()
		meanwhile()
		s.note("pause", began, victims)
		for _, p := range victims {
			p.signal(syscall.SIGCONT)
		}
	})
}

func (s *saboteur) pause(nodes []*process) { s.pauseDuring(nodes, func() { sleepBetween(200, 2000) }) }

// mistreat changes every node's [faults] table by +1, and later by -1. A node needs up to a second to see it.
func (s *saboteur) mistreat(kind string, named []*process, change func(p *process, by int)) {
	s.mistreatDuring(kind, named, change, func() { sleepBetween(1800, 3000) })
}

func (s *saboteur) mistreatDuring(kind string, named []*process, change func(p *process, by int), meanwhile func()) {
	apply := func(by int) {
		s.network.Lock()
		defer s.network.Unlock()
		for _, p := range s.all {
			change(p, by)
			p.writeFaults()
		}
	}
	apply(1)
	began := s.now()
	meanwhile()
	apply(-1)
	s.note(kind, began, named)
	time.Sleep(time.Second)
}

func (s *saboteur) cut(kind string, side []*process, outwards, inwards bool) {
	s.mistreat(kind, side, func(from *process, by int) {
		for _, to := range s.all {
			if leaves, enters := slices.Contains(side, from), slices.Contains(side, to); leaves != enters && (leaves && outwards || enters && inwards) {
				from.cuts[to.Name] += by
			}
		}
	})
}

// partition leaves the old leaders with a minority, a gateway and a resolver, which may go on believing in them.
func (s *saboteur) partition() {
	var side []*process
	for _, role := range []string{"sequencer", "ledger", "archive", "gateway", "resolver", "poster", "executor"} {
		nodes := s.role(role)
		side = append(side, nodes[:len(nodes)/2]...)
	}
	s.cut("partition", side, true, true)
}

// amnesia gets data onto a bare majority. One of it then forgets, and meets those who never knew.
func (s *saboteur) amnesia(role string, forget func(*process)) {
	nodes := s.role(role)
	half := len(nodes) / 2
	knowing, forgetful, ignorant := nodes[:half], nodes[half:half+1], nodes[half+1:]
	s.with(forgetful, func([]*process) { forgetful[0].copyDisk() })
	var rest sync.WaitGroup
	s.pauseDuring(ignorant, func() {
		sleepBetween(1000, 1500)
		rest.Go(func() {
			s.pauseDuring(knowing, func() { s.crash("amnesia", forgetful, forget); sleepBetween(1200, 1600) })
		})
		sleepBetween(80, 100)
	})
	rest.Wait()
}

func (s *saboteur) loseMajority() {
	nodes := s.role("sequencer")
	victims := nodes[rand.IntN(2):][:len(nodes)/2+1]
	kill(victims...)
	began := s.now()
	time.Sleep(5 * time.Second)
	s.note("lost-majority", began, victims)
	start(victims...)
}

// outlastCalls stops all service until calls have given up waiting.
func (s *saboteur) outlastCalls() {
	resolvers := s.role("resolver")
	kill(resolvers...)
	began := s.now()
	time.Sleep(4 * time.Second)
	s.note("long-outage", began, resolvers)
	start(resolvers...)
}

// stallCalls lets calls gather in the gateways, and wakes them when most of their time has gone.
func (s *saboteur) stallCalls() {
	for _, role := range []string{"resolver", "sequencer"} {
		gateways := s.role("gateway")
		var asleep sync.WaitGroup
		s.pauseDuring(s.role(role), func() {
			time.Sleep(400 * time.Millisecond)
			asleep.Go(func() { s.pauseDuring(gateways, func() { time.Sleep(2500 * time.Millisecond) }) })
			time.Sleep(50 * time.Millisecond)
		})
		asleep.Wait()
		time.Sleep(time.Second)
	}
}

func (s *saboteur) rewrite() {
	body := fmt.Appendf(nil, `{"depth":%d,"replace":%t}`, 1+rand.IntN(2), rand.IntN(2) == 0)
	if call := s.exchange(s.Ledgers[rand.IntN(len(s.Ledgers))]+"/v1/rewrite", s.LedgerToken, body, nil); call.Code == "ok" {
		s.note("rewrite", call.Start, nil)
	}
}

func (s *saboteur) damageDisks(kind string, damage func(*process)) {
	var group sync.WaitGroup
	for _, role := range []string{"sequencer", "archive", "ledger"} {
		group.Go(func() { s.crash(kind, s.minority(role), damage) })
	}
	group.Wait()
}

func (s *saboteur) flipWhileRunning() {
	for _, role := range []string{"sequencer", "archive", "ledger"} {
		s.with(s.minority(role), func(victims []*process) {
			for _, p := range victims {
				p.flipBits()
			}
			s.note("bit-flips-running", s.now(), victims)
			sleepBetween(300, 600)
			kill(victims...) // a restart reads everything, so the damage is found within this round
			start(victims...)
		})
	}
}

// A card is one round's main fault.
type card struct {
	play  func()
	alone bool
}

func (s *saboteur) deck() []card {
	loseRole := func(role string) card { return card{play: func() { s.crash("lost-role", s.role(role), nil) }} }
	return []card{
		{play: func() { s.crash("kill-minority", s.minority("sequencer"), nil) }},
		{play: func() { s.pause(s.role("sequencer")[:1]) }},
		{play: s.partition},
		{play: func() { s.cut("cut-one-way", s.role("sequencer")[:1], false, true) }},
		{play: func() { s.cut("cut-one-way", append(s.role("sequencer")[:1], s.role("resolver")[0]), true, false) }},
		{play: func() { s.mistreat("rough-network", nil, func(p *process, by int) { p.rough += by }) }},
		{play: func() { s.damageDisks("empty-disk", (*process).emptyDisk) }},
		{play: func() { s.damageDisks("old-disk", (*process).oldDisk) }},
		{play: func() { s.damageDisks("bit-flips", (*process).flipBits) }},
		{play: func() { s.damageDisks("truncated-files", (*process).truncateFiles) }},
		{play: s.flipWhileRunning},
		{play: func() { s.amnesia("sequencer", (*process).oldDisk) }},
		{play: func() { s.amnesia("sequencer", (*process).emptyDisk) }},
		{play: func() { s.amnesia("ledger", (*process).oldDisk) }},
		{play: func() { s.crash("kill-everything", s.all, nil) }, alone: true},
		{play: s.loseMajority, alone: true},
		loseRole("resolver"), loseRole("executor"), loseRole("archive"), loseRole("poster"),
	}
}

func (s *saboteur) lesserFault(role string, draw int) {
	sleepBetween(0, 1800)
	nodes := s.role(role)
	nodes = nodes[rand.IntN(min(2, len(nodes))):][:1+len(nodes)/8]
	switch {
	case draw < 4:
		s.crash("kill", nodes, nil)
	case draw < 7:
		s.pause(nodes)
	case draw < 8:
		s.cut("isolate", nodes, true, true)
	default:
		s.rewrite()
	}
}

// expectAlive fails the run if a node has ended by itself, unless its files were corrupted.
// For that, docs/operators/storage.md says to empty its folder.
func (s *saboteur) expectAlive(nodes []*process) {
	for _, p := range nodes {
		if p.alive() {
			continue
		}
		if p.damaged {
			s.note("would-not-start-so-emptied", s.now(), []*process{p})
			p.emptyDisk()
		} else {
			s.fail("%s ended by itself", p.Name)
		}
		p.damaged = false
		start(p)
	}
}

func (s *saboteur) awaitHealth() bool {
	for _, p := range s.all {
		if !eventually(recoveryLimit, func() bool {
			s.expectAlive(s.all)
			return s.exchange(p.URL+"/health", "", nil, nil).HTTP == 200
		}) {
			s.fail("%s is not healthy %v after the last fault: %s", p.Name, recoveryLimit, p.excuse())
			return false
		}
	}
	for _, p := range s.all {
		p.damaged = false
	}
	return true
}

func (s *saboteur) round(c card) bool {
	roles := []string{"gateway", "sequencer", "sequencer", "resolver", "resolver", "executor", "archive", "poster", "ledger", "referee"}
	if s.record.HasCalendar {
		roles = append(roles, "clerk")
	}
	began := s.now()
	var group sync.WaitGroup
	group.Go(c.play)
	for i := 1 + s.dice.IntN(3); i > 0 && !c.alone; i-- {
		role, draw := roles[s.dice.IntN(len(roles))], s.dice.IntN(10)
		group.Go(func() { s.lesserFault(role, draw) })
	}
	group.Wait()
	healed := s.awaitHealth()
	keep(s.run, &s.record.Troubled, Span{began, s.now()})
	return healed
}

// play goes through the shuffled deck, again if need be, for a number of rounds. It ends with outages that last
// about as long as calls are willing to wait.
func (s *saboteur) play(rounds int) {
	time.Sleep(2 * time.Second)
	for _, p := range s.all {
		p.copyDisk()
	}
	deck := s.deck()
	s.dice.Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
	for i := range rounds {
		if !s.round(deck[i%len(deck)]) {
			return
		}
		time.Sleep(700 * time.Millisecond)
	}
	s.round(card{s.outlastCalls, true})
	time.Sleep(time.Second)
	s.round(card{s.stallCalls, true})
}
