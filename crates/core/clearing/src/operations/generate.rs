//! The macros that make types, JSON, the canonical encoding and profiles of the table's rows.

macro_rules! movements {
    ($($op:literal $variant:ident { $($field:ident: $type:ty),* })*) => {
        /// The five operations that move assets.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
        pub enum Movement {
            $($variant { $($field: $type),* },)*
        }

        impl Movement {
            /// Its `op` in JSON.
            pub fn name(&self) -> &'static str {
                match self {
                    $(Self::$variant { .. } => $op,)*
                }
            }

            #[inline]
            pub(crate) fn take_fields(
                op: &str,
                fields: &mut crate::json::Fields<'_>,
            ) -> Result<Option<Self>, crate::Malformed> {
                Ok(Some(match op {
                    $($op => Self::$variant { $($field: crate::json::take!(fields, $field),)* },)*
                    _ => return Ok(None),
                }))
            }

            pub(crate) fn list_fields(names: &mut crate::json::Names) {
                $($(names.add::<$type>(stringify!($field));)*)*
            }

            pub(crate) fn put_fields(&self, out: &mut crate::json::Writer<'_>) {
                match self {
                    $(Self::$variant { $($field),* } => _ = out$(.put(stringify!($field), $field))*,)*
                }
            }
        }
    };
}

macro_rules! operations {
    ($(
        $number:literal $op:literal $variant:ident { $($field:ident: $type:ty $(= $default:expr)?),* }
        $(tagged { $($tag:literal $later:ident: $later_type:ty, $since:ident;)* })?
        => $profile:expr;
    )*) => {
        /// What a transaction asks for.
        #[derive(Clone, Debug, PartialEq, Eq)]
        pub enum Operation {
            Move(Movement),
            Atomic(Vec<Movement>),
            $($variant { $($field: $type,)* $($($later: Option<$later_type>,)*)? },)*
        }

        impl Operation {
            /// Each row's number, its variant, and its plain fields followed by the place of its tagged ones.
            const ROWS: &[encoding::Shape] =
                &[$(($number, stringify!($variant), &[$(stringify!($field),)* "tagged"]),)*];

            /// Its `op` in JSON.
            pub fn name(&self) -> &'static str {
                match self {
                    Self::Move(movement) => movement.name(),
                    Self::Atomic(_) => "atomic",
                    $(Self::$variant { .. } => $op,)*
                }
            }

            /// Inlining leaves each caller only the column that it reads.
            #[inline(always)]
            #[allow(unused_variables, reason = "a row's profile may use any of its fields")]
            pub(crate) fn profile(&self) -> crate::profile::Profile {
                match self {
                    Self::Move(_) => crate::profile::MOVEMENT,
                    Self::Atomic(members) => crate::profile::MOVEMENT.of_members(members.len()),
                    $(Self::$variant { $($field,)* $($($later,)*)? } => $profile
                        $($(.with_field(stringify!($later), $later.is_some(), FeatureLevel::$since))*)?,)*
                }
            }

            #[inline]
            pub(crate) fn take_fields(
                op: &str,
                fields: &mut crate::json::Fields<'_>,
            ) -> Result<Option<Self>, crate::Malformed> {
                Ok(Some(match op {
                    "atomic" => Self::Atomic(fields.get("txs")?),
                    $($op => Self::$variant {
                        $($field: crate::json::take!(fields, $field $(= $default)?),)*
                        $($($later: crate::json::take!(fields, $later),)*)?
                    },)*
                    _ => return Ok(None),
                }))
            }

            pub(crate) fn list_fields(names: &mut crate::json::Names) {
                Movement::list_fields(names);
                names.add::<Vec<Movement>>("txs");
                $(
                    $(names.add::<$type>(stringify!($field));)*
                    $($(names.add::<$later_type>(stringify!($later));)*)?
                )*
            }

            pub(crate) fn put_fields(&self, out: &mut crate::json::Writer<'_>) {
                match self {
                    Self::Move(movement) => movement.put_fields(out),
                    Self::Atomic(members) => _ = out.put("txs", members),
                    $(Self::$variant { $($field,)* $($($later,)*)? } => {
                        out$(.put(stringify!($field), $field))*$($(.put(stringify!($later), $later))*)?;
                    })*
                }
            }

            #[inline]
            fn encode_row<S: serde::Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
                match self {
                    Self::Move(movement) => encoding::put(out, encoding::MOVE, movement),
                    Self::Atomic(members) => encoding::put(out, encoding::ATOMIC, members),
                    $(Self::$variant { $($field,)* $($($later,)*)? } => {
                        encoding::Tagged::default()$($(.with($tag, $later))*)?.put(out, $number, &($($field,)*))
                    })*
                }
            }

            #[inline]
            fn decode_row<'de, A: serde::de::SeqAccess<'de>>(
                number: u32,
                input: &mut encoding::Input<A>,
            ) -> Result<Self, A::Error> {
                Ok(match number {
                    $($number => Self::$variant {
                        $($field: input.plain()?,)*
                        $($($later: input.tagged($tag)?,)*)?
                    },)*
                    _ => return Err(encoding::unknown()),
                })
            }
        }
    };
}

pub(super) use {movements, operations};
