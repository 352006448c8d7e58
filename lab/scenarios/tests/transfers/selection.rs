//! A push publishes no more than its user meant to.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::symlink;

use anyhow::Result;
use serde_json::json;

use crate::Desk;

#[tokio::test]
async fn a_push_leaves_out_and_names_what_is_ignored_unless_the_branch_has_it() -> Result<()> {
    let desk = Desk::new().await?;
    desk.write("out/kept.log", b"first")?;
    desk.write("out/.env", b"KEY=secret")?;
    assert_eq!(desk.run("push out").await?.result["ignored"], json!([".env"]));

    desk.write("out/.gitignore", b"*.log\n/cache/\n")?;
    for path in ["out/kept.log", "out/new.log", "out/cache/a", "out/deep/cache/a"] {
        desk.write(path, b"second")?;
    }
    let ignored = json!([".env", "cache/a", "new.log"]);
    assert_eq!(desk.run("push out").await?.result["ignored"], ignored);
    // The rules are the folder's, wherever in the repository it goes.
    let below = json!(["run/.env", "run/cache/a", "run/kept.log", "run/new.log"]);
    assert_eq!(desk.run("push out run").await?.result["ignored"], below);
    desk.run("pull --to in").await?;
    desk.holds("in/kept.log", b"second")?;
    desk.holds("in/run/deep/cache/a", b"second")?;
    assert!(!desk.path("in/.env").exists() && !desk.path("in/new.log").exists());

    desk.run("push out/.env named/.env").await?;
    desk.run("push out --no-ignore").await?;
    desk.run("pull --to in").await?;
    ["in/.env", "in/named/.env"].iter().try_for_each(|path| desk.holds(path, b"KEY=secret"))
}

#[tokio::test]
async fn a_link_that_leads_out_of_the_folder_is_followed_only_when_told() -> Result<()> {
    let desk = Desk::new().await?;
    desk.write("out/step-1/a", b"weights")?;
    desk.write("elsewhere/notes", b"private")?;
    symlink("step-1", desk.path("out/latest"))?;
    desk.run("push out").await?;

    symlink("../elsewhere", desk.path("out/link"))?;
    desk.fails("push out", 2, "--follow-links").await?;
    desk.write("out/.gitignore", b"link\n")?;
    desk.run("push out").await?;
    desk.run("pull --to in").await?;
    desk.holds("in/latest/a", b"weights")?;
    assert!(!desk.path("in/link").exists());

    desk.run("push out --no-ignore --follow-links").await?;
    desk.run("pull --to in").await?;
    desk.holds("in/link/notes", b"private")
}

#[tokio::test]
async fn rules_combine_as_in_git() -> Result<()> {
    let desk = Desk::new().await?;
    desk.write("out/.gitignore", b"private/\n*.bin\n!*.json\n")?;
    desk.write("out/run/.gitignore", b"/key\n!best.bin\n")?;
    for path in ["private/key.json", "run/key", "run/deep/key", "run/best.bin", "run/last.bin"] {
        desk.write(&format!("out/{path}"), b"bytes")?;
    }
    let ignored = json!(["private/key.json", "run/key", "run/last.bin"]);
    assert_eq!(desk.run("push out").await?.result["ignored"], ignored);
    Ok(())
}

#[tokio::test]
async fn a_link_does_not_publish_what_is_left_out() -> Result<()> {
    let desk = Desk::new().await?;
    for path in ["out/.env", "out/.git/config", "out/weights"] {
        desk.write(path, b"bytes")?;
    }
    symlink(".env", desk.path("out/compose.env"))?;
    symlink(".git", desk.path("out/git"))?;
    let ignored = json!([".env", "compose.env", "git/config"]);
    assert_eq!(desk.run("push out").await?.result["ignored"], ignored);
    Ok(())
}

#[tokio::test]
async fn rules_that_powershell_wrote_are_obeyed_or_refused() -> Result<()> {
    let desk = Desk::new().await?;
    desk.write("out/key", b"secret")?;
    desk.write("out/.gitignore", b"*.log\nk\0e\0y\0\r\0\n\0")?;
    desk.fails("push out", 2, "not UTF-8").await?;
    desk.write("out/.gitignore", b"\xff\xfek\0e\0y\0\r\0\n\0")?;
    assert_eq!(desk.run("push out").await?.result["ignored"], json!(["key"]));
    Ok(())
}

#[tokio::test]
async fn what_cannot_be_pushed_stops_a_push_only_if_it_belongs_to_it() -> Result<()> {
    let desk = Desk::new().await?;
    desk.write("out/venv/tracked", b"first")?;
    desk.run("push out").await?;
    desk.write("out/weights", b"weights")?;
    symlink("nowhere", desk.path("out/venv/dangling"))?;
    symlink("..", desk.path("out/venv/loop"))?;
    std::fs::write(desk.path("out").join(OsStr::from_bytes(b"caf\xe9.log")), b"log")?;
    desk.write("out/.gitignore", b"*.log\n")?;
    desk.fails("push out", 3, "dangling").await?;

    desk.write("out/.gitignore", b"*.log\nvenv/\n")?;
    let ignored = json!(["caf\u{fffd}.log", "venv/dangling", "venv/loop"]);
    assert_eq!(desk.run("push out").await?.result["ignored"], ignored);
    desk.run("pull --to in").await?;
    desk.holds("in/weights", b"weights")?;

    // No rule applies to a path that the branch has.
    std::fs::rename(desk.path("out/venv/dangling"), desk.path("out/venv/tracked"))?;
    desk.fails("push out", 3, "tracked").await
}

#[tokio::test]
async fn a_link_that_leads_nowhere_may_be_a_folder_of_included_files() -> Result<()> {
    let desk = Desk::new().await?;
    desk.write("out/head/w.pt", b"head")?;
    desk.write("scratch/w.pt", b"unet")?;
    symlink(desk.path("scratch"), desk.path("out/unet"))?;
    let push = "push out --follow-links --include *.pt --delete *.pt";
    desk.run(push).await?;
    std::fs::rename(desk.path("scratch"), desk.path("unmounted"))?;
    desk.fails(push, 3, "unet").await?;
    desk.run("push out --include head/").await?;
    desk.run("push out --include *.pt --exclude unet").await?;
    desk.run("pull --to in").await?;
    desk.holds("in/unet/w.pt", b"unet")
}
