//! The promises that every system's answers must keep. `make test-windows` runs these under Wine too.

use std::{
    fs::{self, File, TryLockError},
    io::{self, Write},
    net::{TcpListener, TcpStream},
    thread,
    time::{Duration, Instant},
};

use tempfile::tempdir;
use tideline_platform::{
    file,
    folder::{self, Folder},
    identity::{FileId, Status},
    private::{self, Owner},
    socket_owner::is_own_users,
    sqlite,
};

fn is_refused(outcome: Result<(), TryLockError>) -> bool {
    matches!(outcome, Err(TryLockError::WouldBlock))
}

#[test]
fn a_folders_lock_keeps_others_out_of_that_folder_alone_and_leaves_nothing_in_it() -> io::Result<()>
{
    let [root, elsewhere] = [tempdir()?, tempdir()?];
    let (one, other) = (Folder::open(root.path())?, folder::latch(root.path())?);
    one.lockable().lock()?;
    one.lockable().try_lock()?;
    assert!(is_refused(other.try_lock()) && is_refused(other.try_lock_shared()));
    folder::latch(elsewhere.path())?.try_lock()?;

    one.lockable().try_lock_shared()?;
    other.try_lock_shared()?;
    assert!(is_refused(other.try_lock()));
    drop(one);
    other.try_lock()?;
    assert!(fs::read_dir(root.path())?.next().is_none());
    Ok(())
}

#[test]
fn a_locked_file_can_be_read_and_copied() -> io::Result<()> {
    let root = tempdir()?;
    let path = root.path().join("lock");
    fs::write(&path, "held")?;
    let latch = file::latch(private::file().open(&path)?);
    latch.try_lock()?;
    assert!(is_refused(file::latch(File::open(&path)?).try_lock_shared()));
    assert_eq!(fs::read_to_string(&path)?, "held");
    fs::copy(&path, root.path().join("backup")).map(drop)
}

#[test]
fn a_locked_database_keeps_out_sqlite_but_not_a_reader_of_its_bytes()
-> Result<(), Box<dyn std::error::Error>> {
    let root = tempdir()?;
    let path = root.path().join("db");
    let write = || {
        let database = sqlite::open(&path, Default::default())?;
        database.execute_batch("PRAGMA busy_timeout = 0; CREATE TABLE t (a); DROP TABLE t")
    };
    write()?;
    let lock = private::file().open(&path)?;
    file::set_locked(&lock, true)?;
    assert!(write().is_err() && fs::read(&path)?.starts_with(b"SQLite"));
    file::set_locked(&lock, false)?;
    Ok(write()?)
}

#[test]
fn a_file_and_its_name_can_be_made_durable_by_a_reader() -> io::Result<()> {
    let root = tempdir()?;
    let path = root.path().join("file");
    fs::write(&path, "saved")?;
    file::sync_by_reader(&File::open(path)?)?;
    folder::sync(root.path())?;
    assert!(folder::sync(&root.path().join("absent")).is_err());
    Ok(())
}

#[test]
fn a_file_that_a_scanner_has_open_for_a_moment_is_replaced_all_the_same() -> io::Result<()> {
    let root = tempdir()?;
    let [old, new] = ["old", "new"].map(|it| root.path().join(it));
    fs::write(&old, "old").and_then(|()| fs::write(&new, "new"))?;
    let scanner = file::undeletable(File::options().read(true)).open(&old)?;
    thread::spawn(move || {
        thread::sleep(Duration::from_millis(50));
        drop(scanner);
    });
    file::rename(&new, &old)?;
    assert_eq!(fs::read_to_string(old)?, "new");
    Ok(())
}

#[test]
fn a_file_is_itself_under_another_name_and_its_copy_is_not() -> io::Result<()> {
    let root = tempdir()?;
    let [first, second, link, copy] =
        ["first", "second", "link", "copy"].map(|it| root.path().join(it));
    fs::write(&first, "witness")?;
    let made = Status::of(&File::open(&first)?)?;
    file::rename(&first, &second)?;
    fs::hard_link(&second, &link).and_then(|()| fs::copy(&second, &copy))?;
    let (linked, copied) = (Status::at(&link)?, Status::at(&copy)?);
    assert_eq!((linked.id, linked.number, linked.name_count), (made.id, made.number, 2));
    assert!(copied.id != made.id && copied.number != made.number && copied.bytes == made.bytes);
    assert!(copied.change_mark >= made.change_mark && FileId::at(&copy)? == copied.id);
    Ok(())
}

#[test]
fn a_folder_that_is_held_cannot_be_swapped_unnoticed() -> io::Result<()> {
    let root = tempdir()?;
    let [path, away] = ["home", "away"].map(|it| root.path().join(it));
    fs::create_dir(&path)?;
    let folder = Folder::open(&path)?;
    let is_swapped = fs::rename(&path, &away).and_then(|()| fs::create_dir(&path)).is_ok();
    assert_eq!((folder.is_at(&path), is_swapped), (cfg!(windows), cfg!(unix)));
    assert!(folder.pinned_path().is_none_or(|it| folder.is_at(&it)));
    Ok(())
}

#[test]
fn what_is_made_private_is_ours_and_closed_to_others_in_a_folder_that_is_not() -> io::Result<()> {
    let root = tempdir()?;
    let [folder, file] = ["folder", "file"].map(|it| root.path().join(it));
    private::make_folder(&folder).and_then(|()| private::make_folder(&folder))?;
    private::create_new(&file, true)?;
    for path in [&folder, &file] {
        assert!(!private::is_open_to_others(path)? && Owner::of(path)?.is_us());
    }
    assert!(private::create_new(&file, true).is_err());
    let systems_own = if cfg!(windows) { r"C:\Windows" } else { "/usr" };
    assert!(private::is_open_to_others(systems_own.as_ref())?);
    Ok(())
}

#[test]
fn a_connection_of_our_own_is_vouched_for_and_no_other() -> io::Result<()> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let near = listener.local_addr()?;
    let mut browser = TcpStream::connect(near)?;
    browser.write_all(b"GET")?;
    let (_accepted, far) = listener.accept()?;
    assert!(is_own_users(near, far, Instant::now()));
    assert!(!is_own_users(near, (far.ip(), 1).into(), Instant::now()));
    Ok(())
}
