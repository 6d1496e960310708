//! A small value that the home keeps as one record, and that tasks can wait on.

use std::{
    fmt::Display,
    str::FromStr,
    sync::{Arc, OnceLock},
};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::DeserializeOwned};
use tideline_store::{Home, Record, Records};
use tokio::sync::{Mutex, watch};

use crate::Problem;

/// A record, which is read when it is first wanted. One that is absent or damaged has the default value.
pub(crate) struct Kept<T> {
    records: Records,
    record: Record<'static>,
    value: OnceLock<watch::Sender<Arc<T>>>,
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
            changes: changes.clone(),
            turn: Arc::default(),
        }
    }

    pub fn get(&self) -> Arc<T> {
        self.value().borrow().clone()
    }

    /// Changes it durably. Nothing sees the new value before that, and dropping this future does not stop it.
    pub async fn revise<R: Send + 'static>(
        &self,
        change: impl FnOnce(&mut T) -> R + Send + 'static,
    ) -> Result<R, Problem> {
        let turn = self.turn.clone().lock_owned().await;
        let (records, record, shown) = (self.records.clone(), self.record, self.value().clone());
        let changes = self.changes.clone();
        let revise = move || {
            let _turn = turn;
            // What a disk failed to read once must not be taken for nothing, and overwritten.
            let before: T = read(&records, record)?;
            let mut after = before.clone();
            let outcome = change(&mut after);
            if after != before {
                write(&records, record, &after)?;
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
        let load = || Arc::new(read(&self.records, self.record).unwrap_or_default());
        self.value.get_or_init(|| watch::Sender::new(load()))
    }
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
