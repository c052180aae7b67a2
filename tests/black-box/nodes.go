package main

// The means to hurt a local cluster: signals, files, and the [faults] table of docs/operators/operations.md.

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// A process is a node, and what has been done to it.
type process struct {
	*node
	busy    sync.Mutex // held by the fault that is using it
	damaged bool       // its files were corrupted, so it may refuse to start
	config  string     // as `up` wrote it
	log     string     // where its standard error goes, if not to ours
	cuts    map[string]int
	rough   int
}

func (p *process) configPath() string { return p.Command[slices.Index(p.Command, "--config")+1] }

func (p *process) alive() bool {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", p.Pid))
	if err != nil {
		return false
	}
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", p.Pid))
	return !strings.Contains(string(stat), ") Z ") || len(threads) > 1
}

// signal reaches only the process that runs this node, even if its id has been used again.
func (p *process) signal(signal syscall.Signal) {
	if line, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", p.Pid)); strings.Contains(string(line), p.configPath()) {
		syscall.Kill(p.Pid, signal)
	}
}

func kill(victims ...*process) {
	for _, p := range victims {
		p.signal(syscall.SIGKILL)
	}
	for _, p := range victims {
		eventually(time.Minute, func() bool { p.signal(syscall.SIGKILL); return !p.alive() })
	}
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}

func start(nodes ...*process) {
	for _, p := range nodes {
		command := exec.Command(p.Command[0], p.Command[1:]...)
		command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		command.Stderr = os.Stdout
		if log, err := os.OpenFile(p.log, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600); err == nil {
			defer log.Close()
			command.Stderr = log
		}
		must(command.Start())
		p.Pid = command.Process.Pid
		go command.Wait()
	}
}

func (p *process) copyDisk() {
	p.signal(syscall.SIGSTOP)
	defer p.signal(syscall.SIGCONT)
	eventually(time.Minute, func() bool { // a write that was under way may make one try fail
		return os.RemoveAll(p.DataDir+".old") == nil && os.CopyFS(p.DataDir+".old", os.DirFS(p.DataDir)) == nil
	})
}

func (p *process) emptyDisk() { must(os.RemoveAll(p.DataDir)) }

func (p *process) oldDisk() {
	p.emptyDisk()
	must(os.CopyFS(p.DataDir, os.DirFS(p.DataDir+".old")))
}

// eachFile opens the node's files that hold something. Zeros at the end do not count, as damage there would be wasted.
func (p *process) eachFile(damage func(file *os.File, size int64)) {
	p.damaged = true
	filepath.WalkDir(p.DataDir, func(path string, _ fs.DirEntry, _ error) error {
		if file, err := os.OpenFile(path, os.O_RDWR, 0); err == nil {
			contents, _ := io.ReadAll(file)
			if size := len(bytes.TrimRight(contents, "\x00")); size > 0 {
				damage(file, int64(size))
			}
			file.Close()
		}
		return nil
	})
}

func (p *process) flipBits() {
	p.eachFile(func(file *os.File, size int64) {
		one, at := []byte{0}, rand.Int64N(size)
		if _, err := file.ReadAt(one, at); err == nil && rand.IntN(3) > 0 {
			one[0] ^= 1 << rand.IntN(8)
			file.WriteAt(one, at)
		}
	})
}

func (p *process) truncateFiles() {
	p.eachFile(func(file *os.File, size int64) {
		if rand.IntN(2) == 0 {
			file.Truncate(rand.Int64N(size))
		}
	})
}

func (p *process) writeFaults() {
	table := "\n[faults]\n"
	if p.rough > 0 {
		table += "delay_ms = 2\njitter_ms = 20\ndrop_percent = 3\nrepeat_percent = 10\n"
	}
	table += "cuts = ["
	for to, faults := range p.cuts {
		if faults > 0 {
			table += fmt.Sprintf("{ from = %q, to = %q },", p.Name, to)
		}
	}
	p.writeConfig(p.config + table + "]\n")
}

func (p *process) writeConfig(text string) {
	must(os.WriteFile(p.configPath()+".new", []byte(text), 0o600))
	must(os.Rename(p.configPath()+".new", p.configPath()))
}
