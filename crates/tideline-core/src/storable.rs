//! How the engine's tables are written in a snapshot. Only the host that wrote the bytes reads them,
//! under a checksum, so they hold local handles and are not checked against any limit.

use std::{ops::Range, sync::Arc};

use imbl::{OrdMap, OrdSet};

use crate::{
    Op, OpId, Refusal,
    codec::{Put, Reader},
};

/// A value that can be part of a snapshot. Changing its bytes needs a new version of the snapshot.
pub(crate) trait Storable: Sized {
    fn store(&self, out: &mut Vec<u8>);

    fn load(from: &mut Reader) -> Result<Self, Refusal>;
}

/// Makes a struct [`Storable`] as its fields in order. Those after a semicolon are caches or scratch
/// space, and are loaded as their defaults.
macro_rules! store_fields {
    ($name:ident $(<$item:ident>)? { $($field:tt),+ $(; $($skipped:ident),+)? }) => {
        impl$(<$item: $crate::storable::Storable>)? $crate::storable::Storable for $name$(<$item>)? {
            fn store(&self, out: &mut Vec<u8>) {
                $($crate::storable::Storable::store(&self.$field, out);)+
            }

            #[inline]
            fn load(from: &mut $crate::codec::Reader) -> Result<Self, $crate::Refusal> {
                Ok(Self {
                    $($field: $crate::storable::Storable::load(from)?,)+
                    $($($skipped: Default::default(),)+)?
                })
            }
        }
    };
}
pub(crate) use store_fields;

store_fields!(Op { 0 });
store_fields!(OpId { 0 });

impl Storable for u32 {
    fn store(&self, out: &mut Vec<u8>) {
        out.put_number(*self);
    }

    #[inline]
    fn load(from: &mut Reader) -> Result<Self, Refusal> {
        Ok(from.number()?)
    }
}

impl Storable for u64 {
    fn store(&self, out: &mut Vec<u8>) {
        out.put(&self.to_le_bytes());
    }

    #[inline]
    fn load(from: &mut Reader) -> Result<Self, Refusal> {
        Ok(Self::from_le_bytes(from.array()?))
    }
}

impl<const N: usize> Storable for [u8; N] {
    fn store(&self, out: &mut Vec<u8>) {
        out.put(self);
    }

    fn load(from: &mut Reader) -> Result<Self, Refusal> {
        Ok(from.array()?)
    }
}

impl Storable for Range<u32> {
    fn store(&self, out: &mut Vec<u8>) {
        (self.start, self.end - self.start).store(out);
    }

    #[inline]
    fn load(from: &mut Reader) -> Result<Self, Refusal> {
        let start = from.number()?;
        Ok(start..start + from.number()?)
    }
}

impl<A: Storable, B: Storable> Storable for (A, B) {
    fn store(&self, out: &mut Vec<u8>) {
        self.0.store(out);
        self.1.store(out);
    }

    #[inline]
    fn load(from: &mut Reader) -> Result<Self, Refusal> {
        Ok((A::load(from)?, B::load(from)?))
    }
}

impl<A: Storable, B: Storable, C: Storable> Storable for (A, B, C) {
    fn store(&self, out: &mut Vec<u8>) {
        self.0.store(out);
        self.1.store(out);
        self.2.store(out);
    }

    fn load(from: &mut Reader) -> Result<Self, Refusal> {
        Ok((A::load(from)?, B::load(from)?, C::load(from)?))
    }
}

impl<T: Storable> Storable for Option<T> {
    fn store(&self, out: &mut Vec<u8>) {
        out.put_option(self.as_ref(), T::store);
    }

    #[inline]
    fn load(from: &mut Reader) -> Result<Self, Refusal> {
        from.option(T::load)
    }
}

impl<T: Storable> Storable for Arc<T> {
    fn store(&self, out: &mut Vec<u8>) {
        T::store(self, out);
    }

    fn load(from: &mut Reader) -> Result<Self, Refusal> {
        T::load(from).map(Self::new)
    }
}

impl<T: Storable> Storable for Arc<[T]> {
    fn store(&self, out: &mut Vec<u8>) {
        out.put_list(self, T::store);
    }

    fn load(from: &mut Reader) -> Result<Self, Refusal> {
        Vec::load(from).map(Self::from)
    }
}

impl<T: Storable> Storable for Vec<T> {
    fn store(&self, out: &mut Vec<u8>) {
        out.put_list(self, T::store);
    }

    fn load(from: &mut Reader) -> Result<Self, Refusal> {
        // Every item takes at least a byte.
        let count = from.count(from.rest().len(), "a snapshot")?;
        let mut items = Self::with_capacity(count);
        for _ in 0..count {
            items.push(T::load(from)?);
        }
        Ok(items)
    }
}

impl<T: Storable + Ord + Clone> Storable for OrdSet<T> {
    fn store(&self, out: &mut Vec<u8>) {
        out.put_count(self.len());
        self.iter().for_each(|item| item.store(out));
    }

    fn load(from: &mut Reader) -> Result<Self, Refusal> {
        Vec::<T>::load(from).map(Self::from_iter)
    }
}

impl<K: Storable + Ord + Clone, V: Storable + Clone> Storable for OrdMap<K, V> {
    fn store(&self, out: &mut Vec<u8>) {
        out.put_count(self.len());
        for (key, value) in self {
            key.store(out);
            value.store(out);
        }
    }

    fn load(from: &mut Reader) -> Result<Self, Refusal> {
        Vec::<(K, V)>::load(from).map(Self::from_iter)
    }
}
