;; A rule for tests of parallel execution, whose reads cannot be foreseen.
;; It follows a trail of `param` + 1 exact balances from the receiver's, each of which picks the next
;; account and asset. Their sum decides whether it denies, traps or charges.
(module
  (import "keelhaul" "balance" (func $balance (param i64 i64) (result i64)))

  (func (export "check")
        (param $op i64) (param $from i64) (param $account i64) (param $asset i64)
        (param $sum i64) (param $price i64) (param $hops i64) (result i64)
    (loop $hop
      (local.set $sum (i64.add (local.get $sum) (call $balance (local.get $account) (local.get $asset))))
      ;; One of 24 accounts: 0 to 2, and then every 17th.
      (local.set $account (i64.rem_u (local.get $sum) (i64.const 24)))
      (if (i64.gt_u (local.get $account) (i64.const 2))
        (then (local.set $account (i64.mul (local.get $account) (i64.const 17)))))
      (local.set $asset (i64.add (i64.rem_u (local.get $sum) (i64.const 5)) (i64.const 1)))
      (local.set $hops (i64.sub (local.get $hops) (i64.const 1)))
      (br_if $hop (i64.ge_s (local.get $hops) (i64.const 0))))

    (if (i64.eqz (i64.rem_u (local.get $sum) (i64.const 29))) (then (unreachable)))
    (i64.sub (i64.rem_u (local.get $sum) (i64.const 13)) (i64.const 1))))
