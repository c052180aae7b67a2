package main

// A cluster that is run as "On many machines" in docs/operators/operations.md says. Each machine is an address on loopback, and a folder.

import (
	"bufio"
	"crypto/tls"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// serviceLimit is how long a cluster that ought to be serving gets for one second's load.
const serviceLimit = 30 * time.Second

type operator struct {
	*saboteur
	machines string   // the list that `init` reads
	flags    []string // of `init`
}

const firstMachines = `127.0.1.1 gateway poster
127.0.1.2 gateway poster
127.0.2.1 sequencer
127.0.2.2 sequencer
127.0.2.3 sequencer
127.0.3.[1-2] resolver
127.0.4.1 executor
127.0.4.2 executor
127.0.4.3 executor
127.0.4.4 executor
127.0.5.1 archive
127.0.5.2 archive
127.0.5.3 archive
127.0.6.1 ledger
127.0.6.2 ledger
127.0.6.3 ledger
127.0.7.1 referee
`

func (n *node) host() string {
	host, _, _ := net.SplitHostPort(n.Address)
	return host
}

// initialise runs `keelhaul init` for one of the folders, and reads its cluster.json.
func (o *operator) initialise(venue, machines string) (*run, error) {
	list := filepath.Join(*folder, "machines.txt")
	must(os.MkdirAll(*folder, 0o700))
	must(os.WriteFile(list, []byte(machines), 0o600))
	location := "file://" + filepath.Join(*folder, venue+"-store")
	if venue == "venue" && *bucket != "" {
		location = "s3://venue/?endpoint=http://" + *bucket + "&region=none"
	} else if venue == "venue" && *store != "" {
		location = "file://" + *store
	}
	arguments := append([]string{"init", list, "--dir", filepath.Join(*folder, venue), "--store", location}, o.flags...)
	if output, err := exec.Command(*program, arguments...).CombinedOutput(); err != nil {
		return nil, fmt.Errorf("init: %s", output)
	}
	return newRun(filepath.Join(*folder, venue, "cluster.json"))
}

// install copies a node's file from a folder of `init` to a machine. The machines share a kernel, so each listens on its own address.
func install(n *node, venue, machine string) *process {
	home := filepath.Join(*folder, machine, n.Name)
	must(os.MkdirAll(filepath.Join(home, "disk"), 0o700))
	n.DataDir = filepath.Join(home, "disk", "data")
	n.Command = []string{*program, "node", "--config", filepath.Join(home, "node.toml"), "--data-dir", n.DataDir}
	p := &process{node: n, cuts: map[string]int{}, log: filepath.Join(home, "log"), config: fmt.Sprintf("listen = %q\n", n.host()) + readFile(filepath.Join(*folder, venue, "config", n.Name+".toml"))}
	p.writeConfig(p.config)
	return p
}

// deploy runs `init` again and copies the files out. It gives the nodes that are new, which are not started yet.
func (o *operator) deploy() (fresh []*process) {
	plan, err := o.initialise("venue", o.machines)
	must(err)
	o.trust(plan.path)
	before := o.all
	o.all = nil
	for _, n := range plan.Nodes {
		p := install(n, "venue", n.host())
		if i := slices.IndexFunc(before, func(old *process) bool { return old.Name == n.Name && old.URL == n.URL }); i >= 0 {
			p.Pid = before[i].Pid
		} else {
			fresh = append(fresh, p)
		}
		o.all = append(o.all, p)
	}
	o.lock.Lock()
	defer o.lock.Unlock()
	o.Ledgers = plan.Ledgers
	return fresh
}

// newOperator makes a cluster, starts it and sets it up.
func newOperator(machines string, prepare func(*process)) (*operator, error) {
	if *level == 4 {
		machines += "127.0.8.[1-2] clerk\n"
	}
	o := &operator{machines: machines, flags: flag.Args()}
	r, err := o.initialise("venue", o.machines)
	if err != nil {
		return nil, err
	}
	r.Nodes = nil
	o.saboteur = newSaboteur(r)
	for _, p := range o.deploy() {
		prepare(p)
		start(p)
	}
	if output, err := exec.Command(*program, "bootstrap", "--dir", filepath.Join(*folder, "venue")).CombinedOutput(); err != nil {
		return nil, fmt.Errorf("bootstrap: %s", output)
	}
	return o, r.setUp()
}

// operate makes a cluster, and plays each of some rounds alone, under load.
func operate(machines string, prepare func(*process), rounds func(*operator) []func()) (bool, error) {
	o, err := newOperator(machines, prepare)
	if err != nil {
		return false, err
	}
	return o.underLoad(func() {
		healthy := o.awaitHealth()
		for _, play := range rounds(o) {
			healthy = healthy && o.round(card{play, true})
		}
	})
}

func (o *operator) healthy(p *process) bool {
	return o.exchange(p.URL+"/health", "", nil, nil).HTTP == 200
}

// credulous trusts any certificate, as a stranger's metrics are read too.
var credulous = http.Client{Timeout: patience, Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}

// excuse is what a node's /health says now, for the message of a failure.
func (n *node) excuse() string {
	response, err := credulous.Get(n.URL + "/health")
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return string(text)
}

// metric reads a node's own page, and gives 0 if it cannot.
func (n *node) metric(name string) (value uint64) {
	response, err := credulous.Get(n.URL + "/metrics")
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if line := lines.Text(); strings.HasPrefix(line, fmt.Sprintf("keelhaul_%s{node=%q", name, n.Name)) {
			fmt.Sscan(line[strings.LastIndex(line, " "):], &value)
		}
	}
	return value
}

// expectService waits until another second's load has been acknowledged, and has become final.
func (o *operator) expectService(claim, during string) {
	target, limit := o.acknowledged.Load()+uint64(*rate), o.settlingLimit()
	served := eventually(serviceLimit, func() bool { return o.acknowledged.Load() >= target })
	settled := served && o.becomesFinal(target, limit)
	o.observe(claim, settled, "%s: served is %t, but %d is not final", during, served, target)
}

// becomesFinal also believes the statuses that other readers get meanwhile, since its own calls may all hang on a paused gateway.
func (o *operator) becomesFinal(target uint64, limit time.Duration) bool {
	o.lock.Lock()
	earlier, deadline := len(o.record.Statuses), o.now()+limit
	o.lock.Unlock()
	return eventually(limit, func() bool {
		o.readStatus()
		o.lock.Lock()
		defer o.lock.Unlock()
		return slices.ContainsFunc(o.record.Statuses[earlier:], func(s Status) bool { return s.Start <= deadline && s.Final >= target })
	})
}

// settlingLimit is longer only while every node that compresses is still encoding again what was published before it restarted (crates/roles/poster/README.md).
func (o *operator) settlingLimit() time.Duration {
	published := o.readStatus().Published
	if slices.ContainsFunc(o.all, func(p *process) bool {
		return (p.Role == "poster" || p.Role == "archive") && p.metric("encoded_seq") >= published
	}) {
		return serviceLimit
	}
	return recoveryLimit
}

// without kills some nodes for a while.
func (o *operator) without(kind string, nodes []*process, meanwhile func()) {
	o.with(nodes, func(victims []*process) { o.keepDown(kind, victims, nil, meanwhile) })
}

// leanOn takes away as many of each node's peers as its role can spare, so that service depends on that node.
func (o *operator) leanOn(claim string, nodes ...*process) {
	var spared []*process
	for _, p := range nodes {
		peers := slices.DeleteFunc(o.role(p.Role), func(peer *process) bool { return peer == p })
		switch p.Role {
		case "sequencer", "ledger":
			peers = peers[:1]
		case "executor":
			peers = slices.DeleteFunc(peers, func(peer *process) bool { return peer.metric("shard") != p.metric("shard") })
		}
		spared = append(spared, peers...)
	}
	o.without("lean-on-others", spared, func() { o.expectService(claim, "leaning on "+nodes[0].Name) })
}
