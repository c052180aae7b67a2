;; A rule for tests of parallel execution, which depends on every kind of thing that a rule can read.
;; It keeps its running total in memory and in a global, so it also goes wrong if either outlives a call.
(module
  (import "keelhaul" "date" (func $date (result i64)))
  (import "keelhaul" "price" (func $price (param i64) (result i64)))
  (import "keelhaul" "coupons_left" (func $coupons_left (param i64) (result i64)))
  (import "keelhaul" "class" (func $class (param i64) (result i64)))
  (import "keelhaul" "balance" (func $balance (param i64 i64) (result i64)))
  (import "keelhaul" "holds" (func $holds (param i64 i64 i64) (result i64)))
  (memory 1)
  (global $weight (mut i64) (i64.const 1))

  (func $mix (param $answer i64)
    (global.set $weight (i64.add (global.get $weight) (i64.const 1)))
    (i64.store (i32.const 0)
      (i64.add (i64.load (i32.const 0)) (i64.mul (local.get $answer) (global.get $weight)))))

  (func (export "check")
        (param $op i64) (param $from i64) (param $to i64) (param $asset i64)
        (param $quantity i64) (param $price i64) (param $param i64) (result i64)
    (call $mix (call $date))
    (call $mix (local.get $price))
    ;; The price of another asset, and the class of an account that is opened late.
    (call $mix (call $price (i64.add (local.get $param) (i64.const 1))))
    (call $mix (call $class (i64.const 391)))
    (call $mix (call $coupons_left (local.get $asset)))
    (call $mix (call $holds (local.get $to) (local.get $asset) (i64.const 2000)))
    ;; Only while the market maker is short of cash does it look at the fee account.
    (if (i64.eqz (call $holds (i64.const 1) (i64.const 1) (local.get $quantity)))
      (then (call $mix (call $balance (i64.const 0) (i64.const 1)))))
    (i64.sub (i64.rem_u (i64.load (i32.const 0)) (i64.const 17)) (i64.const 1))))
