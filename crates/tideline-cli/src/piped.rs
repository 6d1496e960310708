//! An exhibit that comes through a pipe. The pipe may pause for hours, so all of it is read before the
//! home is taken. Meanwhile it lies in a file with no name, under a key that is never written down.

use std::{
    fs::File,
    io::{self, Read, Seek, Write},
    path::Path,
};

use axum::body::{Body, Bytes};
use http_body_util::BodyExt;
use tokio_util::io::ReaderStream;

/// How much is read at a time.
const READ_BYTES: usize = 256 << 10;

/// All that a pipe gave.
pub struct Piped {
    file: File,
    keystream: Keystream,
}

impl Piped {
    /// Reads `pipe` to its end, into `folder`.
    pub fn drain(mut pipe: impl Read, folder: &Path) -> io::Result<Self> {
        let keystream = Keystream(blake3::Hasher::new_keyed(&rand::random()).finalize_xof());
        let (mut file, mut writing) = (tempfile::tempfile_in(folder)?, keystream.clone());
        let mut part = Vec::new();
        while pipe.by_ref().take(READ_BYTES as u64).read_to_end(&mut part)? > 0 {
            file.write_all(&writing.apply(&part))?;
            part.clear();
        }
        file.rewind()?;
        Ok(Self { file, keystream })
    }

    /// The same bytes, as the body of a request.
    pub fn into_body(self) -> Body {
        let Self { file, mut keystream } = self;
        let stored = ReaderStream::with_capacity(tokio::fs::File::from(file), READ_BYTES);
        let stored = Body::from_stream(stored);
        Body::new(stored.map_frame(move |frame| frame.map_data(|part| keystream.apply(&part))))
    }
}

#[derive(Clone)]
struct Keystream(blake3::OutputReader);

impl Keystream {
    /// Encrypts the next bytes, or decrypts them.
    fn apply(&mut self, bytes: &[u8]) -> Bytes {
        let mut outcome = vec![0; bytes.len()];
        self.0.fill(&mut outcome);
        outcome.iter_mut().zip(bytes).for_each(|(mask, byte)| *mask ^= byte);
        outcome.into()
    }
}
