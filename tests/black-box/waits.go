package main

// How long an honest market waited, beside how busy the machine was. These are figures, and no claims.

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A Strain is one look at the machine.
type Strain struct {
	Load                float64 // the average of the last minute
	Ticks, Stolen, Idle uint64  // since it started
}

func (r *run) noteStrain() {
	var s Strain
	fmt.Sscan(readFile("/proc/loadavg"), &s.Load)
	for i, field := range strings.Fields(readFile("/proc/stat"))[1:9] {
		ticks, _ := strconv.ParseUint(field, 10, 64)
		if s.Ticks += ticks; i == 3 {
			s.Idle = ticks
		} else if i == 7 {
			s.Stolen = ticks
		}
	}
	keep(r, &r.record.Strains, s)
}

// reportWaits counts each transaction from its request's first copy until the first results. Those that a disaster caught are left out.
func (c *checker) reportWaits() {
	sent, answered := c.earliestAttempts(func(*Attempt) bool { return true }), make([]time.Duration, len(c.Chunks))
	for _, a := range c.Attempts {
		if id := a.Chunks[0]; a.Code == "ok" && (answered[id] == 0 || a.End < answered[id]) {
			answered[id] = a.End
		}
	}
	waits, refused := map[bool][]time.Duration{}, map[bool]int{}
	for id, first := range sent {
		if first == nil || !c.isGentle(first) || first.Code == "too_large" {
			continue
		}
		span := Span{first.Start, max(first.End, answered[id])}
		if isTroubled := slices.ContainsFunc(c.Troubled, span.overlaps); answered[id] == 0 && !first.Lost {
			refused[isTroubled] += c.Chunks[id].Count
		} else if !slices.ContainsFunc(c.Recoveries, func(r Recovery) bool { return r.overlaps(span) }) && !first.Lost {
			waits[isTroubled] = append(waits[isTroubled], slices.Repeat([]time.Duration{answered[id] - first.Start}, c.Chunks[id].Count)...)
		}
	}
	for i, name := range []string{"with no fault", "amid faults"} {
		if all := waits[i == 1]; len(all) > 0 {
			slices.Sort(all)
			at := func(share float64) int64 { return all[int(share*float64(len(all)-1))].Milliseconds() }
			inTime, _ := slices.BinarySearch(all, 200*time.Millisecond)
			fmt.Printf("waits %s: %d answered and %d given up; p50 %d, p99 %d, p99.9 %d, longest %d ms; %.2f%% within 200 ms\n",
				name, len(all), refused[i == 1], at(0.5), at(0.99), at(0.999), at(1), 100*float64(inTime)/float64(len(all)))
		}
	}
	if len(c.Strains) > 1 {
		first, last, load := c.Strains[0], c.Strains[len(c.Strains)-1], 0.0
		for _, s := range c.Strains {
			load += s.Load / float64(len(c.Strains))
		}
		share := 100 / float64(last.Ticks-first.Ticks)
		fmt.Printf("waits on this machine: load %.0f, %.1f%% stolen, %.1f%% idle\n", load, share*float64(last.Stolen-first.Stolen), share*float64(last.Idle-first.Idle))
	}
}

// isAboutService tells the claims that a starved venue breaks from those that nothing excuses.
func isAboutService(claim string) bool {
	return strings.HasPrefix(claim, "honest: ") || strings.Contains(claim, "within 5 s")
}
