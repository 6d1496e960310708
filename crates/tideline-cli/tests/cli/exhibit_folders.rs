//! A case folder goes in whole, and comes out again.

use std::{collections::BTreeMap, fs, path::Path, process::Stdio, thread::sleep, time::Duration};

use anyhow::{Context, Result};
use serde_json::{Value, json};
use tideline_harness::{Laptop, Sandbox};

use crate::{colleague, connect, founder, refusal};

type Files = BTreeMap<String, Vec<u8>>;

fn write(folder: &Path, files: &Files) -> Result<()> {
    for (name, bytes) in files {
        fs::create_dir_all(folder.join(name).parent().context("no folder")?)?;
        fs::write(folder.join(name), bytes)?;
    }
    Ok(())
}

fn read(folder: &Path) -> Result<Files> {
    let mut files = Files::new();
    for entry in walkdir::WalkDir::new(folder) {
        let path = entry?.into_path();
        if path.is_file() {
            let name = path.strip_prefix(folder)?.to_string_lossy().replace('\\', "/");
            files.insert(name, fs::read(path)?);
        }
    }
    Ok(files)
}

fn field(list: &Value, name: &str) -> Vec<String> {
    list.as_array().into_iter().flatten().filter_map(|it| Some(it[name].as_str()?.into())).collect()
}

fn tree(laptop: &Laptop, query: &str) -> Result<Value> {
    laptop.process()?.api().get(&format!("/dossiers/d/exhibit-tree?{query}"))
}

#[test]
fn a_folder_goes_in_with_its_paths_once_and_a_colleague_gets_it_back() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (mut ann, case) = (founder(&sandbox)?, sandbox.path().join("case"));
    let mut files = Files::from([
        ("Bank/2019/scan 10.pdf".into(), vec![1; 262_128]),
        ("Bank/2019/scan 9.pdf".into(), vec![2; 700_000]),
        ("Bank/empty".into(), Vec::new()),
        ("Müller & 50% #1.txt".into(), b"paid".into()),
        ("film".into(), vec![3; 17 << 20]),
    ]);
    write(&case, &files)?;
    write(&case, &Files::from([".git/config", "Bank/Thumbs.db"].map(|it| (it.into(), vec![0]))))?;
    fs::create_dir(case.join("nothing"))?;
    let first = ann.json("attach d case")?;
    assert_eq!(first["attached"], 5);
    assert_eq!(field(&first["left_out"], "name"), [".git", "Bank/Thumbs.db", "nothing"]);

    ann.run("exhibits d --rename film Films/pier")?;
    let again = ann.json("attach d case")?;
    assert_eq!([&again["attached"], &again["unchanged"]], [0, 5]);
    write(&case, &Files::from([("Müller & 50% #1.txt".into(), b"owed".into())]))?;
    assert!(refusal(&ann, "attach d case")?.contains("1 file could not be attached"));

    let mut ben = colleague(&sandbox, &ann, "Ben", "reader")?;
    assert!(refusal(&ben, "attach d case")?.contains("ask an admin"));
    connect(&mut ben, &mut ann)?;
    let top = tree(&ben, "")?;
    assert_eq!(field(&top["folders"], "path"), ["Bank/", "Films/"]);
    assert_eq!(field(&top["exhibits"], "name"), ["Müller & 50% #1.txt"]);
    assert_eq!([&top["folders"][0]["total"]["files"], &top["total"]["files_here"]], [3, 0]);
    let found = tree(&ben, "filter=SCAN+bank")?;
    assert_eq!(
        field(&found["exhibits"], "name"),
        ["Bank/2019/scan 9.pdf", "Bank/2019/scan 10.pdf"]
    );
    assert_eq!(tree(&ben, "filter=muller")?["total"]["files"], 1);

    assert_eq!(ben.json("fetch d Bank/2019/ copy/Bank/2019")?["fetched"], 2);
    assert_eq!(ben.json("fetch d / copy")?["fetched"], 5);
    let film = files.remove("film").context("no film")?;
    files.insert("Films/pier".into(), film);
    assert!(read(&sandbox.path().join("copy"))? == files);
    assert!(refusal(&ben, "fetch d / case")?.contains("1 exhibit could not be written"));
    assert_eq!(fs::read(case.join("Müller & 50% #1.txt"))?, b"owed");
    Ok(())
}

#[cfg(unix)]
#[test]
fn links_pipes_and_homes_stay_out_and_odd_names_go_in() -> Result<()> {
    use std::{
        ffi::OsStr,
        os::unix::{ffi::OsStrExt, fs::symlink, net::UnixListener},
    };
    let sandbox = Sandbox::new()?;
    let (ann, case) = (founder(&sandbox)?, sandbox.path().join("case"));
    write(&case, &Files::from(["two\nlines", "what?", ".hidden"].map(|it| (it.into(), vec![0]))))?;
    fs::write(case.join(OsStr::from_bytes(b"caf\xe9")), "")?;
    symlink(&case, case.join("loop"))?;
    symlink(ann.home(), case.join("secret"))?;
    let _socket = UnixListener::bind(case.join("socket"))?;
    let outcome = ann.json("attach d case --hidden --name Case")?;
    assert_eq!(field(&outcome["left_out"], "name"), ["Case/loop", "Case/secret", "Case/socket"]);
    ann.run("fetch d Case/ copy")?;
    let names = Vec::from_iter(read(&sandbox.path().join("copy"))?.into_keys());
    assert_eq!(names, ["_.hidden", "café", "two\u{fffd}lines", "what_"]);
    let all = ann.json("attach d . --hidden --name All")?;
    assert!(field(&all["left_out"], "name").contains(&"All/Ann".into()), "{all}");
    Ok(())
}

#[test]
fn after_a_kill_the_same_command_attaches_the_rest_and_doubles_nothing() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let files = Files::from_iter(
        (0..700).map(|it| (format!("{}/{it}", it % 7), json!(it).to_string().into())),
    );
    write(&sandbox.path().join("case"), &files)?;
    let mut ann = founder(&sandbox)?;
    ann.up()?;
    let mut attaching =
        ann.command("attach d case")?.stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
    while tree(&ann, "")?["total"]["files"] == 0 && attaching.try_wait()?.is_none() {
        sleep(Duration::from_millis(2));
    }
    drop(ann.take_process());
    attaching.wait()?;
    let again = ann.json("attach d case")?;
    assert!(again["unchanged"].as_u64() > Some(0), "{again}");
    assert_eq!(ann.json("fetch d / copy")?["fetched"], files.len());
    assert!(read(&sandbox.path().join("copy"))? == files);
    Ok(())
}
