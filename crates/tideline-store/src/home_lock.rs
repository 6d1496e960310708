//! The lock that gives a home one writer.

use std::{
    fs::TryLockError,
    path::Path,
    thread,
    time::{Duration, Instant},
};

use tideline_platform::{
    file::{Latch, latch, undeletable},
    folder::Folder,
    identity::{FileId, Status},
    private,
};

use crate::{
    HomePath,
    error::{At, Error},
    home::{BLOBS, DOSSIERS, RECORDS},
};

const FILE: &str = "lock";
const RETRY: Duration = Duration::from_millis(5);

/// A lock on the file `lock` and on the folder of the logs. If only the file were locked, a second
/// process would get in once that was deleted.
#[derive(Debug)]
pub(crate) struct Lock {
    file: Latch,
    file_id: FileId,
    logs: Folder,
    /// The home's other folders, any of which may be a volume of its own.
    others: Vec<(&'static str, Folder)>,
}

impl Lock {
    /// Waits up to `patience` for it. A home that `is_anothers` is refused once it is known to be free,
    /// so that another user may still learn that it is in use, and have its peer do the work.
    pub fn take(home: &HomePath, is_anothers: bool, patience: Duration) -> Result<Self, Error> {
        let path = home.join(FILE);
        let file = match path.open_with(undeletable(private::file().create(!is_anothers))) {
            Err(_) if is_anothers => return Err(Error::OtherUser(home.shown())),
            opened => opened.at(&path)?,
        };
        let open = |name| Folder::open(&home.join(name).for_reading()?);
        let lock = Self {
            file_id: Status::of(&file).at(&path)?.id,
            file: latch(file),
            logs: open(DOSSIERS).at(home)?,
            others: [RECORDS, BLOBS].iter().filter_map(|&it| Some((it, open(it).ok()?))).collect(),
        };
        let started = Instant::now();
        while let Err(refusal) = lock.handles().into_iter().try_for_each(Latch::try_lock) {
            match refusal {
                TryLockError::Error(error) => return Err(error).at(&path),
                _ if started.elapsed() >= patience => return Err(Error::InUse(home.shown())),
                TryLockError::WouldBlock => thread::sleep(RETRY),
            }
        }
        if is_anothers { Err(Error::OtherUser(home.shown())) } else { Ok(lock) }
    }

    /// Whether it keeps others out of the home at `home`, and each of that home's folders is the one that
    /// was found. A folder that was deleted can be filled again from memory. One that has only gone away
    /// would come back, and hide whatever had been saved in its place.
    pub fn is_intact(&self, home: &Path) -> bool {
        let has_file = || FileId::at(&home.join(FILE)).is_ok_and(|it| it == self.file_id);
        (self.logs.is_at(&home.join(DOSSIERS)) || self.logs.is_deleted() && has_file())
            && self.others.iter().all(|(name, it)| it.is_at(&home.join(name)) || it.is_deleted())
    }

    pub fn release(&self) {
        self.handles().iter().for_each(|file| _ = file.unlock());
    }

    fn handles(&self) -> [&Latch; 2] {
        [&self.file, self.logs.lockable()]
    }
}

impl Drop for Lock {
    fn drop(&mut self) {
        // Closing is not enough: a child that another thread is starting shares them for a moment.
        self.release();
    }
}
