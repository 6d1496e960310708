//! Strict binary encoding: every value has exactly one form, and reading never trusts a length.

use crate::Malformed;

/// Appends values to a buffer.
pub trait Put {
    /// Appends bytes whose length the reader knows.
    fn put(&mut self, bytes: &[u8]);

    /// Appends one byte.
    fn put_byte(&mut self, byte: u8) {
        self.put(&[byte]);
    }

    /// Appends a number, seven bits a byte, lowest first.
    fn put_number(&mut self, number: u32) {
        let mut rest = number;
        while rest >= 0x80 {
            self.put_byte(rest as u8 | 0x80);
            rest >>= 7;
        }
        self.put_byte(rest as u8);
    }

    /// Appends a count of items.
    fn put_count(&mut self, count: usize) {
        self.put_number(u32::try_from(count).unwrap_or(u32::MAX));
    }

    /// Appends bytes after their length.
    fn put_bytes(&mut self, bytes: &[u8]) {
        self.put_count(bytes.len());
        self.put(bytes);
    }

    /// Appends items after their count.
    fn put_list<T>(&mut self, items: &[T], mut each: impl FnMut(&T, &mut Self)) {
        self.put_count(items.len());
        for item in items {
            each(item, self);
        }
    }

    /// Appends a flag, then the item if there is one.
    fn put_option<T>(&mut self, item: Option<T>, some: impl FnOnce(T, &mut Self)) {
        self.put_byte(item.is_some().into());
        if let Some(item) = item {
            some(item, self);
        }
    }
}

impl Put for Vec<u8> {
    fn put(&mut self, bytes: &[u8]) {
        self.extend_from_slice(bytes);
    }

    fn put_byte(&mut self, byte: u8) {
        self.push(byte);
    }
}

/// Reads what [`Put`] wrote, and nothing else.
#[derive(Clone, Debug)]
pub struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    /// Starts at the first of `bytes`.
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    /// What has not been read.
    pub fn rest(&self) -> &'a [u8] {
        self.0
    }

    /// Fails if anything is left over.
    pub fn finish(self) -> Result<(), Malformed> {
        if self.0.is_empty() {
            Ok(())
        } else {
            Err(Malformed::NotCanonical("the end of the input"))
        }
    }

    /// Reads `length` bytes.
    pub fn take(&mut self, length: usize) -> Result<&'a [u8], Malformed> {
        self.0.split_off(..length).ok_or(Malformed::Truncated)
    }

    /// Reads `N` bytes.
    pub fn array<const N: usize>(&mut self) -> Result<[u8; N], Malformed> {
        let (array, rest) = self.0.split_first_chunk().ok_or(Malformed::Truncated)?;
        self.0 = rest;
        Ok(*array)
    }

    /// Reads one byte.
    #[inline]
    pub fn byte(&mut self) -> Result<u8, Malformed> {
        self.0.split_off_first().copied().ok_or(Malformed::Truncated)
    }

    /// Reads a byte that is 0 or 1.
    #[inline]
    pub fn flag(&mut self) -> Result<bool, Malformed> {
        match self.byte()? {
            0 => Ok(false),
            1 => Ok(true),
            _ => Err(Malformed::NotCanonical("a flag")),
        }
    }

    /// Reads a number in its shortest form.
    #[inline]
    pub fn number(&mut self) -> Result<u32, Malformed> {
        let mut number = 0u64;
        for shift in [0, 7, 14, 21, 28] {
            let byte = self.byte()?;
            number |= u64::from(byte & 0x7f) << shift;
            if byte == 0 && shift > 0 {
                return Err(Malformed::NotCanonical("a number"));
            } else if byte < 0x80 {
                return number.try_into().map_err(|_| Malformed::TooLarge("a number"));
            }
        }
        Err(Malformed::TooLarge("a number"))
    }

    /// Reads a count of at most `limit` of `what`.
    pub fn count(&mut self, limit: usize, what: &'static str) -> Result<usize, Malformed> {
        let count = self.number()? as usize;
        if count <= limit { Ok(count) } else { Err(Malformed::TooLarge(what)) }
    }

    /// Reads at most `limit` bytes, after their length.
    pub fn bytes(&mut self, limit: usize, what: &'static str) -> Result<&'a [u8], Malformed> {
        let length = self.count(limit, what)?;
        self.take(length)
    }

    /// Reads at most `limit` bytes of text, after their length.
    pub fn text(&mut self, limit: usize, what: &'static str) -> Result<&'a str, Malformed> {
        str::from_utf8(self.bytes(limit, what)?).map_err(|_| Malformed::NotUtf8)
    }

    /// Reads at most `limit` items, after their count. Memory grows only as items are read.
    pub fn list<T, E: From<Malformed>>(
        &mut self,
        limit: usize,
        what: &'static str,
        mut each: impl FnMut(&mut Self) -> Result<T, E>,
    ) -> Result<Vec<T>, E> {
        (0..self.count(limit, what)?).map(|_| each(self)).collect()
    }

    /// Reads a flag, then an item if it is set.
    pub fn option<T, E: From<Malformed>>(
        &mut self,
        some: impl FnOnce(&mut Self) -> Result<T, E>,
    ) -> Result<Option<T>, E> {
        self.flag()?.then(|| some(self)).transpose()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_survive_a_round_trip() {
        for number in [0, 1, 127, 128, 16_383, 16_384, u32::MAX] {
            let mut bytes = Vec::new();
            bytes.put_number(number);
            assert_eq!(Reader::new(&bytes).number(), Ok(number));
        }
    }

    #[test]
    fn padded_and_oversized_numbers_are_refused() {
        let read = |bytes: &[u8]| Reader::new(bytes).number();
        assert_eq!(read(&[0x81, 0x00]), Err(Malformed::NotCanonical("a number")));
        assert_eq!(read(&[0xff, 0xff, 0xff, 0xff, 0x10]), Err(Malformed::TooLarge("a number")));
        assert_eq!(read(&[0x80]), Err(Malformed::Truncated));
    }
}
