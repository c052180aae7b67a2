package main

// The store's Parquet files, read with a library that shares nothing with their writer, and audits that start from its snapshots.

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parquet-go/parquet-go"

	"keelhaul/independent-check/model"
)

// tableFiles gives what `TABLE/**/*.parquet` matches, in the order of the names.
func (r *run) tableFiles(table string) (paths []string) {
	filepath.WalkDir(filepath.Join(r.store, table), func(path string, _ fs.DirEntry, _ error) error {
		if strings.HasSuffix(path, ".parquet") {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

func (r *run) withTableFile(path string, read func(*parquet.File)) {
	file, err := os.Open(path)
	var opened *parquet.File
	if err == nil {
		defer file.Close()
		info, _ := file.Stat()
		opened, err = parquet.OpenFile(file, info.Size())
	}
	if err != nil {
		r.observe("store: a file appears whole, and stays", false, "%s: %v", path, err)
		return
	}
	read(opened)
}

// countStored counts the rows as a query would find them at this moment.
func (r *run) countStored() {
	r.storeInPlace.Lock()
	defer r.storeInPlace.Unlock()
	count := StoreCount{Stored: r.readStatus().Stored}
	for table, rows := range map[string]*uint64{"transactions": &count.Transactions, "legs": &count.Legs} {
		for _, path := range r.tableFiles(table) {
			r.withTableFile(path, func(file *parquet.File) { *rows += uint64(file.NumRows()) })
		}
	}
	keep(r, &r.record.StoreCounts, count)
}

// digestTable reads some columns of a table's files side by side, and joins the digests that add makes of their rows.
func (r *run) digestTable(table string, columns []string, add func([]StoredRow, []parquet.Value) []StoredRow) []StoredRow {
	paths := r.tableFiles(table)
	digests := make([][]StoredRow, len(paths))
	var next atomic.Int64
	var readers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		readers.Go(func() {
			for i := next.Add(1) - 1; i < int64(len(paths)); i = next.Add(1) - 1 {
				r.withTableFile(paths[i], func(file *parquet.File) {
					r.eachRow(file, columns, func(row []parquet.Value) { digests[i] = add(digests[i], row) })
				})
			}
		})
	}
	readers.Wait()
	return slices.Concat(digests...)
}

func (r *run) eachRow(file *parquet.File, columns []string, visit func([]parquet.Value)) {
	var places []int
	for _, name := range columns {
		column, found := file.Schema().Lookup(name)
		if !r.observe("store: the tables have the documented columns", found, "one lacks %s", name) {
			return
		}
		places = append(places, column.ColumnIndex)
	}
	values, row := make([][]parquet.Value, len(columns)), make([]parquet.Value, len(columns))
	for _, group := range file.RowGroups() {
		count := int(group.NumRows())
		for i, place := range places {
			values[i] = readColumn(values[i][:0], group.ColumnChunks()[place])
			count = min(count, len(values[i])) // an error before the end shows as missing rows
		}
		for n := range count {
			for i := range row {
				row[i] = values[i][n]
			}
			visit(row)
		}
	}
}

// readColumn does not release the pages, as texts among the values point into them.
func readColumn(values []parquet.Value, column parquet.ColumnChunk) []parquet.Value {
	pages := column.Pages()
	defer pages.Close()
	for page, err := pages.ReadPage(); err == nil; page, err = pages.ReadPage() {
		values = slices.Grow(values, int(page.NumValues()))
		count, _ := page.Values().ReadValues(values[len(values):cap(values)])
		values = values[:len(values)+count]
	}
	return values
}

func storedNumber(value parquet.Value) uint64 {
	switch {
	case value.IsNull():
		return model.Nobody
	case value.Kind() == parquet.Int32:
		return uint64(value.Uint32())
	}
	return value.Uint64()
}

func digestRow(time int64, op string, by uint64, status string, amount uint64) uint32 {
	return uint32(digest(0).addText(op).addText(status).add(uint64(time), by, amount))
}

// readStore keeps a digest of each row of the transactions, and of each run of legs that have the same `seq`.
func (r *run) readStore() {
	store := &Store{}
	store.Transactions = r.digestTable("transactions", []string{"seq", "time", "op", "by", "status", "amount"}, func(rows []StoredRow, v []parquet.Value) []StoredRow {
		row := digestRow(v[1].Int64(), string(v[2].ByteArray()), storedNumber(v[3]), string(v[4].ByteArray()), storedNumber(v[5]))
		return append(rows, StoredRow{uint32(storedNumber(v[0])), row})
	})
	store.Legs = r.digestTable("legs", []string{"seq", "kind", "from_account", "to_account", "asset", "amount"}, func(rows []StoredRow, v []parquet.Value) []StoredRow {
		if seq := uint32(storedNumber(v[0])); len(rows) == 0 || rows[len(rows)-1].Seq != seq {
			rows = append(rows, StoredRow{Seq: seq})
		}
		last := &rows[len(rows)-1]
		last.Digest = addLeg(last.Digest, model.Leg{Kind: string(v[1].ByteArray()), From: storedNumber(v[2]), To: storedNumber(v[3]),
			Asset: uint32(storedNumber(v[4])), Amount: storedNumber(v[5])})
		return rows
	})
	r.record.Store = store
}

func (r *run) collectStore(last uint64) {
	var status Status
	limit := settlementLimit
	if r.record.Honest {
		limit = 3 * time.Minute
	}
	if !eventually(limit, func() bool { status = r.readStatus(); return min(status.Stored, status.BackedUp) >= last }) {
		r.fail("after %v the store has %d, and its backup %d, of %d", limit, status.Stored, status.BackedUp, last)
	}
	if r.store != "" {
		r.readStore()
		r.say("read the store")
	}
}

func (r *run) audit(flags ...string) (audit Audit, code int) {
	command := exec.Command(r.program, append([]string{"audit", "--json", "--cluster", r.path}, flags...)...)
	var complaint strings.Builder
	command.Stderr = &complaint
	output, err := command.Output()
	if json.Unmarshal(output, &audit) != nil || err != nil {
		audit.Ok, audit.Reason = false, fmt.Sprintf("%s %s (%v)", output, &complaint, err)
	}
	return audit, command.ProcessState.ExitCode()
}

// auditFromSnapshots checks single batches of the final chain, from a gateway's snapshots and from the store's.
func (r *run) auditFromSnapshots(published uint64) {
	sources := []string{r.Gateways[r.anyGateway()], "file://" + r.store}
	var last Audit
	for _, source := range sources {
		for _, batch := range []uint64{1 + rand.Uint64N(published), published} {
			last, _ = r.audit("--batch", fmt.Sprint(batch), "--snapshot", source)
			keep(r, &r.record.BatchAudits, BatchAudit{batch, last})
		}
	}
	if last.FirstBatch > 1 {
		r.auditFalseSnapshot(published)
	}
}

// auditFalseSnapshot offers an audit, under the header of each snapshot, the state of the one before it. Every part has its true hash.
func (r *run) auditFalseSnapshot(batch uint64) {
	forged := r.store + "-forged"
	defer os.RemoveAll(forged)
	must(os.CopyFS(filepath.Join(forged, "snapshots/manifests"), os.DirFS(filepath.Join(r.store, "snapshots/manifests"))))
	manifests, _ := filepath.Glob(filepath.Join(forged, "snapshots/manifests/*/*.json"))
	if len(manifests) < 2 {
		return
	}
	partsOf := func(store, manifest string) string {
		return filepath.Join(store, "snapshots/parts", strings.TrimSuffix(filepath.Base(manifest), ".json"))
	}
	contents := make([]map[string]json.RawMessage, len(manifests))
	var states []json.RawMessage
	for i, path := range manifests {
		must(json.Unmarshal([]byte(readFile(path)), &contents[i]))
		states = append(states, contents[i]["state"])
	}
	must(os.MkdirAll(filepath.Join(forged, "snapshots/parts"), 0o700))
	for i, path := range manifests {
		other := (i + len(manifests) - 1) % len(manifests)
		contents[i]["state"] = states[other]
		text, _ := json.Marshal(contents[i])
		must(os.WriteFile(path, text, 0o600))
		must(os.Symlink(partsOf(r.store, manifests[other]), partsOf(forged, path)))
	}
	audit, code := r.audit("--batch", fmt.Sprint(batch), "--snapshot", "file://"+forged)
	r.observe("snapshots: one that holds another state is refused for its root", code == 2 && strings.Contains(audit.Reason, "root"), "exit code %d: %+v", code, audit)
}
