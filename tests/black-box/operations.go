package main

// The table of docs/operators/changes.md, under load.

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"time"
)

func operations() (bool, error) {
	return operate(firstMachines, func(*process) {}, func(o *operator) []func() {
		return []func(){o.restartInTurn, o.files, o.swapExecutors, o.strangers, o.knock,
			func() { o.replace("sequencer") }, func() { o.replace("archive") }, func() { o.replace("ledger") }, o.replaceAfterLostMajority, o.renewCertificates, o.replaceSecrets}
	})
}

// change notes the time of a change, in which no request may find the cluster unavailable.
func (o *operator) change(kind string, p *process, steps func()) {
	began := o.now()
	steps()
	o.expectService("changes need no stop: service and settlement go on", kind)
	o.note("change-"+kind, began, []*process{p})
}

func (o *operator) files() {
	const locked, private = "a data folder is locked, and serves only its own node", "files with secrets are private, and nodes hold no API key"
	nodes := o.role("sequencer")
	o.command("`node --check` tells a good file from a bad one", 0, "good", "node", "--check", "--config", nodes[0].configPath())
	twin := filepath.Join(*folder, "twin.toml") // listens elsewhere, so that only the lock is in its way
	must(os.WriteFile(twin, []byte(strings.Replace(nodes[0].config, nodes[0].host(), "127.0.9.9", 1)), 0o600))
	o.command(locked, 1, nodes[0].DataDir, "node", "--config", twin, "--data-dir", nodes[0].DataDir)
	executors := o.role("executor")
	o.without("kill", []*process{nodes[1], executors[0]}, func() {
		o.command(locked, 1, nodes[1].Name, "node", "--config", executors[0].configPath(), "--data-dir", nodes[1].DataDir)
	})
	o.awaitHealth()
	o.change("wrong-file", nodes[0], func() {
		logged := len(readFile(nodes[0].log))
		nodes[0].writeConfig(nodes[0].config + "[nodes")
		o.command("`node --check` tells a good file from a bad one", 1, "", "node", "--check", "--config", nodes[0].configPath())
		said := eventually(serviceLimit, func() bool { return strings.Contains(readFile(nodes[0].log)[logged:], "node.toml") })
		o.observe("a node whose file is wrong says so, and carries on", said && o.healthy(nodes[0]), "it said so: %t", said)
		nodes[0].writeConfig(nodes[0].config)
	})
	for _, name := range []string{"plan.json", "cluster.json", "config/gateway-0.toml"} {
		file, err := os.Stat(filepath.Join(*folder, "venue", name))
		o.observe(private, err == nil && file.Mode().Perm()&0o077 == 0, "%s", name)
	}
	for _, p := range o.all {
		text := p.config + readFile(p.log)
		o.observe(private, !strings.Contains(text, o.Keys[0]) && !strings.Contains(text, o.Keys[1]), "%s", p.Name)
	}
}

// swapExecutors adds one, and takes another off the list, which is left running for a while.
func (o *operator) swapExecutors() {
	old := o.role("executor")[0]
	o.change("add-executor", old, func() {
		o.machines += "127.0.4.5 executor\n"
		fresh := o.deploy()
		start(fresh...)
		working := eventually(serviceLimit, func() bool { return o.healthy(fresh[0]) && fresh[0].metric("hashed_batch") > 0 })
		o.observe("an added executor loads its shard, and hashes it", len(fresh) == 1 && working, "%d are new", len(fresh))
	})
	o.change("remove-executor", old, func() {
		o.machines = strings.Replace(o.machines, old.host()+" executor\n", "", 1)
		o.observe("nodes that stay keep their names and ports", len(o.deploy()) == 0, "some are new")
		o.expectShutOut(old, "an executor that was removed")
	})
	_, err := o.initialise("venue", regexp.MustCompile(`127.0.4.[1-4] executor\n`).ReplaceAllString(o.machines, ""))
	o.observe("`init` refuses to leave a shard without an executor", err != nil && strings.Contains(err.Error(), "shard"), "%v", err)
}

func (o *operator) restartInTurn() {
	const budget = 4000000000
	o.flags = append(o.flags, "--set", fmt.Sprint("gateway.backlog_budget_bytes=", budget))
	o.deploy()
	o.change("restart-in-turn", o.all[0], func() {
		for i := range o.all {
			o.with(o.all[i:i+1], func(one []*process) {
				one[0].signal([]syscall.Signal{syscall.SIGTERM, syscall.SIGKILL}[i%2])
				o.observe("SIGTERM stops a node", eventually(serviceLimit, func() bool { return !one[0].alive() }), "%s", one[0].Name)
				kill(one...)
				start(one...)
				o.awaitHealth()
				if seq := o.acknowledged.Load(); one[0].Role == "archive" {
					caughtUp := eventually(recoveryLimit, func() bool { return one[0].metric("encoded_seq") >= seq })
					o.observe("a restarted archive's `encoded_seq` catches up", caughtUp, "%s", one[0].Name)
				}
			})
		}
	})
	for gateway := range o.Gateways {
		var status struct {
			Budget uint64 `json:"backlog_budget_bytes"`
		}
		o.ask(gateway, 0, "/v1/status", nil, &status)
		o.observe("a setting changes with `init --set` and a restart", status.Budget == budget, "the budget is %d", status.Budget)
	}
}

// move gives a node's name to a new machine, and starts it there.
func (o *operator) move(old *process) *process {
	host := net.ParseIP(old.host()).To4()
	host[3] += 10
	o.machines = strings.Replace(o.machines, old.host()+" ", host.String()+" ", 1)
	fresh := o.deploy()
	o.observe("nodes that stay keep their names and ports", len(fresh) == 1 && fresh[0].Name == old.Name, "%d are new", len(fresh))
	start(fresh...)
	return fresh[0]
}

func (o *operator) replace(role string) {
	old := o.role(role)[0]
	var fresh *process
	o.change("replace-"+role, old, func() {
		kill(old)
		fresh = o.move(old)
		o.awaitHealth()
		start(old)
		o.expectShutOut(old, "the "+role+" that was replaced")
	})
	o.leanOn("a replacement does the work of the node that it replaced", fresh)
}

// replaceAfterLostMajority is the README's way out when a majority has stopped, and one of them is gone for good.
func (o *operator) replaceAfterLostMajority() {
	const claim = "after a lost majority all sequencers must return, and one that is gone can be replaced"
	nodes := o.role("sequencer")
	kill(nodes[:2]...)
	time.Sleep(time.Second)
	start(nodes[1])
	began := o.now()
	time.Sleep(4 * time.Second)
	o.note("lost-majority", began, nodes[:1])
	o.move(nodes[0])
	o.expectService(claim, "with the replacement")
}
