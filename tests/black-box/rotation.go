package main

// The rows "renew the certificates" and "replace the secrets" of docs/operators/changes.md, under load.

import (
	"path/filepath"
	"slices"
	"strings"
)

// rotate runs the command once, copies the files out, and waits for nothing but the line in each node's log.
func (o *operator) rotate(flags ...string) {
	const claim, line = "rotation: every node takes its new credentials as it runs", "took new credentials"
	office := filepath.Join(*folder, "venue")
	o.command(claim, 0, "", append([]string{"rotate", "--dir", office}, flags...)...)
	o.trust(o.path)
	if *follow {
		o.followLedger()
	}
	eventually(recoveryLimit, func() bool { return !*clients || o.pythonTrusts.Load() == o.authorities.Load() })
	var before []int
	for _, p := range o.all {
		before = append(before, strings.Count(readFile(p.log), line))
		p.config = install(p.node, "venue", p.host()).config
	}
	for i, p := range o.all {
		o.observe(claim, eventually(serviceLimit, func() bool { return strings.Count(readFile(p.log), line) > before[i] }), "%s", p.Name)
	}
}

func (o *operator) renewCertificates() {
	o.change("renew-certificates", o.all[0], func() { o.rotate("--certificates") })
}

// replaceSecrets ends with the thief: a node that is started from the file as it was before.
func (o *operator) replaceSecrets() {
	const claim = "rotation: the old ledger token is refused"
	victim := o.role("executor")[0]
	stolen, token := victim.config, o.LedgerToken
	o.change("replace-secrets", victim, func() {
		for range 3 {
			o.rotate()
		}
	})
	for _, url := range slices.Clone(o.Ledgers) {
		o.expect(claim, "forbidden", o.exchange(url+"/v1/rewrite", token, []byte(`{"depth":1,"replace":false}`), nil))
	}
	o.without("kill", []*process{victim}, func() {
		victim.writeConfig(stolen)
		start(victim)
		o.expectShutOut(victim, "a node with the secrets from before")
		kill(victim)
		victim.writeConfig(victim.config)
	})
}

// haltAmidRotation has a challenge upheld after some steps of replacing the secrets, and replaces them wholly once more.
// Then the archives lose their disks, so that the halt is read from the log by nodes that never had the key which signed it.
func haltAmidRotation() (bool, error) {
	o, err := newOperator(firstMachines, func(*process) {})
	if err != nil {
		return false, err
	}
	rotate := func(steps int) {
		for range steps {
			o.rotate()
		}
		rotated, err := newRun(o.path)
		must(err)
		o.LedgerToken, o.SigningSeed = rotated.LedgerToken, rotated.SigningSeed
	}
	o.awaitHealth()
	rotate(*rounds)
	o.repeatsAcross(o.falseBody, func() {
		rotate(6 - *rounds%3)
		o.crash("lost-every-archive", o.role("archive"), (*process).emptyDisk)
	})
	return observed(o.record).report(), nil
}
