//! A small table of answers that would be slow to work out again.

/// Remembers a value for some numbers. Each has one slot, and displaces whatever was there, so a
/// look-up waits on memory once at most.
pub(crate) struct Memo<T> {
    /// None, or a power of two.
    slots: Vec<Option<(u32, T)>>,
}

impl<T> Default for Memo<T> {
    /// One that remembers nothing.
    fn default() -> Self {
        Self { slots: Vec::new() }
    }
}

impl<T: Copy> Memo<T> {
    /// One with at least so many slots.
    pub fn with_room(slots: usize) -> Self {
        Self { slots: vec![None; slots.next_power_of_two()] }
    }

    pub fn room(&self) -> usize {
        self.slots.len()
    }

    #[inline]
    pub fn get(&self, number: u32) -> Option<T> {
        let (held, value) = (*self.slots.get(self.slot_of(number))?)?;
        (held == number).then_some(value)
    }

    #[inline]
    pub fn put(&mut self, number: u32, value: T) {
        let slot = self.slot_of(number);
        if let Some(slot) = self.slots.get_mut(slot) {
            *slot = Some((number, value));
        }
    }

    /// Multiplying by the golden ratio spreads numbers that are evenly spaced.
    #[inline]
    fn slot_of(&self, number: u32) -> usize {
        ((u64::from(number.wrapping_mul(0x9e37_79b9)) * self.slots.len() as u64) >> 32) as usize
    }
}
