//! The folders among which a person chooses one for a backup. A browser tells a page no paths.

use std::{
    env, fs,
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::blocking;
use crate::{Kind, Problem};

const MOST_FOLDERS: usize = 500;

/// A folder to look in.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Place {
    /// Without one, the answer has the user's own folder and the disks that are plugged in.
    #[schema(value_type = Option<String>)]
    pub folder: Option<PathBuf>,
}

/// Where one can go from a folder.
#[derive(Serialize, ToSchema)]
pub struct Places {
    /// The folder that it is in.
    pub above: Option<String>,
    /// The whole paths of the visible folders in it.
    pub within: Vec<String>,
}

/// Where one can go from a folder.
pub async fn places(Place { folder }: Place) -> Result<Places, Problem> {
    blocking(move || {
        let mut within = match &folder {
            Some(folder) if !folder.is_dir() => {
                let cause = format!("there is no folder {}", folder.display());
                return Err(Kind::NotFound.because(cause, "choose another"));
            }
            Some(folder) => folders_in(folder),
            None => disks().into_iter().chain(env::home_dir()).collect(),
        };
        within.truncate(MOST_FOLDERS);
        let text = |path: &Path| path.to_str().map(String::from);
        let above = folder.as_deref().and_then(Path::parent).and_then(text);
        Ok(Places { above, within: within.iter().filter_map(|it| text(it)).collect() })
    })
    .await
}

fn folders_in(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let visible = entries.filter(|it| !it.file_name().as_encoded_bytes().starts_with(b"."));
    let mut folders = Vec::from_iter(visible.map(|it| it.path()).filter(|it| it.is_dir()));
    folders.sort_by_cached_key(|it| it.as_os_str().to_ascii_lowercase());
    folders
}

fn disks() -> Vec<PathBuf> {
    if cfg!(windows) {
        return ('C'..='Z')
            .map(|it| PathBuf::from(format!("{it}:\\")))
            .filter(|it| it.is_dir())
            .collect();
    }
    let user = env::var("USER").unwrap_or_default();
    let mounts = ["/Volumes".into(), format!("/media/{user}"), format!("/run/media/{user}")];
    mounts.iter().flat_map(|it| folders_in(it.as_ref())).collect()
}
