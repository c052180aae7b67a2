package model

// Rules whose meaning the model does not know are run by wazero, an engine that Keelhaul does not use.
// Nothing counts their cost or the depth of their stack, so they must stay within those limits.

import (
	"context"
	"encoding/base64"
	"math"
	"slices"
	"sync"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"
	"github.com/tetratelabs/wazero/experimental"
)

const importCallsMax = 256

// A ruleCall is what the imports and the memory of one call need. Its room is used again by the next.
type ruleCall struct {
	*State
	importCalls int
	memory      []byte
}

type ruleCallKey struct{}

func (c *ruleCall) Allocate(_, _ uint64) experimental.LinearMemory {
	c.memory = c.memory[:0]
	return c
}

func (c *ruleCall) Reallocate(size uint64) []byte {
	c.memory = append(c.memory, make([]byte, int(size)-len(c.memory))...)
	return c.memory
}

func (c *ruleCall) Free() {}

func (s *State) accountAt(id uint64) *account {
	if id > math.MaxUint32 {
		return nil
	}
	return s.accounts.get(uint32(id))
}

func (s *State) assetAt(id uint64) *asset {
	if id > math.MaxUint32 {
		return nil
	}
	return s.assets[uint32(id)]
}

var engine = sync.OnceValue(func() wazero.Runtime {
	runtime := wazero.NewRuntime(context.Background())
	host := runtime.NewHostModuleBuilder("keelhaul")
	offer := func(name string, parameters int, answer func(s *State, arguments []uint64) uint64) {
		i64 := []api.ValueType{api.ValueTypeI64}
		host.NewFunctionBuilder().WithGoFunction(api.GoFunc(func(ctx context.Context, stack []uint64) {
			call := ctx.Value(ruleCallKey{}).(*ruleCall)
			call.importCalls++
			stack[0] = answer(call.State, stack)
		}), slices.Repeat(i64, parameters), i64).Export(name)
	}
	ofBalance := func(name string, parameters int, answer func(balance uint64, arguments []uint64) uint64) {
		offer(name, parameters, func(s *State, arguments []uint64) uint64 {
			if s.accountAt(arguments[0]) == nil || s.assetAt(arguments[1]) == nil {
				return 0
			}
			return answer(s.Balance(uint32(arguments[0]), uint32(arguments[1])), arguments)
		})
	}
	ofAsset := func(name string, answer func(*State, *asset) uint64) {
		offer(name, 1, func(s *State, arguments []uint64) uint64 {
			if a := s.assetAt(arguments[0]); a != nil {
				return answer(s, a)
			}
			return 0
		})
	}
	ofBalance("balance", 2, func(balance uint64, _ []uint64) uint64 { return balance })
	ofBalance("holds", 3, func(balance uint64, arguments []uint64) uint64 {
		return uint64(flag(int64(balance) >= int64(arguments[2])))
	})
	ofAsset("price", func(_ *State, a *asset) uint64 { return a.Price })
	ofAsset("coupon_bps", func(_ *State, a *asset) uint64 { return uint64(a.CouponBps) })
	ofAsset("frequency", func(_ *State, a *asset) uint64 { return uint64(a.Frequency) })
	ofAsset("coupons_left", func(s *State, a *asset) uint64 { return uint64(s.couponsLeft(a)) })
	offer("date", 0, func(s *State, _ []uint64) uint64 { return uint64(s.date) })
	offer("class", 1, func(s *State, arguments []uint64) uint64 {
		if a := s.accountAt(arguments[0]); a != nil {
			return uint64(a.class)
		}
		return 0
	})
	must(host.Instantiate(context.Background()))
	return runtime
})

// compiledModules has, by its base64, a function that compiles each module once.
var compiledModules sync.Map

func compiled(text string) wazero.CompiledModule {
	compile, _ := compiledModules.LoadOrStore(text, sync.OnceValue(func() wazero.CompiledModule {
		return must(engine().CompileModule(context.Background(), must(base64.StdEncoding.DecodeString(text))))
	}))
	return compile.(func() wazero.CompiledModule)()
}

var ruleCalls = sync.Pool{New: func() any { return &ruleCall{} }}

// runModule gives each call an instance of its own.
func (s *State) runModule(a *asset, p *plan) (result int64, trapped bool) {
	call := ruleCalls.Get().(*ruleCall)
	defer ruleCalls.Put(call)
	call.State, call.importCalls = s, 0
	ctx := experimental.WithMemoryAllocator(context.WithValue(context.Background(), ruleCallKey{}, call), call)
	instance, err := engine().InstantiateModule(ctx, compiled(s.rules[a.Rule]), wazero.NewModuleConfig().WithName("").WithStartFunctions())
	if err != nil {
		return 0, true
	}
	defer instance.Close(ctx)
	results, err := instance.ExportedFunction("check").Call(ctx, p.op, uint64(p.moved.from), uint64(p.moved.to), uint64(a.Asset), p.moved.amount, p.price, a.Param)
	if err != nil || call.importCalls > importCallsMax {
		return 0, true
	}
	return int64(results[0]), false
}
