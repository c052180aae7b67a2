package main

// Just enough of WebAssembly's binary format to write modules that lie exactly on a limit.

import (
	"encoding/binary"
	"strings"
)

// Instructions, and the type of a value.
const (
	unreachable, nop, block, loop, when, otherwise, end = "\x00", "\x01", "\x02\x40", "\x03\x40", "\x04\x40", "\x05", "\x0b"
	branch, branchIf, branchTable, leave                = "\x0c\x00", "\x0d\x00", "\x0e\x00\x00", "\x0f"
	drop, choose                                        = "\x1a", "\x1b"
	getParam, teeParam, getGlobal, setGlobal            = "\x20\x06", "\x22\x06", "\x23\x00", "\x24\x00"
	loadByte, storeByte, memorySize, memoryGrow         = "\x31\x00\x00", "\x3c\x00\x00", "\x3f\x00", "\x40\x00"
	wrap, widen, signExtend, subtract                   = "\xa7", "\xac", "\xc4", "\x7d"
	memoryInit, dataDrop, memoryCopy, memoryFill        = "\xfc\x08\x00\x00", "\xfc\x09\x00", "\xfc\x0a\x00\x00", "\xfc\x0b\x00"
	tableInit, elementDrop, tableCopy                   = "\xfc\x0c\x00\x00", "\xfc\x0d\x00", "\xfc\x0e\x00\x00"
	callIndirect                                        = "\x11\x01\x00" // of the helper's type
	long                                                = "\x7e"
)

func unsigned(n int) string { return string(binary.AppendUvarint(nil, uint64(n))) }

func signed(n int) string {
	if -64 <= n && n < 64 {
		return string([]byte{byte(n & 0x7f)})
	}
	return string([]byte{byte(n | 0x80)}) + signed(n>>7)
}

func i32(n int) string { return "\x41" + signed(n) }

func i64(n int) string { return "\x42" + signed(n) }

func sized(text string) string { return unsigned(len(text)) + text }

func section(id byte, items ...string) string {
	if len(items) == 0 {
		return ""
	}
	return string([]byte{id}) + sized(unsigned(len(items))+strings.Join(items, ""))
}

func signature(parameters, results int) string {
	return "\x60" + sized(strings.Repeat(long, parameters)) + sized(strings.Repeat(long, results))
}

func locals(count int, kind string) string { return "\x01" + unsigned(count) + kind }

func table(elements int) string { return "\x70\x00" + unsigned(elements) }

func memory(pages int) string { return "\x00" + unsigned(pages) }

// A module imports one function, and has two: `check` and a helper. It has a global, and may have a table and a memory.
type module struct {
	imported, exported                     string
	check, checkLocals                     string
	helper, helperType                     string
	helperLocals, start                    string
	tables, memories                       []string
	elements, data, moreTypes, moreExports []string
	dear                                   bool // a call costs enough to be sent to an executor
	size                                   int  // if not 0, a custom section pads it to this size
}

const callDate, callHelper = "\x10\x00", "\x10\x02"

// plain is a rule that charges nothing.
func plain() module {
	return module{imported: sized("keelhaul") + sized("date") + "\x00\x02", exported: sized("check") + "\x00\x01",
		check: i64(0), checkLocals: "\x00", helper: i64(0), helperType: signature(1, 1), helperLocals: "\x00"}
}

// furnish adds a page of memory, a table that starts with the helper, and a passive segment for each.
func (m *module) furnish() {
	m.memories, m.data = []string{memory(1)}, []string{"\x01" + sized("12345678")}
	m.tables, m.elements = []string{table(100)}, []string{"\x01\x00" + sized("\x02\x02\x02"), "\x00" + i32(0) + end + sized("\x02")}
}

func (m module) encode() string {
	text := "\x00asm\x01\x00\x00\x00" + section(1, append([]string{signature(7, 1), m.helperType, signature(0, 1)}, m.moreTypes...)...) +
		section(2, m.imported) + section(3, "\x00", "\x01") +
		section(4, m.tables...) + section(5, m.memories...) + section(6, long+"\x01"+i64(0)+end) + section(7, append(m.moreExports, m.exported)...) + m.start +
		section(9, m.elements...) + "\x0c" + sized(unsigned(len(m.data))) +
		section(10, sized(m.checkLocals+m.check+end), sized(m.helperLocals+m.helper+end)) + section(11, m.data...)
	if m.size == 0 {
		return text
	}
	// The padding must be over 16 KiB, so that its length takes three bytes.
	return text + "\x00" + sized(string(make([]byte, m.size-len(text)-4)))
}

func plainOfSize(size int) string { return edited(func(m *module) { m.size = size }).encode() }

// spend costs exactly that much, and leaves 0.
func spend(cost int) string {
	const setUp, round, last = 3, 6, 1
	rounds, rest := (cost-setUp-last)/round, (cost-setUp-last)%round
	return i64(rounds) + teeParam + drop + loop + getParam + i64(1) + subtract + teeParam + wrap + branchIf + end + i64(0) + strings.Repeat(signExtend, rest)
}
