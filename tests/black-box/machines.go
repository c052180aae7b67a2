package main

// Nodes that run as docs/operators/operations.md#running-a-host says: under `keelhaul machine`, one to a host.

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// underMachine gives a node its host's file in place of its own.
func underMachine(p *process) {
	p.config = readFile(filepath.Join(*folder, "venue", "machines", p.host()+".toml"))
	p.writeConfig(p.config)
	p.Command = []string{*program, "machine", "--config", p.configPath(), "--data-dir", filepath.Dir(p.DataDir)}
	p.DataDir = filepath.Join(filepath.Dir(p.DataDir), p.Name)
}

func (p *process) isUnderMachine() bool { return p.Command[1] == "machine" }

// adoptChild waits until the host's `machine` runs a node other than the last, and says whether it did.
func (p *process) adoptChild() bool {
	return eventually(serviceLimit, func() bool {
		lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", p.machine.Pid))
		for _, list := range lists {
			children, _ := os.ReadFile(list)
			for child := range strings.FieldsSeq(string(children)) {
				line, _ := os.ReadFile("/proc/" + child + "/cmdline")
				if pid, _ := strconv.Atoi(child); pid != p.Pid && slices.Contains(strings.Split(string(line), "\x00"), "--name") {
					p.Pid = pid
					return true
				}
			}
		}
		return false
	})
}

// endMachine takes the node with it, if it still runs.
func (p *process) endMachine() {
	if p.machine != nil {
		p.machine.Kill()
	}
}

// These leave it to `machine` to start a node again.
var machineBlows = []func(*process){
	func(p *process) { p.signal(syscall.SIGKILL) },
	func(p *process) { p.machine.Signal(syscall.SIGHUP) },
}

func (o *operator) leaveToMachine(nodes []*process) {
	o.with(nodes, func(victims []*process) {
		began := o.now()
		for _, p := range victims {
			anyOf(machineBlows...)(p)
		}
		for _, p := range victims {
			o.observe("machine: it starts a node again that has died, and restarts one at SIGHUP", p.adoptChild(), "%s", p.Name)
		}
		o.note("left-to-machine", began, victims)
	})
}

func (o *operator) expectEndWithMachine(p *process) {
	o.with([]*process{p}, func(victims []*process) {
		p.endMachine()
		began := o.now()
		o.observe("machine: if it is killed, so is its node", eventually(5*time.Second, func() bool { return !p.alive() }), "%s", p.Name)
		kill(p)
		o.note("machine-killed", began, victims)
		start(p)
	})
}
