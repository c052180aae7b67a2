module keelhaul/honest-customer

go 1.26.8

require (
	github.com/segmentio/encoding v0.5.4
	github.com/zeebo/blake3 v0.2.4
	keelhaul/independent-check v0.0.0
)

require (
	github.com/klauspost/cpuid/v2 v2.0.12 // indirect
	github.com/segmentio/asm v1.1.3 // indirect
	golang.org/x/sys v0.21.0 // indirect
)

replace keelhaul/independent-check => ../black-box
