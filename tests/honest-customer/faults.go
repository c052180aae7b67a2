package main

import (
	"fmt"
	"math/rand/v2"
	"os/exec"
	"syscall"
	"time"
)

// faults pauses or kills one node at a time of a venue that `keelhaul up` runs, and waits until it is healthy again.
// The nodes that it restarts end with it, so it stays until it is killed.
func faults() {
	random, prober := rand.New(rand.NewPCG(*seed, 1)), newCaller("")
	for start := time.Now(); time.Since(start) < time.Duration(*seconds)*time.Second; time.Sleep(time.Second) {
		node := &cluster.Nodes[random.IntN(len(cluster.Nodes))]
		if random.IntN(2) == 0 {
			fmt.Println("pausing", node.Name)
			check(syscall.Kill(node.Pid, syscall.SIGSTOP))
			time.Sleep(2 * time.Second)
			check(syscall.Kill(node.Pid, syscall.SIGCONT))
		} else {
			fmt.Println("killing", node.Name)
			check(syscall.Kill(node.Pid, syscall.SIGKILL))
			time.Sleep(2 * time.Second)
			command := exec.Command(node.Command[0], node.Command[1:]...)
			command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
			check(command.Start())
			node.Pid = command.Process.Pid
		}
		for !prober.isHealthy(node.URL) {
			time.Sleep(200 * time.Millisecond)
		}
	}
	time.Sleep(time.Hour)
}
