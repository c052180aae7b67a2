package main

// Partial failures: one link, or one node against a whole role, one way or both; and the loss of a site.
// Each cut stays in force until the cluster has shown that it serves and settles in spite of it.

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// A running node re-reads its file within a second.
const rereadTime = 1100 * time.Millisecond

// The pairs of roles that docs/internals/architecture.md shows talking to each other.
var links = [][2]string{
	{"gateway", "sequencer"}, {"gateway", "resolver"}, {"gateway", "archive"}, {"sequencer", "sequencer"}, {"sequencer", "resolver"},
	{"sequencer", "archive"}, {"resolver", "resolver"}, {"resolver", "executor"}, {"resolver", "archive"}, {"executor", "archive"},
	{"archive", "archive"}, {"archive", "poster"}, {"poster", "ledger"}, {"ledger", "ledger"},
}

type partialCut struct {
	role, otherRole   string
	wholeRole         bool
	outwards, inwards bool
}

func cuts() (bool, error) {
	return operate(firstMachines, func(*process) {}, func(o *operator) (plays []func()) {
		var all []partialCut
		for _, link := range links {
			for _, way := range [][2]bool{{true, false}, {false, true}, {true, true}} {
				all = append(all, partialCut{link[0], link[1], false, way[0], way[1]}, partialCut{link[0], link[1], true, way[0], way[1]})
				if link[0] != link[1] {
					all = append(all, partialCut{link[1], link[0], true, way[0], way[1]})
				}
			}
		}
		o.dice.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		for _, cut := range all[:min(*rounds, len(all))] {
			plays = append(plays, func() { o.cutPartly(cut) })
		}
		return plays
	})
}

// sever drops the messages between two sets of nodes for as long as meanwhile takes.
func (o *operator) sever(kind string, near, far []*process, outwards, inwards bool, meanwhile func()) {
	o.mistreatDuring(kind, near, func(from *process, by int) {
		for _, to := range o.all {
			if outwards && slices.Contains(near, from) && slices.Contains(far, to) || inwards && slices.Contains(far, from) && slices.Contains(near, to) {
				from.cuts[to.Name] += by
			}
		}
	}, func() {
		time.Sleep(rereadTime)
		meanwhile()
	})
}

// cutPartly picks leaders where a role has them, as their links matter most.
func (o *operator) cutPartly(cut partialCut) {
	node := o.role(cut.role)[0]
	far := slices.DeleteFunc(o.role(cut.otherRole), func(p *process) bool { return p == node })
	kind, target := "cut-from-role", "every "+cut.otherRole
	if !cut.wholeRole {
		far = far[:1]
		kind, target = "cut-link", far[0].Name
	}
	what := fmt.Sprintf("%s and %s, outwards %t, inwards %t", node.Name, target, cut.outwards, cut.inwards)
	o.say("cutting %s", what)
	o.sever(kind, []*process{node}, far, cut.outwards, cut.inwards, func() {
		o.expectService("cuts: service and settlement go on while a link, or a node and a role, are cut", what)
		for gateway, url := range o.Gateways {
			if url == node.URL && cut.wholeRole && cut.otherRole != "archive" {
				honest := eventually(serviceLimit, func() bool { return o.serves(gateway) || !o.healthy(node) })
				o.observe("cuts: a gateway that is cut from a whole role serves, or fails /health", honest, "%s", what)
			} else {
				o.observe("cuts: every other gateway takes writes and reads", eventually(serviceLimit, func() bool { return o.serves(gateway) }), "gateway %d, with %s", gateway, what)
			}
		}
	})
}

// serves says whether one gateway acknowledges a new transaction, and then answers a query that needs a majority.
func (r *run) serves(gateway int) bool {
	written := r.submit(gateway, r.newChunk(Chunk{Kind: "traffic", Broker: modestBroker, Count: 2}))
	return written.Code == "ok" && r.ask(gateway, 0, "/v1/query", []byte(`{"accounts":[1]}`), nil).Code == "ok"
}

// The shape of deploy/three-sites.txt. The third part of each address is its site.
const siteMachines = `127.0.1.[1-2] site=east sequencer
127.0.1.3 site=east gateway poster
127.0.1.4 site=east resolver
127.0.1.[5-6] site=east executor
127.0.1.7 site=east archive
127.0.1.8 site=east ledger referee
127.0.2.[1-2] site=west sequencer
127.0.2.3 site=west gateway poster
127.0.2.4 site=west resolver
127.0.2.[5-6] site=west executor
127.0.2.7 site=west archive
127.0.2.8 site=west ledger
127.0.3.1 site=north sequencer
127.0.3.2 site=north archive
127.0.3.3 site=north ledger
`

func sites() (bool, error) {
	return operate(siteMachines, func(*process) {}, func(o *operator) []func() {
		plays := []func(){o.refuseFragilePlans}
		for site := 1; site <= 3; site++ {
			const claim = "sites: service and settlement go on without any one"
			inside := func(p *process) bool { return strings.HasPrefix(p.host(), fmt.Sprintf("127.0.%d.", site)) }
			rest := slices.DeleteFunc(slices.Clone(o.all), inside)
			lost := slices.DeleteFunc(slices.Clone(o.all), func(p *process) bool { return !inside(p) })
			expect := func(how string) func() { return func() { o.expectService(claim, fmt.Sprint("site ", site, " ", how)) } }
			plays = append(plays,
				func() { o.without("site-killed", lost, expect("killed")) },
				func() { o.pauseDuring(lost, expect("paused")) },
				func() { o.sever("site-cut-off", lost, rest, true, true, expect("cut off")) },
				func() { o.sever("site-mute", lost, rest, true, false, expect("mute")) },
				func() { o.sever("site-deaf", lost, rest, false, true, expect("deaf")) },
				func() {
					o.without("site-destroyed", lost, func() {
						expect("destroyed")()
						for _, p := range lost {
							p.emptyDisk()
						}
					})
				})
		}
		return plays
	})
}

func (o *operator) refuseFragilePlans() {
	for _, line := range []string{"north sequencer", "north archive", "north ledger", "west resolver", "west gateway", "west executor"} {
		_, role, _ := strings.Cut(line, " ")
		_, err := o.initialise("fragile-"+role, strings.Replace(siteMachines, line, "east "+role, 1))
		o.observe("sites: `init` refuses a plan that the loss of one would stop", err != nil && strings.Contains(err.Error(), "east"), "with no %s: %v", line, err)
	}
}
