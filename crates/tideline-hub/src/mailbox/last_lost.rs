//! Who posted the last parcels that a mailbox has lost.
//!
//! The [marks](super::losses) of an audience go with its last parcel. After a quiet month, the late parcel
//! of someone who was removed would then pass for lost work. So each mailbox keeps a mark for each of a few
//! posters, and one under an empty name for all the others.

use rusqlite::{Connection, Result, params};
use tideline_core::Key;
use tideline_mailbox::wire::{Collect, PosterHint, Serial, poster_hint};

use crate::limits;

/// Notes that a poster's parcels through `serial` are lost. The mailbox's own mark must not say so yet.
pub(super) fn note(database: &Connection, mailbox: i64, poster: Key, serial: Serial) -> Result<()> {
    database
        .prepare_cached("INSERT OR IGNORE INTO last_lost SELECT row, x'', lost_through FROM mailboxes WHERE row = ?")?
        .execute([mailbox])?;
    let mut raise = database.prepare_cached(
        "INSERT INTO last_lost VALUES (?1, ?2, ?3) ON CONFLICT DO UPDATE SET through = max(through, ?3)",
    )?;
    raise.execute(params![mailbox, poster_hint(poster), serial])?;
    let mut forget = database.prepare_cached(
        "DELETE FROM last_lost WHERE mailbox = ?1 AND poster IN (
             SELECT poster FROM last_lost WHERE mailbox = ?1 AND poster != x''
             ORDER BY through DESC LIMIT -1 OFFSET ?2) RETURNING through",
    )?;
    let forgotten =
        forget.query_map(params![mailbox, limits::LAST_LOST_POSTERS], |row| row.get(0))?;
    for through in forgotten.collect::<Result<Vec<Serial>>>()? {
        raise.execute(params![mailbox, b"", through])?;
    }
    Ok(())
}

/// How far parcels have been lost whose posters the caller may take for members, if that has been noted.
pub(super) fn of_members(
    database: &Connection,
    mailbox: i64,
    collect: &Collect,
) -> Result<Option<Serial>> {
    let is_no_member = |hint: PosterHint| {
        collect.removed.contains(&hint)
            || !(collect.posters.is_empty() || collect.posters.contains(&hint))
    };
    let mut marks =
        database.prepare_cached("SELECT poster, through FROM last_lost WHERE mailbox = ?")?;
    let marks = marks.query_map([mailbox], |row| row.try_into())?;
    let mut marks = marks.collect::<Result<Vec<(Vec<u8>, Serial)>>>()?;
    marks.retain(|(poster, _)| !poster[..].try_into().is_ok_and(is_no_member));
    Ok(marks.into_iter().map(|(_, through)| through).max())
}
