package main

// A read without `min_seq` that is made just as the majority is lost waits for seconds. It must not hold up its broker's reads that need no majority.

import (
	"sync"
	"time"
)

// strandedReads has some brokers list all the assets, again and again, across the moment of the loss. The record's usual claims judge the rest.
func strandedReads() (bool, error) {
	const readers, gap, lead = 10, 50 * time.Millisecond, 500 * time.Millisecond
	return operate(firstMachines, func(*process) {}, func(o *operator) (plays []func()) {
		for range *rounds {
			plays = append(plays, func() {
				o.expectService("service and settlement resume with the majority", "before its loss")
				var reads sync.WaitGroup
				end := o.now() + 2*lead
				for gateway := range o.Gateways {
					for broker := range uint32(readers) {
						reads.Go(func() {
							for ; o.now() < end; time.Sleep(gap) {
								o.readAssetsAs(gateway, 1+broker)
							}
						})
					}
				}
				time.Sleep(lead)
				o.loseMajority()
				reads.Wait()
			})
		}
		return plays
	})
}
