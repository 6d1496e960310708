//! A line of results whose fields keep their order, so that the headline figure can come last.

use serde::{Serialize, Serializer};
use serde_json::Value;

/// Names and values, in order.
pub struct Fields(pub Vec<(&'static str, Value)>);

impl Serialize for Fields {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.0.iter().map(|(name, value)| (name, value)))
    }
}

/// Prints `"name": value, …` as one JSON object.
#[macro_export]
macro_rules! report {
    ($($name:literal: $value:expr),+ $(,)?) => {
        $crate::output::print_line(&$crate::bench::Fields(
            vec![$(($name, serde_json::json!($value))),+],
        ))
    };
}

pub(super) use crate::report;
