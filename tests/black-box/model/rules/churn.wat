;; A dear rule whose verdict changes with any change in what it reads.
;; It stirs its answers `param` times, and then traps, denies or charges. An odd `param` adds the
;; market maker's exact cash. The global and the memory count calls, so state kept between calls would show.
(module
  (import "keelhaul" "balance" (func $balance (param i64 i64) (result i64)))
  (import "keelhaul" "holds" (func $holds (param i64 i64 i64) (result i64)))
  (import "keelhaul" "class" (func $class (param i64) (result i64)))
  (import "keelhaul" "price" (func $price (param i64) (result i64)))
  (import "keelhaul" "date" (func $date (result i64)))
  (memory 1)
  (global $calls (mut i64) (i64.const 0))

  (func $stir (param $x i64) (param $with i64) (result i64)
    (i64.add (i64.mul (local.get $x) (i64.const 1000003)) (local.get $with)))

  (func (export "check")
        (param $x i64) (param $from i64) (param $to i64) (param $asset i64)
        (param $quantity i64) (param $price i64) (param $rounds i64) (result i64)
    (global.set $calls (i64.add (global.get $calls) (i64.const 1)))
    (i64.store (i32.const 64) (i64.add (i64.load (i32.const 64)) (global.get $calls)))
    (local.set $x (call $stir (local.get $x) (i64.load (i32.const 64))))
    (local.set $x (call $stir (local.get $x) (local.get $quantity)))
    (local.set $x (call $stir (local.get $x) (local.get $price)))
    (local.set $x (call $stir (local.get $x) (call $balance (local.get $from) (local.get $asset))))
    (local.set $x (call $stir (local.get $x) (call $holds (local.get $to) (i64.const 1) (i64.const 100000))))
    (local.set $x (call $stir (local.get $x) (call $class (local.get $to))))
    (local.set $x (call $stir (local.get $x) (call $price (local.get $asset))))
    (local.set $x (call $stir (local.get $x) (call $date)))
    (if (i32.wrap_i64 (i64.and (local.get $rounds) (i64.const 1)))
      (then (local.set $x (call $stir (local.get $x) (call $balance (i64.const 1) (i64.const 1))))))
    (loop $round
      (local.set $x
        (i64.add (i64.mul (local.get $x) (i64.const 6364136223846793005)) (i64.const 1442695040888963407)))
      (local.set $rounds (i64.sub (local.get $rounds) (i64.const 1)))
      (br_if $round (i64.gt_s (local.get $rounds) (i64.const 0))))
    (local.set $x (i64.shr_u (local.get $x) (i64.const 33)))
    (if (i64.eqz (i64.rem_u (local.get $x) (i64.const 53))) (then (unreachable)))
    (i64.sub (i64.rem_u (local.get $x) (i64.const 41)) (i64.const 1))))
