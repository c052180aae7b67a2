package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"
)

// faults harms one node at a time of a venue that `keelhaul up` runs, and waits until it is healthy again.
// The nodes that it restarts end with it, so it stays until it is killed.
func faults() {
	if *kind == "disaster" {
		loseEveryDisk()
		return
	}
	random, prober := rand.New(rand.NewPCG(*seed, 1)), newCaller("")
	for turn, start := 0, time.Now(); time.Since(start) < time.Duration(*seconds)*time.Second; turn++ {
		var victim *node
		switch *kind {
		case "usual":
			if victim = &cluster.Nodes[random.IntN(len(cluster.Nodes))]; random.IntN(2) == 0 {
				victim.pause(2 * time.Second)
			} else {
				victim.restart("killing", syscall.SIGKILL, false)
			}
		case "pools":
			victim = &cluster.Nodes[slices.IndexFunc(cluster.Nodes, func(n node) bool { return n.URL == cluster.Gateways[0] })]
			victim.pause(time.Duration(200+random.IntN(300)) * time.Millisecond)
			time.Sleep(3 * time.Second)
		case "rough":
			victim = harm(random, turn+int(*seed))
		default:
			panic("no such kind of faults: " + *kind)
		}
		for !prober.isHealthy(victim.URL) {
			time.Sleep(200 * time.Millisecond)
		}
		time.Sleep(time.Second)
	}
	time.Sleep(time.Hour)
}

// harm takes each of the faults in turn that are neither a kill nor a long pause.
func harm(random *rand.Rand, turn int) (victim *node) {
	anyOnThePath := oneOf(random, "sequencer", "resolver", "executor", "gateway")
	switch turn % 7 {
	case 0:
		victim = oneOf(random, "sequencer", "archive", "ledger")
		victim.restart("emptying", syscall.SIGKILL, true)
	case 1:
		victim = oneOf(random, "gateway")
		victim.restart("terminating", syscall.SIGTERM, false)
	case 2:
		victim = anyOnThePath
		for range 5 {
			victim.pause(time.Duration(20+random.IntN(400)) * time.Millisecond)
			time.Sleep(100 * time.Millisecond)
		}
	case 3:
		victim = anyOnThePath
		victim.cutOff(true, true)
	case 4:
		victim = anyOnThePath
		victim.cutOff(true, false)
	case 5:
		victim = anyOnThePath
		victim.cutOff(false, true)
	case 6:
		victim = oneOf(random, "sequencer", "resolver", "executor")
		fmt.Println("delaying, dropping and repeating the messages of", victim.Name)
		mistreat("delay_ms = 5\njitter_ms = 20\ndrop_percent = 2\nrepeat_percent = 5\n", *victim)
	}
	return victim
}

func oneOf(random *rand.Rand, roles ...string) *node {
	for {
		if n := &cluster.Nodes[random.IntN(len(cluster.Nodes))]; slices.Contains(roles, n.Role) {
			return n
		}
	}
}

func (n *node) pause(length time.Duration) {
	fmt.Println("pausing", n.Name, "for", length)
	check(syscall.Kill(n.Pid, syscall.SIGSTOP))
	time.Sleep(length)
	check(syscall.Kill(n.Pid, syscall.SIGCONT))
}

func (n *node) restart(deed string, signal syscall.Signal, losesDisk bool) {
	fmt.Println(deed, n.Name)
	check(syscall.Kill(n.Pid, signal))
	time.Sleep(2 * time.Second)
	n.awaitEnd()
	if losesDisk {
		check(os.RemoveAll(n.DataDir))
	}
	command := exec.Command(n.Command[0], n.Command[1:]...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	check(command.Start())
	n.Pid = command.Process.Pid
}

func (n *node) awaitEnd() {
	// A process that has ended has no command line, even if nobody has waited for it.
	for line := []byte{0}; len(line) > 0; time.Sleep(10 * time.Millisecond) {
		line, _ = os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", n.Pid))
	}
}

func (n *node) cutOff(isMute, isDeaf bool) {
	fmt.Printf("cutting off %s: mute %t, deaf %t\n", n.Name, isMute, isDeaf)
	cuts := ""
	for _, other := range cluster.Nodes {
		if isMute && other.Name != n.Name {
			cuts += fmt.Sprintf("{ from = %q, to = %q },", n.Name, other.Name)
		}
		if isDeaf && other.Name != n.Name {
			cuts += fmt.Sprintf("{ from = %q, to = %q },", other.Name, n.Name)
		}
	}
	mistreat("cuts = ["+cuts+"]\n", cluster.Nodes...)
}

// mistreat gives these nodes' files a [faults] table for 3 s. A node needs up to a second to see a change.
func mistreat(table string, nodes ...node) {
	write := func(path, text string) {
		check(os.WriteFile(path+".new", []byte(text), 0o600))
		check(os.Rename(path+".new", path))
	}
	defer time.Sleep(time.Second)
	for _, n := range nodes {
		path := n.Command[slices.Index(n.Command, "--config")+1]
		config := string(must(os.ReadFile(path)))
		write(path, config+"\n[faults]\n"+table)
		defer write(path, config)
	}
	time.Sleep(3 * time.Second)
}
