;; A first rule, explained in docs/issuers/writing-rules.md.
;; Class 255 may not receive the asset, and retail (class 0) may hold at most `param` of it.
;; A trade is charged one basis point of its quantity.
(module
  (import "keelhaul" "class" (func $class (param i64) (result i64)))
  (import "keelhaul" "holds" (func $holds (param i64 i64 i64) (result i64)))

  (func (export "check")
        (param $op i64) (param $from i64) (param $to i64) (param $asset i64)
        (param $quantity i64) (param $price i64) (param $limit i64) (result i64)
    (local $class i64)
    (local.set $class (call $class (local.get $to)))
    (if (i64.eq (local.get $class) (i64.const 255)) (then (return (i64.const -1))))

    ;; The receiver would pass the limit if it already holds limit - quantity + 1.
    (if (i64.eqz (local.get $class))
      (then
        (if (i32.wrap_i64
              (call $holds (local.get $to) (local.get $asset)
                    (i64.add (i64.sub (local.get $limit) (local.get $quantity)) (i64.const 1))))
          (then (return (i64.const -1))))))

    (select (i64.div_u (local.get $quantity) (i64.const 10000)) (i64.const 0)
            (i64.eq (local.get $op) (i64.const 2)))))
