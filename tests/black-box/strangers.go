package main

// "Between nodes" of crates/platform/runtime/README.md, under load, on a cluster with TLS.

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"io"
	"net"
	"os"
	"regexp"
	"slices"
	"sync"
	"time"
)

const shutOut = "a stranger, or a node that is off the list, cannot join"

var secret = regexp.MustCompile(`(?m)^secret = "(.*)"$`)

// expectShutOut holds a running node against a member, which hears from its peers many times a second. Then it kills it.
func (o *operator) expectShutOut(p *process, what string) {
	deaf := func(p *process) bool {
		heard := p.metric("messages_received_total")
		time.Sleep(1500 * time.Millisecond)
		return p.metric("messages_received_total") == heard && p.metric("uptime_seconds") >= 2
	}
	o.observe(shutOut, eventually(serviceLimit, func() bool { return deaf(p) }), "%s still hears from the cluster, or has ended", what)
	members := slices.DeleteFunc(o.role(p.Role), func(member *process) bool { return member == p })
	o.observe(shutOut, !deaf(members[0]), "no member hears anything either")
	kill(p)
}

// strangers puts in a dead sequencer's place another cluster's node, and then one that lacks only the secret.
func (o *operator) strangers() {
	_, err := o.initialise("stranger", o.machines)
	must(err)
	member := o.role("sequencer")[1]
	place := *member.node
	stranger := install(&place, "stranger", "stranger")
	o.without("strangers", []*process{member}, func() {
		for _, config := range []string{stranger.config, secret.ReplaceAllLiteralString(member.config, secret.FindString(stranger.config))} {
			stranger.emptyDisk()
			stranger.writeConfig(config)
			start(stranger)
			o.expectShutOut(stranger, "a stranger")
		}
	})
	o.awaitHealth()
	o.handshakes(member, stranger)
}

// handshakes calls each other node with a member's key, which it must accept, and then in ways that it must not.
func (o *operator) handshakes(member, stranger *process) {
	const claim = "between nodes, TLS 1.3 and a listed key are required"
	accepted := func(p *process, version uint16, config string) bool {
		certificate := certificateOf(config)
		connection, err := tls.Dial("tcp", p.Address, &tls.Config{InsecureSkipVerify: true, MaxVersion: version,
			GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &certificate, nil }})
		if err == nil { // in TLS 1.3 a refusal comes after the handshake
			defer connection.Close()
			connection.SetDeadline(time.Now().Add(2 * time.Second))
			_, err = connection.Read([]byte{0})
		}
		return err == nil || os.IsTimeout(err)
	}
	var callers sync.WaitGroup
	for _, p := range o.all {
		callers.Go(func() {
			o.observe(claim, accepted(p, tls.VersionTLS13, member.config), "%s refuses a member", p.Name)
			o.observe(claim, !accepted(p, tls.VersionTLS12, member.config), "%s accepts TLS 1.2", p.Name)
			o.observe(claim, !accepted(p, tls.VersionTLS13, stranger.config), "%s accepts a foreign key", p.Name)
			o.observe(claim, !accepted(p, tls.VersionTLS13, ""), "%s accepts no certificate at all", p.Name)
		})
	}
	callers.Wait()
}

// certificateOf wraps the key in a node's file as that node would. Without a key it is empty, and none is shown.
func certificateOf(config string) tls.Certificate {
	found := secret.FindStringSubmatch(config)
	if found == nil {
		return tls.Certificate{}
	}
	seed, err := hex.DecodeString(found[1])
	must(err)
	key := ed25519.NewKeyFromSeed(seed)
	signed, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, key.Public(), key)
	must(err)
	return tls.Certificate{Certificate: [][]byte{signed}, PrivateKey: key}
}

// knock sends noise to every node's port for peers, and holds more silent connections to the leader than it lets wait.
func (o *operator) knock() {
	const claim, waitingMax, extra = "a node drops noise, silent callers after 5 s, and the oldest beyond 256", 256, 44
	leader := o.role("sequencer")[0]
	o.change("knock", leader, func() {
		var callers sync.WaitGroup
		var waits []time.Duration
		call := func(p *process, noise int64) {
			connection, err := net.Dial("tcp", p.Address)
			if !o.observe(claim, err == nil, "%v", err) {
				return
			}
			callers.Go(func() {
				defer connection.Close()
				began := time.Now()
				connection.SetDeadline(began.Add(patience))
				io.CopyN(connection, rand.Reader, noise)
				_, err := io.Copy(io.Discard, connection)
				if o.observe(claim, !os.IsTimeout(err), "%s kept a stranger for %v", p.Name, patience); noise == 0 {
					keep(o.run, &waits, time.Since(began))
				}
			})
		}
		for range waitingMax + extra {
			call(leader, 0)
		}
		for _, p := range o.all {
			call(p, 100000)
		}
		callers.Wait()
		slices.Sort(waits)
		o.observe(claim, len(waits) >= extra && waits[extra-1] < 4*time.Second, "%v", waits)
	})
}
