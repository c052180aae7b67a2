package main

// The means to hurt a local cluster: signals, files, and the [faults] table of docs/operators/recovery.md#drills.

import (
	"bytes"
	cryptorand "crypto/rand"
	"fmt"
	"io/fs"
	"math"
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
	machine *os.Process // if `keelhaul machine` runs it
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
		p.endMachine()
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
		p.endMachine()
		must(command.Start())
		if p.isUnderMachine() {
			p.machine = command.Process
		} else {
			p.Pid = command.Process.Pid
		}
		go command.Wait()
	}
	for _, p := range nodes {
		if p.isUnderMachine() {
			p.adoptChild()
		}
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

// A dataFile holds something. Zeros at its end do not count, as damage there would be wasted.
type dataFile struct {
	path    string
	size    int64
	written time.Time
}

// dataFiles lists those under a folder, the newest first.
func dataFiles(folder string) (files []dataFile) {
	filepath.Walk(folder, func(path string, about fs.FileInfo, _ error) error {
		contents, _ := os.ReadFile(path)
		if size := len(bytes.TrimRight(contents, "\x00")); size > 0 && about != nil {
			files = append(files, dataFile{path, int64(size), about.ModTime()})
		}
		return nil
	})
	slices.SortFunc(files, func(a, b dataFile) int { return b.written.Compare(a.written) })
	return files
}

// damageFirst opens some of the files, of which a running node may have deleted any.
func damageFirst(count int, files []dataFile, damage func(file *os.File, size int64)) {
	for _, each := range files[:min(count, len(files))] {
		if file, err := os.OpenFile(each.path, os.O_RDWR, 0); err == nil {
			damage(file, each.size)
			file.Close()
		}
	}
}

// eachFile damages even the files that name the folder, so the node may refuse to start.
func (p *process) eachFile(damage func(file *os.File, size int64)) {
	p.damaged = true
	damageFirst(math.MaxInt, dataFiles(p.DataDir), damage)
}

func flipBit(file *os.File, size int64) {
	one, at := []byte{0}, rand.Int64N(size)
	if _, err := file.ReadAt(one, at); err == nil {
		one[0] ^= 1 << rand.IntN(8)
		file.WriteAt(one, at)
	}
}

func (p *process) flipBits() {
	p.eachFile(func(file *os.File, size int64) {
		if rand.IntN(3) > 0 {
			flipBit(file, size)
		}
	})
}

// A torn write reaches no further than a page.
const tearBytesMax = 4096

func (p *process) diskFiles() []dataFile { return dataFiles(filepath.Join(p.DataDir, "disk")) }

// filesThatGrow leaves out a log's high-water mark, which is always newer than its entries.
func (p *process) filesThatGrow() []dataFile {
	return slices.DeleteFunc(p.diskFiles(), func(file dataFile) bool { return filepath.Base(file.path) == "high-water" })
}

// flipFourBits is likely to touch a log, a checkpoint and history alike.
func (p *process) flipFourBits() {
	files := p.diskFiles()
	rand.Shuffle(len(files), func(i, j int) { files[i], files[j] = files[j], files[i] })
	damageFirst(4, files, flipBit)
}

// tearNewestFile takes an end away that was synced.
func (p *process) tearNewestFile() {
	damageFirst(1, p.filesThatGrow(), func(file *os.File, size int64) { must(file.Truncate(max(0, size-1-rand.Int64N(tearBytesMax)))) })
}

// writtenEnd is where the next write would begin. A log's file is grown with zeros ahead of its entries, which may end in zeros themselves.
// Each entry is two copies of a header, whose third number is the length of the payload that follows.
func writtenEnd(name string, contents []byte) int64 {
	const copyBytes, lengthAt = 12 + 4*8, 12 + 2*8
	if !strings.HasPrefix(name, "log-") {
		return int64(len(contents))
	}
	end, nonzero := uint64(0), uint64(len(bytes.TrimRight(contents, "\x00")))
	for end < nonzero {
		rest := contents[end:]
		if len(rest) < 2*copyBytes || !bytes.Equal(rest[:copyBytes], rest[copyBytes:2*copyBytes]) { // an earlier fault has been here
			return int64(len(contents))
		}
		end += 2*copyBytes + little.Uint64(rest[lengthAt:])
	}
	return int64(min(end, uint64(len(contents))))
}

// endNewestFileInRubbish is a write that a loss of power cut short. Nothing that was synced is lost.
func (p *process) endNewestFileInRubbish() {
	damageFirst(1, p.filesThatGrow(), func(file *os.File, _ int64) {
		rubbish := make([]byte, 1+rand.IntN(tearBytesMax))
		cryptorand.Read(rubbish)
		_, err := file.WriteAt(rubbish, writtenEnd(filepath.Base(file.Name()), []byte(readFile(file.Name()))))
		must(err)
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
	if p.isUnderMachine() {
		table = fmt.Sprintf("\n[nodes.%s.faults]\n", p.Name)
	}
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
