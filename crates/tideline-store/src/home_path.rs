//! Paths that keep to the folder which was opened as the home.
//!
//! A home is often on an encrypted volume, and its path leads elsewhere once that is closed: to the
//! plain disk, to another home, or to another mount of the same files, on which our locks mean nothing.
//! So the store uses no plain path, and a [`HomePath`] keeps two rules.
//!
//! 1. Every call goes to the folder that was opened. Where the system has no way to say that, the call
//!    is refused unless the home's path has just led there.
//! 2. Nothing is changed, or called saved, unless the home is [in place](HomePath::is_in_place).

use std::{
    ffi::OsStr,
    fs::{self, File, Metadata, OpenOptions},
    io,
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex, MutexGuard, PoisonError, Weak,
        atomic::{AtomicBool, Ordering},
    },
};

use tideline_platform::{
    file,
    folder::{self, Folder},
    identity::Status,
    private,
};

use crate::{Error, home_lock::Lock};

/// The folder that was opened.
#[derive(Debug)]
struct Root {
    folder: Folder,
    /// Where the user has it.
    path: PathBuf,
    pinned_path: Option<PathBuf>,
    /// Its lock, while this process has that.
    lock: Mutex<Weak<Lock>>,
    /// Whether it has ever been found out of place. Others may have changed it since, so that is for good.
    has_strayed: AtomicBool,
}

/// A file or folder in a home.
#[derive(Clone, Debug)]
pub struct HomePath {
    root: Arc<Root>,
    within: PathBuf,
}

impl HomePath {
    /// Holds on to the folder that the absolute `path` leads to now.
    pub(crate) fn of_folder(path: &Path) -> io::Result<Self> {
        let folder = Folder::open(path)?;
        let pinned_path = folder.pinned_path();
        let root = Root {
            folder,
            path: path.to_owned(),
            pinned_path,
            lock: Mutex::default(),
            has_strayed: false.into(),
        };
        Ok(Self { root: Arc::new(root), within: PathBuf::new() })
    }

    /// Its path, to show to a person or another program. It may have come to lead elsewhere.
    pub fn shown(&self) -> PathBuf {
        self.under(&self.root.path)
    }

    /// The path by which to read it now. It is good only while this value lives.
    pub fn for_reading(&self) -> io::Result<PathBuf> {
        match &self.root.pinned_path {
            Some(pinned) => Ok(self.under(pinned)),
            None => self.for_changing(),
        }
    }

    /// The path by which to change it now, likewise.
    pub fn for_changing(&self) -> io::Result<PathBuf> {
        self.require_in_place().map_err(io::Error::other)?;
        Ok(self.under(self.root.pinned_path.as_ref().unwrap_or(&self.root.path)))
    }

    /// Whether the home's path has always led to the folder that was opened, and any lock on it has kept others out.
    fn is_in_place(&self) -> bool {
        let (Root { folder, path, has_strayed, .. }, lock) = (&*self.root, self.lock().upgrade());
        if !(folder.is_at(path) && lock.is_none_or(|it| it.is_intact(path))) {
            has_strayed.store(true, Ordering::Relaxed);
        }
        !has_strayed.load(Ordering::Relaxed)
    }

    pub(crate) fn require_in_place(&self) -> Result<(), Error> {
        if self.is_in_place() { Ok(()) } else { Err(Error::Displaced(self.root.path.clone())) }
    }

    /// Has the home count as in place only while `lock` is intact, for as long as that is held.
    pub(crate) fn depend_on(&self, lock: &Arc<Lock>) {
        *self.lock() = Arc::downgrade(lock);
    }

    fn lock(&self) -> MutexGuard<'_, Weak<Lock>> {
        self.root.lock.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn under(&self, root: &Path) -> PathBuf {
        if self.within.as_os_str().is_empty() { root.to_owned() } else { root.join(&self.within) }
    }

    fn at(&self, within: PathBuf) -> Self {
        Self { root: Arc::clone(&self.root), within }
    }

    /// What has this name in this folder.
    pub fn join(&self, name: impl AsRef<Path>) -> Self {
        self.at(self.within.join(name))
    }

    /// The file beside it that has this extension instead.
    pub fn with_extension(&self, extension: impl AsRef<OsStr>) -> Self {
        self.at(self.within.with_extension(extension))
    }

    /// The file beside it whose name goes on with `ending`.
    pub(crate) fn with_ending(&self, ending: &str) -> Self {
        let mut within = self.within.clone();
        within.as_mut_os_string().push(ending);
        self.at(within)
    }

    /// The folder that it is in, or the home itself.
    pub(crate) fn parent(&self) -> Self {
        self.at(self.within.parent().unwrap_or(&self.within).to_owned())
    }

    /// Its own name.
    pub(crate) fn name(&self) -> &Path {
        self.within.file_name().unwrap_or_default().as_ref()
    }

    /// As [`Path::metadata`].
    pub fn metadata(&self) -> io::Result<Metadata> {
        self.for_reading()?.metadata()
    }

    /// What tells it from a copy.
    pub(crate) fn status(&self) -> io::Result<Status> {
        Status::at(&self.for_reading()?)
    }

    /// As [`Path::exists`].
    pub fn exists(&self) -> bool {
        self.metadata().is_ok()
    }

    pub(crate) fn try_exists(&self) -> io::Result<bool> {
        self.for_reading()?.try_exists()
    }

    pub(crate) fn is_file(&self) -> bool {
        self.metadata().is_ok_and(|it| it.is_file())
    }

    /// Opens it only to read.
    pub fn open(&self) -> io::Result<File> {
        File::open(self.for_reading()?)
    }

    pub(crate) fn read(&self) -> io::Result<Vec<u8>> {
        fs::read(self.for_reading()?)
    }

    /// All that is in this folder.
    pub(crate) fn list(&self) -> io::Result<Vec<Self>> {
        fs::read_dir(self.for_reading()?)?.map(|entry| Ok(self.join(entry?.file_name()))).collect()
    }

    /// Opens it to write.
    pub fn open_with(&self, options: &OpenOptions) -> io::Result<File> {
        options.open(self.for_changing()?)
    }

    /// Opens it to write, and makes it for this user only if it is absent.
    pub(crate) fn create(&self) -> io::Result<File> {
        self.open_with(&private::file())
    }

    pub(crate) fn rename(&self, to: &Self) -> io::Result<()> {
        file::rename(&self.for_changing()?, &to.for_reading()?)
    }

    /// Gives it a second name.
    pub(crate) fn link(&self, to: &Self) -> io::Result<()> {
        fs::hard_link(self.for_reading()?, to.for_changing()?)
    }

    pub(crate) fn remove(&self) -> io::Result<()> {
        file::remove(&self.for_changing()?)
    }

    /// Makes this folder and those that it is in, durably and for this user only.
    pub(crate) fn make_folder(&self) -> io::Result<()> {
        if self.metadata().is_ok_and(|it| it.is_dir()) {
            return Ok(());
        } else if !self.within.as_os_str().is_empty() {
            self.parent().make_folder()?;
        }
        private::make_folder(&self.for_changing()?)?;
        self.sync_parent()
    }

    /// Makes its name, or the absence of that, durable.
    pub(crate) fn sync_parent(&self) -> io::Result<()> {
        folder::sync(&self.parent().for_changing()?)
    }
}
