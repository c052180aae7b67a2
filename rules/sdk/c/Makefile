# Needs clang and lld. A call pays for every byte and every page, so the module is stripped and the stack is small.
%.wasm: %.c keelhaul.h
	clang --target=wasm32 -mcpu=mvp -mbulk-memory -O2 -Wall -Wextra -ffreestanding -nostdlib \
		-Wl,--no-entry,--strip-all,--stack-first,-zstack-size=32768 -o $@ $<

all: template.wasm
