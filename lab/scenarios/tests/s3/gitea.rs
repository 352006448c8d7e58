//! A real Gitea, which keeps its large files in one of our buckets.

use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};
use lab_cluster::{Launch, Ready, free_address};
use lab_scenarios::files::{MIB, ensure_same, noise};

use crate::Site;

fn configuration(site: &Site, folder: &Path, port: u16) -> String {
    let (folder, [id, secret]) = (folder.display(), &site.key);
    let endpoint = site.endpoint.trim_start_matches("http://");
    format!(
        "WORK_PATH = {folder}
        I_AM_BEING_UNSAFE_RUNNING_AS_ROOT = true
        [server]
        HTTP_ADDR = 127.0.0.1
        HTTP_PORT = {port}
        ROOT_URL = http://127.0.0.1:{port}/
        DISABLE_SSH = true
        OFFLINE_MODE = true
        LFS_START_SERVER = true
        [database]
        DB_TYPE = sqlite3
        [security]
        INSTALL_LOCK = true
        [repository]
        ENABLE_PUSH_CREATE_USER = true
        [cron.update_checker]
        ENABLED = false
        [lfs]
        STORAGE_TYPE = minio
        MINIO_ENDPOINT = {endpoint}
        MINIO_ACCESS_KEY_ID = {id}
        MINIO_SECRET_ACCESS_KEY = {secret}
        MINIO_BUCKET = gitea
        "
    )
}

#[tokio::test]
async fn gitea_keeps_its_large_files_in_a_bucket() -> Result<()> {
    let (site, git, gitea) = (Site::start().await?, lab_tools::git_lfs()?, lab_tools::s3::gitea()?);
    let (home, address) = (site.home.path(), free_address()?);
    let settings = &*home.join("app.ini").to_string_lossy().into_owned();
    fs::write(settings, configuration(&site, &home.join("gitea"), address.port()))?;
    let with_git = git.command("git");
    let with_git = || with_git.get_envs().filter_map(|(name, value)| Some((name, value?)));
    for line in
        ["migrate", "admin user create --username ada --password password --email ada@example.com"]
    {
        let mut command = std::process::Command::new(&gitea);
        command.args(["--config", settings]).envs(with_git());
        site.run(command, &Vec::from_iter(line.split(' '))).await?;
    }
    let launch = Launch::new("gitea", gitea, home.join("log")).args(["web", "--config", settings]);
    let launch = launch.env("HOME", home).envs(with_git());
    let _gitea = launch
        .ready_when(Ready::Answering(format!("http://{address}/api/healthz")))
        .start()
        .await?;

    let run = async |line: &str| {
        let mut command = git.command("git");
        command.args(["-c", "user.name=ada", "-c", "user.email=ada@example.com"]);
        site.run(command, &Vec::from_iter(line.split(' '))).await
    };
    let url = format!("http://ada:password@{address}/ada/model.git");
    let push = &*format!("push {url} main");
    run("init -b main work").await?;
    for line in ["lfs install", "commit --allow-empty -m first", push, "lfs track *.bin"] {
        run(&format!("-C work {line}")).await?;
    }
    // Gitea sends the large ones in parts, under keys that are their hashes.
    let first = noise(1, 40 * MIB);
    let files = [
        ("small.bin", noise(2, MIB)),
        ("2.bin", [b"header", &first[..]].concat()),
        ("1.bin", first),
    ];
    for (name, bytes) in &files {
        fs::write(home.join("work").join(name), bytes)?;
        for line in ["add .", "commit -m more", push] {
            run(&format!("-C work {line}")).await?;
        }
    }
    run(&format!("clone {url} clone")).await?;
    for (name, bytes) in &files {
        ensure_same(&fs::read(home.join("clone").join(name))?, bytes)?;
    }
    let status = site.node.operator.status().await?;
    ensure!(status["logical_bytes"] == 81 * MIB + 6, "{status}");
    ensure!(status["stored_bytes"].as_u64() < Some(43 * MIB as u64), "{status}");
    Ok(())
}
