package main

// The customer: an honest market, while one node at a time is faulty. It misbehaves in no way, and so it demands to be served.

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const gentleOutage = 2 * time.Second

func sleeping(length time.Duration) func() { return func() { time.Sleep(length) } }

func customer() (bool, error) {
	harm := map[string]func(*operator, int){"usual": (*operator).pauseOrKill, "rough": (*operator).harmRoughly, "pools": (*operator).pauseFirstGateway}[*faultKinds]
	if *workload == "" || harm == nil && *faultKinds != "disaster" && *faultKinds != "all" {
		return false, errors.New("customer needs a --workload, and --faults usual, rough, pools, disaster or all")
	} else if harm == nil {
		return customerInDisaster()
	}
	var ownCore string
	if usesPools() {
		cores := allowedCores()
		ownCore = cores[0]
		pin(os.Getpid(), cores[1:]...)
	}
	r, err := launch()
	if err != nil {
		return false, err
	}
	o := &operator{saboteur: newSaboteur(r)}
	o.dice = rand.New(rand.NewPCG(*seed, 1))
	if usesPools() { // With more cores, it is done at once with the connections that were opened during its pause.
		pin(o.firstGateway().Pid, ownCore)
	}
	return o.underLoad(func() {
		end := o.now() + time.Duration(*seconds)*time.Second
		o.followLogDuring(func() {
			o.harmUntil(end, harm)
		})
		keep(r, &r.record.Gentle, Span{r.record.Load.Start, o.now()})
	})
}

// harmUntil leaves the first and the last seconds quiet.
func (o *operator) harmUntil(end time.Duration, harm func(*operator, int)) {
	time.Sleep(10 * time.Second)
	for turn := int(*seed); o.now() < end-5*time.Second; turn++ {
		began := o.now()
		harm(o, turn)
		o.awaitLastVictim()
		time.Sleep(time.Second)
		keep(o.run, &o.record.Troubled, Span{began, o.now()})
	}
	time.Sleep(end - o.now())
}

// killNextRole kills each role's leader in turn.
func (o *operator) killNextRole(int) {
	roles := []string{"sequencer", "resolver", "gateway", "clerk", "executor", "archive", "poster", "ledger"}
	if nodes := o.role(roles[len(o.record.Faults)%len(roles)]); len(nodes) > 0 {
		o.without("kill", nodes[:1], sleeping(gentleOutage))
	} else {
		o.without("kill", o.oneOf(), sleeping(gentleOutage))
	}
}

// awaitLastVictim does not wait for the other nodes, so that faults follow each other closely.
func (o *operator) awaitLastVictim() {
	name := o.record.Faults[len(o.record.Faults)-1].Nodes[0]
	victim := o.all[slices.IndexFunc(o.all, func(p *process) bool { return p.Name == name })]
	if !eventually(recoveryLimit, func() bool { return o.healthy(victim) }) {
		o.fail("%s is not healthy %v after its fault: %s", name, recoveryLimit, victim.excuse())
	}
}

// customerInDisaster loses every disk as the load ends. After the recovery the same load runs again.
// With --faults all, nodes are also killed one at a time during both.
func customerInDisaster() (bool, error) {
	o, err := newOperator(firstMachines+"127.0.1.3 gateway\n", func(*process) {})
	if err != nil {
		return false, err
	}
	o.awaitHealth()
	var struck time.Duration
	length := time.Duration(*seconds) * time.Second
	endure := func(length time.Duration) {
		if *faultKinds == "all" {
			o.harmUntil(o.now()+length, (*operator).killNextRole)
		} else {
			time.Sleep(length)
		}
	}
	o.load(*rate, func() {
		o.followLogDuring(func() { endure(length - time.Second) })
		struck = o.strike("lost-every-disk", slices.Concat(o.role("sequencer"), o.role("archive")))
		o.abandoned.Store(true)
	})
	if err := o.recover(struck, uninterrupted); err != nil {
		return false, err
	}
	o.record.Gentle = []Span{{o.record.Load.Start, struck}, {o.now(), math.MaxInt64}}
	return o.underLoad(func() { endure(length) })
}

func allowedCores() (cores []string) {
	var allowed unix.CPUSet
	must(unix.SchedGetaffinity(0, &allowed))
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, fmt.Sprint(core))
		}
	}
	return cores
}

func pin(pid int, cores ...string) {
	must(exec.Command("taskset", "--all-tasks", "--cpu-list", "--pid", strings.Join(cores, ","), fmt.Sprint(pid)).Run())
}

func (o *operator) firstGateway() *process {
	return o.all[slices.IndexFunc(o.all, func(p *process) bool { return p.URL == o.Gateways[0] })]
}

// oneOf draws a node of these roles, or with none of any.
func (o *operator) oneOf(roles ...string) []*process {
	for {
		if p := o.all[o.dice.IntN(len(o.all))]; roles == nil || slices.Contains(roles, p.Role) {
			return []*process{p}
		}
	}
}

func (o *operator) pauseOrKill(int) {
	if victim := o.oneOf(); o.dice.IntN(2) == 0 {
		o.pauseDuring(victim, sleeping(gentleOutage))
	} else {
		o.without("kill", victim, sleeping(gentleOutage))
	}
}

func (o *operator) pauseFirstGateway(int) {
	o.pauseDuring([]*process{o.firstGateway()}, sleeping(time.Duration(200+o.dice.IntN(300))*time.Millisecond))
	time.Sleep(3 * time.Second)
}

// harmRoughly takes each of the faults in turn that are neither a kill nor a long pause.
func (o *operator) harmRoughly(turn int) {
	const length = 3 * time.Second
	onThePath := o.oneOf("sequencer", "resolver", "executor", "gateway")
	switch turn %= 7; turn {
	case 0:
		victim := o.oneOf(diskRoles...)
		o.without("empty-disk", victim, func() { time.Sleep(gentleOutage); victim[0].emptyDisk() })
	case 1:
		o.with(o.oneOf("gateway"), func(victim []*process) {
			began := o.now()
			victim[0].signal(syscall.SIGTERM)
			time.Sleep(gentleOutage)
			o.observe("SIGTERM stops a node", eventually(recoveryLimit, func() bool { return !victim[0].alive() }), "%s", victim[0].Name)
			o.note("terminate", began, victim)
			start(victim...)
		})
	case 2:
		for range 5 {
			o.pauseDuring(onThePath, sleeping(time.Duration(20+o.dice.IntN(400))*time.Millisecond))
			time.Sleep(100 * time.Millisecond)
		}
	case 3, 4, 5:
		o.sever([]string{"isolate", "mute", "deaf"}[turn-3], onThePath, o.allBut(onThePath), turn != 5, turn != 4, sleeping(length-rereadTime))
	case 6:
		table := "delay_ms = 5\njitter_ms = 20\ndrop_percent = 2\nrepeat_percent = 5"
		o.mistreatOne("rough-links", o.oneOf("sequencer", "resolver", "executor")[0], table, sleeping(length))
	}
}
