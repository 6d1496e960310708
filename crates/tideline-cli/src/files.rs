//! A user's own files: writing one whole or not at all, and what to say if one cannot be used.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
};

use tempfile::TempPath;
use tideline_api::{Kind, Problem};
use tideline_platform::{file, folder, private};

use crate::leftovers::{HIDDEN_PREFIX, Leftovers, VISIBLE_PREFIX};

const SYNCS_AT_ONCE: usize = 16;

/// A file for a user, which gets its name only once it is whole. If it is dropped, nothing has changed.
pub struct Draft {
    file: File,
    /// Its passing name, if it needs one. A file with none vanishes even if the process is killed.
    passing: Option<TempPath>,
    target: PathBuf,
    may_replace: bool,
}

/// A [`Draft`] that is whole on the disk, and has only to be given its name.
pub struct Finished {
    whole: Whole,
    target: PathBuf,
    may_replace: bool,
}

enum Whole {
    /// It lasts only while it is open.
    Nameless(File),
    /// It is closed, since an export can have more files than may be open at once.
    Named(TempPath),
}

impl Draft {
    /// Begins a file that only this user may read, under a name that nothing has yet.
    pub fn of_new(target: &Path) -> Result<Self, Problem> {
        require_absent(target)?;
        Leftovers::lock().enter(folder_of(target))?;
        match file::nameless(folder_of(target)) {
            Some(file) => {
                Ok(Self { file, passing: None, target: target.to_owned(), may_replace: false })
            }
            None => Self::beside(target, false),
        }
    }

    /// The same for one of many. It has a passing name, so that giving it its own takes no wait for the disk.
    pub fn among_many(target: &Path) -> Result<Self, Problem> {
        require_absent(target).and_then(|()| Self::beside(target, false))
    }

    /// Finishes many, with several waits for the disk at once.
    pub fn finish_all(mut drafts: Vec<Self>) -> Result<Vec<Finished>, Problem> {
        let share = drafts.len().div_ceil(SYNCS_AT_ONCE);
        std::thread::scope(|scope| {
            let mut threads = Vec::new();
            while !drafts.is_empty() {
                let some = drafts.split_off(drafts.len().saturating_sub(share));
                threads.push(scope.spawn(|| Vec::from_iter(some.into_iter().map(Self::finish))));
            }
            threads.into_iter().flat_map(|it| it.join().expect("a sync does not panic")).collect()
        })
    }

    /// Begins a file that takes the place and the permissions of any that is there.
    pub fn replacing(target: &Path) -> Result<Self, Problem> {
        if target.is_dir() {
            return Err(file_problem(target, &io::ErrorKind::IsADirectory.into()));
        }
        let draft = Self::beside(target, true)?;
        if let Some(passing) = &draft.passing {
            // There may be no such file, and a stick's file system may have no permissions to set.
            _ = private::copy_permissions(target, passing);
        }
        Ok(draft)
    }

    /// Only a new file is private.
    fn beside(target: &Path, may_replace: bool) -> Result<Self, Problem> {
        let mut leftovers = Leftovers::lock();
        leftovers.enter(folder_of(target))?;
        let file = tempfile::Builder::new()
            .prefix(if may_replace { HIDDEN_PREFIX } else { VISIBLE_PREFIX })
            .make_in(folder_of(target), |path| private::create_new(path, !may_replace));
        let file = file.map_err(|error| file_problem(target, &error))?;
        leftovers.add(file.path());
        let (file, passing) = file.into_parts();
        Ok(Self { file, passing: Some(passing), target: target.to_owned(), may_replace })
    }

    pub fn write(&mut self, bytes: &[u8]) -> Result<(), Problem> {
        self.file.write_all(bytes).map_err(|error| file_problem(&self.target, &error))
    }

    /// Another handle, by which to read what has been written.
    pub fn reopen(&self) -> Result<File, Problem> {
        self.passing
            .as_ref()
            .map_or_else(|| file::reopen(&self.file), File::open)
            .map_err(|error| file_problem(&self.target, &error))
    }

    /// Waits for the disk.
    pub fn finish(self) -> Result<Finished, Problem> {
        let Self { file, passing, target, may_replace } = self;
        file.sync_all().map_err(|error| file_problem(&target, &error))?;
        Ok(Finished {
            whole: passing.map_or(Whole::Nameless(file), Whole::Named),
            target,
            may_replace,
        })
    }
}

impl Finished {
    /// Gives the file its name durably, since a stick may be pulled out the moment that a command ends.
    pub fn publish(self) -> Result<(), Problem> {
        Self::publish_all(vec![self])
    }

    /// The same for many, with one wait for each folder.
    pub fn publish_all(files: Vec<Self>) -> Result<(), Problem> {
        Self::publish_by(files, Self::rename)
    }

    /// The same for those whose target `is_as_found`, which is asked with the place where that file is now.
    /// The rest are dropped, and their targets are returned.
    pub fn publish_sparing(
        files: Vec<Self>,
        is_as_found: impl Fn(&Path, &Path) -> bool,
    ) -> Result<Vec<PathBuf>, Problem> {
        let mut spared = Vec::new();
        Self::publish_by(files, |file| {
            let target = file.target.clone();
            let is_replaced = file.replace_if(|place| is_as_found(&target, place))?;
            spared.extend((!is_replaced).then_some(target));
            Ok(())
        })?;
        Ok(spared)
    }

    fn publish_by(
        files: Vec<Self>,
        name: impl FnMut(Self) -> Result<(), Problem>,
    ) -> Result<(), Problem> {
        let folders = BTreeSet::from_iter(files.iter().map(|it| folder_of(&it.target).to_owned()));
        let _uninterrupted = Leftovers::lock();
        files.into_iter().try_for_each(name)?;
        folders.iter().try_for_each(|folder| sync_folder(folder))
    }

    /// A save can come between any look at the target and a rename. So the two files change places, and the old one
    /// is looked at again where nobody saves to it.
    fn replace_if(mut self, is_as_found: impl Fn(&Path) -> bool) -> Result<bool, Problem> {
        self.may_replace = self.target.symlink_metadata().is_ok();
        if !is_as_found(&self.target) {
            return Ok(false);
        }
        let (Whole::Named(passing), true) = (&self.whole, self.may_replace) else {
            return match self.rename() {
                Err(Problem { kind: Kind::Conflict, .. }) => Ok(false),
                outcome => outcome.map(|()| true),
            };
        };
        let stamp = |it: &Path| it.metadata().and_then(|it| Ok((it.len(), it.modified()?))).ok();
        let own = stamp(passing);
        if file::exchange(passing, &self.target).is_err() {
            return self.rename().map(|()| true);
        } else if is_as_found(passing) {
            return Ok(true);
        }
        // If yet another save has come meanwhile, that is the one to keep.
        let undone =
            file::exchange(passing, &self.target).and_then(|()| match stamp(passing) == own {
                true => Ok(()),
                false => file::exchange(passing, &self.target),
            });
        undone
            .or_else(|_| fs::rename(passing, &self.target))
            .map_err(|it| file_problem(&self.target, &it))?;
        Ok(false)
    }

    fn rename(self) -> Result<(), Problem> {
        let Self { whole, target, may_replace } = self;
        let path = match whole {
            Whole::Named(path) => path,
            Whole::Nameless(file) => {
                let linked = file::name(&file, &target);
                // Its count of names must be durable too.
                let synced = linked.and_then(|()| file.sync_all());
                return synced.map_err(|error| file_problem(&target, &error));
            }
        };
        let named =
            if may_replace { path.persist(&target) } else { path.persist_noclobber(&target) };
        // The file systems of some sticks cannot rename exclusively.
        let named = named.or_else(|refusal| match target.symlink_metadata() {
            Ok(_) => Err(refusal),
            Err(_) => refusal.path.persist(&target),
        });
        named.map_err(|refusal| file_problem(&target, &refusal.error))
    }
}

/// Makes a folder and those above it, durably.
pub fn make_folder(folder: &Path) -> Result<(), Problem> {
    let is_missing = |it: &&Path| !it.as_os_str().is_empty() && !it.is_dir();
    let missing = Vec::from_iter(folder.ancestors().take_while(is_missing));
    fs::create_dir_all(folder).map_err(|error| file_problem(folder, &error))?;
    missing.into_iter().try_for_each(|made| sync_folder(folder_of(made)))
}

fn require_absent(target: &Path) -> Result<(), Problem> {
    match target.symlink_metadata() {
        Ok(_) => Err(file_problem(target, &io::ErrorKind::AlreadyExists.into())),
        Err(_) => Ok(()),
    }
}

fn sync_folder(folder: &Path) -> Result<(), Problem> {
    use io::ErrorKind::{InvalidInput, PermissionDenied, Unsupported};
    match folder::sync(folder) {
        // Some file systems cannot sync a folder, and a drop box cannot be opened.
        Err(error) if matches!(error.kind(), InvalidInput | PermissionDenied | Unsupported) => {
            Ok(())
        }
        outcome => outcome.map_err(|error| file_problem(folder, &error)),
    }
}

pub fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|it| !it.as_os_str().is_empty()).unwrap_or(".".as_ref())
}

/// The cause of `error`, with what to try.
pub fn file_problem(path: &Path, error: &io::Error) -> Problem {
    let (kind, hint) = match error.kind() {
        io::ErrorKind::InvalidData => {
            let cause = format!("{} is not valid UTF-8", path.display());
            return Kind::Invalid.because(cause, "convert it, for instance with `iconv -t UTF-8`");
        }
        io::ErrorKind::AlreadyExists => {
            (Kind::Conflict, "choose another name, or delete that file")
        }
        io::ErrorKind::StorageFull => (Kind::DiskFull, "free some space there and try again"),
        _ => (Kind::Failed, "check the path, and that you may use it"),
    };
    kind.because(format!("cannot use {}: {error}", path.display()), hint)
}
