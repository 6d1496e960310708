//! A small value that the home keeps as one record, and that tasks can wait on.

use std::{
    fmt::Display,
    str::FromStr,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering},
    },
};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::DeserializeOwned};
use tideline_store::{Found, Home, Record, Records, record};
use tokio::sync::{Mutex, watch};

use crate::Problem;

/// A record, which is read when it is first wanted. If the disk loses it after that, the next change puts it back.
/// One that was lost before has the default value, and [is lost](Kept::is_lost) until the user accepts that.
pub(crate) struct Kept<T> {
    records: Records,
    record: Record<'static>,
    value: OnceLock<watch::Sender<Arc<T>>>,
    is_lost: Arc<AtomicBool>,
    /// Told of each change.
    changes: watch::Sender<()>,
    /// Held from reading the record until writing it.
    turn: Arc<Mutex<()>>,
}

impl<T> Kept<T>
where
    T: Clone + Default + PartialEq + Serialize + DeserializeOwned + Send + Sync + 'static,
{
    pub fn new(home: &Home, record: Record<'static>, changes: &watch::Sender<()>) -> Self {
        Self {
            records: home.records(),
            record,
            value: OnceLock::new(),
            is_lost: Arc::default(),
            changes: changes.clone(),
            turn: Arc::default(),
        }
    }

    pub fn get(&self) -> Arc<T> {
        self.value().borrow().clone()
    }

    /// Whether it once had a value that nothing has now.
    pub fn is_lost(&self) -> bool {
        self.value();
        self.is_lost.load(Ordering::Relaxed)
    }

    /// Goes on without that value.
    pub async fn accept_loss(&self) -> Result<(), Problem> {
        if self.is_lost() {
            self.revise(|_| ()).await?;
            let (records, name) = (self.records.clone(), self.record.to_string());
            let forget = move || records.remove(record::LOST.of(&name));
            tokio::task::spawn_blocking(forget).await.map_err(Problem::unexpected)??;
            self.is_lost.store(false, Ordering::Relaxed);
        }
        Ok(())
    }

    /// Changes it durably. Nothing sees the new value before that, and dropping this future does not stop it.
    pub async fn revise<R: Send + 'static>(
        &self,
        change: impl FnOnce(&mut T) -> R + Send + 'static,
    ) -> Result<R, Problem> {
        let turn = self.turn.clone().lock_owned().await;
        let (records, record, shown) = (self.records.clone(), self.record, self.value().clone());
        let (changes, is_lost) = (self.changes.clone(), self.is_lost.clone());
        let revise = move || {
            let _turn = turn;
            // What a disk failed to read once must not be taken for nothing, and overwritten.
            let (stored, name) = (find(&records, record)?, record.to_string());
            let before = match &stored {
                Found::Intact(bytes) => serde_json::from_slice(bytes).unwrap_or_default(),
                _ => T::clone(&shown.borrow()),
            };
            let mut after = before.clone();
            let outcome = change(&mut after);
            if after != before || stored == Found::Damaged {
                // Writing it covers up the loss.
                if is_lost.load(Ordering::Relaxed) && stored == Found::Damaged {
                    records.put(record::LOST.of(&name), &[])?;
                }
                set(&records, record, &after)?;
            }
            if **shown.borrow() != after {
                shown.send_replace(Arc::new(after));
                changes.send_replace(());
            }
            Ok(outcome)
        };
        tokio::task::spawn_blocking(revise).await.map_err(Problem::unexpected)?
    }

    fn value(&self) -> &watch::Sender<Arc<T>> {
        let load = || {
            let (stored, name) = (find(&self.records, self.record), self.record.to_string());
            let is_lost = matches!(stored, Ok(Found::Damaged))
                || self.records.contains(record::LOST.of(&name)).unwrap_or(false);
            self.is_lost.store(is_lost, Ordering::Relaxed);
            match stored {
                Ok(Found::Intact(bytes)) => serde_json::from_slice(&bytes).unwrap_or_default(),
                _ => T::default(),
            }
        };
        self.value.get_or_init(|| watch::Sender::new(Arc::new(load())))
    }
}

/// A record that has vanished counts as damaged.
fn find(records: &Records, record: Record) -> Result<Found, Problem> {
    Ok(match records.find(record)? {
        Found::Absent if records.contains(record::KEPT.of(&record.to_string()))? => Found::Damaged,
        found => found,
    })
}

/// Writes the record of a [`Kept`], so that it is missed if it vanishes.
pub(crate) fn set(
    records: &Records,
    record: Record,
    value: &impl Serialize,
) -> Result<(), Problem> {
    write(records, record, value)?;
    let name = record.to_string();
    if !records.contains(record::KEPT.of(&name)).unwrap_or(true) {
        // The value is saved all the same, and the next write tries again.
        _ = records.put(record::KEPT.of(&name), &[]);
    }
    Ok(())
}

/// The value of a record, for a home on which no peer is running.
pub(crate) fn read<T: Default + DeserializeOwned>(
    records: &Records,
    record: Record,
) -> Result<T, Problem> {
    Ok(records.get(record)?.and_then(|it| serde_json::from_slice(&it).ok()).unwrap_or_default())
}

/// Sets it.
pub(crate) fn write(
    records: &Records,
    record: Record,
    value: &impl Serialize,
) -> Result<(), Problem> {
    Ok(records.put(record, &serde_json::to_vec(value).map_err(Problem::unexpected)?)?)
}

/// A key, an id or a ticket, which is kept and sent as the text that people see.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Text<T>(pub T);

impl<T: Display> Serialize for Text<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&self.0)
    }
}

impl<'de, T: FromStr<Err: Display>> Deserialize<'de> for Text<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?.parse().map(Self).map_err(serde::de::Error::custom)
    }
}
