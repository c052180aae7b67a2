package main

// More of the archives' disks are lost or damaged than a minority, which docs/operators/storage.md says they mend by themselves.

func archives() (bool, error) {
	const claim = "archives: they refill and mend themselves, though most or all are empty or damaged"
	empty, flip, truncate, old := (*process).emptyDisk, (*process).flipBits, (*process).truncateFiles, (*process).oldDisk
	fates := [][3]func(*process){{empty, empty, empty}, {empty, empty, old}, {old, old, old}, {empty, empty, flip},
		{flip, flip, flip}, {empty, empty, truncate}, {empty, flip, truncate}, {truncate, truncate, truncate}}
	return operate(firstMachines, func(*process) {}, func(o *operator) (plays []func()) {
		for i := range *rounds {
			plays = append(plays, func() {
				nodes, fate := o.role("archive"), fates[i%len(fates)]
				for _, p := range nodes {
					p.copyDisk()
				}
				o.expectService(claim, "before the damage")
				o.without("archives-damaged", nodes, func() {
					for i, p := range nodes {
						fate[i](p)
					}
				})
				role, draw := []string{"resolver", "sequencer", "archive", "executor"}[o.dice.IntN(4)], o.dice.IntN(8)
				o.lesserFault(role, draw)
				o.awaitHealth()
				o.expectService(claim, "after the damage")
			})
		}
		return plays
	})
}
