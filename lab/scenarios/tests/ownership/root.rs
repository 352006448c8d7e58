//! Commands that root runs on another user's store. To anyone else these tests show nothing.

use std::fs;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt, lchown, symlink};
use std::path::Path;
use std::process::Command;

use anyhow::{Result, ensure};
use lab_cluster::binary;
use lab_scenarios::files::{MIB, noise};
use tempfile::TempDir;

use crate::{Site, ensure_file, push, refused};

const USER: u32 = 4321;

/// Says whether it could, which only root can.
fn give_away(folder: &Path) -> bool {
    lab_tools::run(Command::new("chown").args(["-R", &format!("{USER}:{USER}")]).arg(folder))
        .is_ok()
}

#[tokio::test]
async fn no_link_in_a_users_store_leads_root_to_a_file_of_its_own() -> Result<()> {
    let links =
        [("objects", ""), ("objects/.staging", ".staging"), ("metadata.sqlite-tally", "key")];
    for (link, target) in links {
        let (site, secrets) = (Site::new(&[])?, TempDir::new()?);
        drop(site.start().await?);
        if !give_away(site.data.path()) {
            return Ok(());
        }
        let (folder, key) = (secrets.path().join(".staging/keys"), secrets.path().join("key"));
        fs::create_dir_all(&folder)?;
        fs::write(&key, "root's")?;
        fs::rename(site.path(link), site.path("aside"))?;
        symlink(secrets.path().join(target), site.path(link))?;

        ensure!(site.run(&["take-over"]).await.is_err(), "it went through {link}");
        ensure!(folder.exists() && fs::read(key)? == b"root's", "{link} was followed");
    }
    Ok(())
}

#[tokio::test]
async fn a_users_link_to_a_store_of_roots_does_not_open_it() -> Result<()> {
    let (site, home) = (Site::new(&[])?, TempDir::new()?);
    drop(site.start().await?);
    let link = home.path().join("store");
    symlink(site.data.path(), &link)?;
    if lchown(&link, Some(USER), Some(USER)).is_ok() {
        ensure!(site.run(&["take-over", "--data", &link.to_string_lossy()]).await.is_err());
    }
    Ok(())
}

#[tokio::test]
async fn root_backs_a_users_store_up_to_a_private_folder_and_restores_it_as_that_user() -> Result<()>
{
    let (old, new, vault) = (Site::new(&[])?, Site::new(&[])?, TempDir::new()?);
    if !give_away(old.data.path()) || !give_away(new.data.path()) {
        return Ok(());
    }
    push(&old.start().await?, "file.bin", &noise(1, MIB)).await?;
    fs::set_permissions(vault.path(), fs::Permissions::from_mode(0o700))?;
    let backup = vault.path().join("monday.backup").display().to_string();
    for _ in 0..2 {
        old.run(&["create", &backup]).await?;
    }
    fs::rename(old.path("objects"), new.path("objects"))?;
    new.run(&["restore", &backup]).await?;

    for entry in fs::read_dir(new.data.path())? {
        let path = entry?.path();
        ensure!(path.metadata()?.uid() == USER, "{} is not the user's", path.display());
    }
    ensure_file(&new.start().await?, "file.bin", &noise(1, MIB)).await
}

#[tokio::test]
async fn a_users_link_on_the_way_to_a_backup_leads_root_to_no_file_of_its_own() -> Result<()> {
    let (site, empty, roots) = (Site::new(&[])?, Site::new(&[])?, Site::new(&[])?);
    drop((site.start().await?, roots.start().await?));
    roots.back_up().await?;
    fs::write(roots.path("key"), "root's")?;
    for users in [&site, &empty] {
        symlink(roots.data.path(), users.path("backups"))?;
        if !give_away(users.data.path()) {
            return Ok(());
        }
    }
    let (key, backup) = (site.path("backups/key"), empty.path("backups/monday.backup"));
    refused(site.run(&["create", &key.to_string_lossy()]).await, "Permission denied")?;
    ensure!(fs::read(roots.path("key"))? == b"root's");
    refused(empty.run(&["restore", &backup.to_string_lossy()]).await, "Permission denied").map(drop)
}

#[tokio::test]
async fn root_uses_its_own_rights_only_below_folders_that_the_user_cannot_change() -> Result<()> {
    // Every system knows this user, and so can say that it is in no group of root's.
    const NOBODY: u32 = 65534;
    let folders = [
        (USER, USER, 0o775, false),
        (USER, 0, 0o757, false),
        (USER, USER + 1, 0o775, false),
        (USER, USER, 0o755, true),
        (USER, 0, 0o1777, true),
        (NOBODY, NOBODY, 0o775, false),
        (NOBODY, 0, 0o775, true),
    ];
    for (user, group, mode, is_safe) in folders {
        let (site, shared) = (Site::new(&[])?, TempDir::new()?);
        if lchown(site.data.path(), Some(user), Some(user)).is_err() {
            return Ok(());
        }
        drop(site.start().await?);
        let vault = shared.path().join("daily");
        fs::DirBuilder::new().mode(0o700).create(&vault)?;
        lchown(shared.path(), None, Some(group))?;
        fs::set_permissions(shared.path(), fs::Permissions::from_mode(mode))?;
        let saved = site.run(&["create", &vault.join("monday").to_string_lossy()]).await;
        ensure!(saved.is_ok() == is_safe, "user {user}, group {group}, mode {mode:o}: {saved:?}");
    }
    Ok(())
}

#[tokio::test]
async fn a_node_that_root_starts_reads_roots_secrets_unless_a_user_has_linked_them() -> Result<()> {
    let (site, vault) = (Site::new(&[])?, TempDir::new()?);
    let token = vault.path().join("token");
    fs::write(&token, "a".repeat(32))?;
    fs::set_permissions(&token, fs::Permissions::from_mode(0o600))?;
    symlink(&token, site.path("token"))?;
    if !give_away(site.data.path()) {
        return Ok(());
    }
    site.configure(&format!("metrics_token_file = {token:?}"), &[])?;
    drop(site.start().await?);
    site.configure(&format!("metrics_token_file = {:?}", site.path("token")), &[])?;
    site.refuses_to_start(&format!("this ran as user {USER}")).await
}

#[test]
fn no_link_in_a_members_folder_leads_root_to_a_file_of_its_own() -> Result<()> {
    let (member, secret) = (TempDir::new()?, tempfile::NamedTempFile::new()?);
    fs::write(&secret, "root's")?;
    symlink(&secret, member.path().join("new-group"))?;
    if give_away(member.path()) {
        let mut create = Command::new(binary("tessera")?);
        let marked = lab_tools::run(create.args(["etcd", "create", "--data"]).arg(member.path()));
        ensure!(marked.is_err() && fs::read(&secret)? == b"root's");
    }
    Ok(())
}
