//! A folder outside the home, whose files only a whole recovery phrase opens. `docs/FORMAT.md` gives their bytes.
//!
//! Each file has a random name and a key of its own, which is held for the public half of each phrase. So
//! the home keeps no secret that opens one, no file is ever replaced, and laptops can share a folder.

use std::{
    fs::{self, File},
    io::{self, BufReader, Read, Write},
    path::{Path, PathBuf},
};

use blake3::Hasher;
use tideline_platform::{file, folder, private};

use crate::{
    Error, Home, Rescue, Seed,
    cipher::Cipher,
    disk_key::{ForPapers, random},
    error::At,
    files::if_present,
};

const MAGIC: &[u8; 18] = b"tideline backup 1\n";
const DRAFT_EXTENSION: &str = "draft";
const PART_BYTES: usize = 1 << 20;
/// No frame is longer, whatever a damaged length says.
const FRAME_BYTES: u64 = 2 * PART_BYTES as u64;

/// What opens one file.
pub type FileKey = [u8; 32];

/// What a file is.
#[derive(Clone, Copy, Debug)]
pub enum FileKind {
    /// A history or an exhibit.
    Content,
    /// A list of what one home has written there.
    List,
}

impl FileKind {
    fn extension(self) -> &'static str {
        match self {
            Self::Content => "backup",
            Self::List => "list",
        }
    }
}

/// A file that has been written.
pub struct Finished {
    /// Its name.
    pub name: String,
    /// Its length.
    pub bytes: u64,
    /// What [`BackupFolder::hash_of`] gives for as long as it is sound.
    pub hash: String,
}

/// The folder of one key's backups.
#[derive(Clone, Debug)]
pub struct BackupFolder(pub PathBuf);

impl BackupFolder {
    /// That of `seed` in the folder `chosen`, or `chosen` itself if that is it.
    pub fn within(chosen: &Path, seed: &Seed) -> Self {
        let tag = blake3::derive_key("tideline 8: the name of a backup", seed);
        let name = format!("Tideline backup {}", hex::encode(&tag[..4]));
        Self(if chosen.ends_with(&name) { chosen.into() } else { chosen.join(name) })
    }

    /// Makes it. Nothing else does, so that nothing is written beneath a disk that has been unplugged.
    pub fn make(&self) -> Result<(), Error> {
        let parent = self.0.parent().unwrap_or(&self.0);
        // A new laptop's user may have another number, and must be able to look inside.
        let made =
            fs::create_dir(&self.0).or_else(|it| if self.0.is_dir() { Ok(()) } else { Err(it) });
        made.and_then(|()| sync(parent)).at(&*self.0)
    }

    /// Deletes the drafts that a crash left. It fails if the folder is not there.
    pub fn sweep(&self) -> Result<(), Error> {
        self.names(DRAFT_EXTENSION)?.iter().try_for_each(|name| self.remove(name))
    }

    /// The length of a file, if it is there.
    pub fn bytes_of(&self, name: &str) -> Option<u64> {
        self.0.join(name).metadata().ok().map(|it| it.len())
    }

    /// The hash of a file, if all of it can be read.
    pub fn hash_of(&self, name: &str) -> Option<String> {
        let file = File::open(self.0.join(name)).ok()?;
        Some(Hasher::new().update_reader(file).ok()?.finalize().to_string())
    }

    /// Deletes a file, if it is there.
    pub fn remove(&self, name: &str) -> Result<(), Error> {
        if_present(file::remove(&self.0.join(name))).map(drop).at(&*self.0)
    }

    /// Begins a file that each recovery phrase of `home` will open. Its first part is `label`.
    pub fn begin(&self, home: &Home, label: &[u8]) -> Result<Writer, Error> {
        let papers = home.secrets()?.papers;
        let begin = || {
            let (key, name) = (random()?, hex::encode(random::<16>()?));
            let lock = minicbor::to_vec(ForPapers::of(&key, &papers)?);
            let lock = lock.map_err(|it| io::Error::other(it.to_string()))?;
            let path = self.0.join(name).with_extension(DRAFT_EXTENSION);
            let file = private::create_new(&path, false)?;
            let (cipher, hasher) = (Cipher::with_key(key), Box::default());
            let mut writer = Writer { file, path, cipher, parts: 0, hasher };
            writer.write_bytes(MAGIC)?;
            writer.write_frame(&lock)?;
            writer.write_part(label).map(|()| writer)
        };
        begin().at(&*self.0)
    }

    /// The name of each file of a kind, with its key if this phrase opens it.
    pub fn keys(
        &self,
        kind: FileKind,
        seed: &Seed,
        rescue: &Rescue,
    ) -> Result<Vec<(String, Option<FileKey>)>, Error> {
        let key_of = |name: &str| {
            let (_, lock) = self.open(name).ok()?;
            minicbor::decode::<ForPapers>(&lock).ok()?.open(seed, rescue)?.try_into().ok()
        };
        let names = self.names(kind.extension())?;
        Ok(names.into_iter().map(|name| (name.clone(), key_of(&name))).collect())
    }

    /// How many recovery phrases open a file, if that can be read.
    pub fn phrase_count(&self, name: &str) -> Option<usize> {
        Some(minicbor::decode::<ForPapers>(&self.open(name).ok()?.1).ok()?.paper_count())
    }

    /// Opens a file, and gives its label too.
    pub fn read(&self, name: &str, key: FileKey) -> io::Result<(Vec<u8>, Reader)> {
        let mut reader =
            Reader { file: self.open(name)?.0, cipher: Cipher::with_key(key), parts: 0 };
        Ok((reader.next_part()?.ok_or_else(damaged)?, reader))
    }

    fn open(&self, name: &str) -> io::Result<(BufReader<File>, Vec<u8>)> {
        let mut file = BufReader::new(File::open(self.0.join(name))?);
        let mut magic = *MAGIC;
        file.read_exact(&mut magic)?;
        let lock = if magic == *MAGIC { read_frame(&mut file)? } else { return Err(damaged()) };
        Ok((file, lock))
    }

    fn names(&self, extension: &str) -> Result<Vec<String>, Error> {
        let entries = fs::read_dir(&self.0).and_then(Iterator::collect::<io::Result<Vec<_>>>);
        let names =
            entries.at(&*self.0)?.into_iter().filter_map(|it| it.file_name().into_string().ok());
        // macOS leaves a hidden twin of each file on a stick.
        let is_wanted = |name: &String| name.split_once('.').is_some_and(|it| it.1 == extension);
        Ok(names.filter(is_wanted).collect())
    }
}

/// A file that is being written, and is deleted unless it is finished.
pub struct Writer {
    file: File,
    path: PathBuf,
    cipher: Cipher,
    parts: u64,
    hasher: Box<Hasher>,
}

impl Writer {
    /// Adds `bytes`.
    pub fn write(&mut self, bytes: &[u8]) -> Result<(), Error> {
        bytes.chunks(PART_BYTES).try_for_each(|part| self.write_part(part)).at(&*self.path)
    }

    /// The name that it will have once it is finished.
    pub fn name(&self, kind: FileKind) -> String {
        let whole = self.path.with_extension(kind.extension());
        whole.file_name().unwrap_or_default().display().to_string()
    }

    /// Makes it durable.
    pub fn finish(mut self, kind: FileKind) -> Result<Finished, Error> {
        let whole = self.path.with_extension(kind.extension());
        let mut finish = || {
            // An empty part shows that nothing has been cut off.
            self.write_part(&[]).and_then(|()| self.file.sync_all())?;
            file::rename(&self.path, &whole)?;
            sync(whole.parent().unwrap_or(&whole))?;
            self.file.metadata()
        };
        let bytes = finish().at(&*whole)?.len();
        Ok(Finished { name: self.name(kind), bytes, hash: self.hasher.finalize().to_string() })
    }

    fn write_part(&mut self, part: &[u8]) -> io::Result<()> {
        let encrypted = self.cipher.for_purpose(&self.parts.to_le_bytes()).encrypt(part)?;
        self.parts += 1;
        self.write_frame(&encrypted)
    }

    fn write_frame(&mut self, frame: &[u8]) -> io::Result<()> {
        self.write_bytes(&[&(frame.len() as u32).to_le_bytes(), frame].concat())
    }

    fn write_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.hasher.update(bytes);
        self.file.write_all(bytes)
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        _ = fs::remove_file(&self.path);
    }
}

/// A file that is being read.
pub struct Reader {
    file: BufReader<File>,
    cipher: Cipher,
    parts: u64,
}

impl Reader {
    /// The next bytes, or nothing at the end. Damage fails with [`io::ErrorKind::InvalidData`].
    pub fn next_part(&mut self) -> io::Result<Option<Vec<u8>>> {
        let cipher = self.cipher.for_purpose(&self.parts.to_le_bytes());
        self.parts += 1;
        let part = cipher.decrypt(read_frame(&mut self.file)?).ok_or_else(damaged)?;
        Ok(Some(part).filter(|it| !it.is_empty()))
    }
}

/// One that is cut short comes back short, and so does not decrypt.
fn read_frame(from: &mut impl Read) -> io::Result<Vec<u8>> {
    let mut take = |bytes| {
        let mut taken = Vec::new();
        from.by_ref().take(bytes).read_to_end(&mut taken).map(|_| taken)
    };
    let length = take(4)?.try_into().map_or(0, u32::from_le_bytes);
    take(FRAME_BYTES.min(length.into()))
}

fn damaged() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "the file is damaged")
}

/// Some network drives cannot sync a folder.
fn sync(path: &Path) -> io::Result<()> {
    use io::ErrorKind::{InvalidInput, Unsupported};
    folder::sync(path).or_else(|it| {
        if matches!(it.kind(), InvalidInput | Unsupported) { Ok(()) } else { Err(it) }
    })
}
