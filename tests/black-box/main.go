// Checks Keelhaul's promises from its documents and its public interface alone. See README.md.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const usage = `usage: independent-check local --keelhaul PROGRAM --dir NEW_FOLDER [-- FLAGS OF keelhaul up]
       independent-check remote --cluster FILE --seconds S --quiet S [--keelhaul PROGRAM]
       independent-check operations|endurance|cuts|sites|impatient|upgrade|disasters|folders|surges|bucket|archives|halt|catchup|stranded|overload|thefts|sessions|markers|recoveries|together --keelhaul PROGRAM --dir NEW_FOLDER [-- FLAGS OF keelhaul init]
       independent-check chaos|customer|surface|limits|false-root --keelhaul PROGRAM --dir NEW_FOLDER [-- FLAGS OF keelhaul up]
       independent-check recheck --record FILE
       independent-check tamper --record FILE
It exits with 0 if all was kept, 1 if not, and 2 if it could not check.`

var (
	program    = flag.String("keelhaul", "", "the program; remote needs it only for the audit")
	successor  = flag.String("successor", "", "upgrade: the program that takes its place")
	level      = flag.Uint("level", 1, "4: the venue rises to that feature level under load, and has days, coupons, instructions and clerks")
	folder     = flag.String("dir", "", "local: where to put the cluster")
	rounds     = flag.Int("rounds", 20, "rounds of faults; for local, 20 play every kind once")
	cluster    = flag.String("cluster", "cluster.json", "remote: the file of a new cluster")
	seconds    = flag.Int("seconds", 120, "remote, customer: how long the load runs")
	gentle     = flag.Int("gentle", 0, "remote, with --workload: in this many first seconds at most one machine is faulty at a time, so every request must be served")
	workload   = flag.String("workload", "", "honest brokers send this workload of `keelhaul workload`, in place of the usual cast")
	faultKinds = flag.String("faults", "", "customer: usual, rough, pools, disaster or all; chaos, recoveries: only these kinds, with commas between")
	ids        = flag.Bool("ids", false, "half as many transactions again are sent with ids, of which some are repeated, misused or too old")
	quiet      = flag.Int("quiet", 30, "remote: no fault is in force in this many last seconds of the load")
	drain      = flag.Bool("drain", false, "remote: wait until every body is final, and not only every header")
	pruning    = flag.Bool("pruning", false, "the archives are set to keep little, so old results may be gone, and the log is exported")
	clients    = flag.Bool("clients", false, "half of the requests go by gRPC, and the Python client and the commands join in")
	batches    = flag.Bool("batches", false, "more brokers send many requests in each call, also through the Python client, and accounts are read in pages")
	surges     = flag.Bool("surges", false, "surges of cheap transactions come every 8 s, and a request in doubt is often sent again in pieces")
	leases     = flag.Bool("leases", false, "chaos: the resolvers are set to split their state, and must be seen to execute on leases")
	bucket     = flag.String("bucket", "", "serve the folder of --store as the S3 bucket `venue`, at this HOST:PORT")
	follow     = flag.Bool("follow", false, "an audit follows the ledger throughout")
	smallDisks = flag.Bool("small-disks", false, "endurance: mount disks in memory, to fill them; for a mount namespace of its own")
	rate       = flag.Float64("rate", 40000, "transactions offered a second, besides the bursts")
	accounts   = flag.Uint("accounts", 20000, "a multiple of 20,000, up to 600,000; with --workload, any number")
	seed       = flag.Uint64("seed", 1, "fixes each request's contents, and the order of the rounds")
	store      = flag.String("store", "", "the folder of the venue's store, or of a copy; local has its own, and without one the store's files are not read")
	recordPath = flag.String("record", "", "the record's file")
)

func main() {
	modes := map[string]func() (bool, error){"local": local, "remote": remote, "recheck": recheck, "surface": surface, "limits": limits, "false-root": falseRoot,
		"operations": operations, "endurance": endurance, "cuts": cuts, "sites": sites, "impatient": impatient, "upgrade": upgrade, "disasters": disasters, "folders": statedFolders,
		"archives": archives, "halt": haltAmidRotation, "surges": surging, "bucket": failingBucket, "catchup": catchingUp,
		"stranded": strandedReads, "overload": overloadOfPlainCalls, "thefts": thefts, "sessions": pausedSessions, "markers": folderMarkers,
		"chaos": chaos, "together": together, "recoveries": recoveries, "customer": customer,
		"tamper": func() (bool, error) { return tamper(*recordPath), nil }}
	if len(os.Args) < 2 || modes[os.Args[1]] == nil {
		fmt.Println(usage)
		flag.PrintDefaults()
		os.Exit(2)
	}
	flag.CommandLine.Parse(os.Args[2:])
	if *bucket != "" {
		serveBucket()
	}
	if kept, err := modes[os.Args[1]](); err != nil {
		fmt.Println("could not check:", err)
		os.Exit(2)
	} else if !kept {
		os.Exit(1)
	}
}

func begin(path string) (*run, error) {
	r, err := newRun(path)
	if err != nil {
		return nil, err
	}
	return r, r.setUp()
}

// conclude gives the verdict first, so that a record which cannot be saved does not cost it.
func conclude(c *checker) (bool, error) {
	kept := c.report()
	if *recordPath != "" {
		return kept, c.save(*recordPath)
	}
	return kept, nil
}

func recheck() (bool, error) {
	record, err := loadRecord(*recordPath)
	if err != nil {
		return false, err
	}
	if *store != "" {
		(&run{store: *store, record: record}).readStore()
	}
	return check(record).report(), nil
}

// launch starts `keelhaul up`, which ends when this program does.
func launch() (*run, error) {
	up := upCommand(flag.Args()...)
	if err := up.Start(); err != nil {
		return nil, err
	}
	path := filepath.Join(*folder, "cluster.json")
	if !eventually(recoveryLimit, func() bool { _, err := os.Stat(path); return err == nil }) {
		return nil, errors.New("`keelhaul up` wrote no cluster.json")
	}
	r, err := begin(path)
	if err == nil {
		r.up, r.store = up, filepath.Join(*folder, "store")
	}
	return r, err
}

func upCommand(flags ...string) *exec.Cmd {
	up := exec.Command(*program, append([]string{"up", "--dir", *folder}, flags...)...)
	up.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return up
}

func local() (bool, error) {
	r, err := launch()
	if err != nil {
		return false, err
	}
	s := newSaboteur(r)
	return s.underLoad(func() { s.play(*rounds) })
}

// underLoad is a whole run on this machine.
func (s *saboteur) underLoad(faults func()) (bool, error) {
	if *follow {
		s.followLedger()
	}
	s.load(*rate, faults)
	// What is read back must come from the disks.
	s.round(card{func() { s.crash("kill-everything", s.all, nil) }, true})
	s.collect(!s.record.Honest)
	s.lingering.Wait()
	if *follow {
		s.awaitFollower()
		s.follower.Process.Kill()
	}
	s.expectAlive(s.all)
	kill(s.all...)
	s.lock.Lock() // the follower must not write while the record is read
	c := check(s.record)
	s.say("all is checked")
	return conclude(c)
}

func remote() (bool, error) {
	r, err := begin(*cluster)
	if err != nil {
		return false, err
	}
	var over atomic.Bool
	var watchers sync.WaitGroup
	for gateway := range r.Gateways {
		watchers.Go(func() { r.watchGateway(gateway, over.Load) })
	}
	r.reserveLog()
	awaitFaults := func() {
		r.record.Gentle = []Span{{r.now(), r.now() + time.Duration(*gentle)*time.Second}}
		time.Sleep(time.Duration(*seconds-*quiet) * time.Second)
		r.say("FAULTS MUST BE OVER")
		// Half of the quiet time is left for recovery.
		r.record.Troubled = []Span{{0, r.now() + time.Duration(*quiet)*time.Second/2}}
		time.Sleep(time.Duration(*quiet) * time.Second)
	}
	r.followLogDuring(func() { r.load(*rate, awaitFaults) })
	for _, n := range r.Nodes {
		if !eventually(recoveryLimit, func() bool { return r.exchange(n.URL+"/health", "", nil, nil).HTTP == 200 }) {
			r.fail("%s is not healthy %v after the last fault: %s", n.Name, recoveryLimit, n.excuse())
			break
		}
	}
	r.collect(*drain)
	over.Store(true)
	watchers.Wait()
	c := checkHistory(r.record)
	r.say("the history is checked, and these claims are broken so far: %q", c.broken())
	r.lingering.Wait()
	r.say("all is checked")
	return conclude(c.checkRest())
}
