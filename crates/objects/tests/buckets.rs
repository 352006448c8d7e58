//! The embedded buckets. S3's run of the conformance suite is in `lab/scenarios`.

use std::fs;
use std::sync::Arc;

use tessera_objects::{Bucket, DirectoryBucket, MemoryBucket, conformance};
use tessera_runtime::ErrorKind;

#[tokio::test]
async fn memory_conforms() {
    let bucket = Arc::new(MemoryBucket::default());
    conformance::run(bucket.clone(), bucket).await;
}

#[tokio::test]
async fn a_directory_conforms() {
    let folder = tempfile::tempdir().unwrap();
    let open = || Arc::new(DirectoryBucket::open(folder.path()).unwrap());
    conformance::run(open(), open()).await;
}

#[test]
fn a_directory_is_private_whether_it_is_new_or_was_readable() {
    use std::os::unix::fs::PermissionsExt;
    let data = tempfile::tempdir().unwrap();
    let root = data.path().join("objects");
    for _ in ["new", "readable"] {
        DirectoryBucket::open(&root).unwrap();
        assert_eq!(fs::metadata(&root).unwrap().permissions().mode() & 0o777, 0o700);
        fs::set_permissions(&root, fs::Permissions::from_mode(0o755)).unwrap();
    }
}

#[tokio::test]
async fn half_written_objects_are_reclaimed_once_their_writer_is_gone() {
    let folder = tempfile::tempdir().unwrap();
    let writer = DirectoryBucket::open(folder.path()).unwrap();
    let staging = fs::read_dir(folder.path().join(".staging")).unwrap().next().unwrap();
    let half_written = staging.unwrap().path().join("half");
    fs::write(&half_written, "half").unwrap();

    let neighbour = DirectoryBucket::open(folder.path()).unwrap();
    assert!(half_written.exists());
    drop(writer);
    DirectoryBucket::open(folder.path()).unwrap();
    assert!(!half_written.exists());
    neighbour.put("still/works", "yes".into()).await.unwrap();
}

/// Only root can give a folder away, so for anyone else this shows nothing.
#[tokio::test]
async fn what_root_stores_in_another_users_folder_belongs_to_that_user() {
    use std::os::unix::fs::{MetadataExt, chown};

    let (folder, user) = (tempfile::tempdir().unwrap(), 4321);
    if chown(folder.path(), Some(user), Some(user)).is_err() {
        return;
    }
    let bucket = DirectoryBucket::open(folder.path()).unwrap();
    bucket.put("deletions/entry", "end".into()).await.unwrap();
    let mut paths = vec![folder.path().to_owned()];
    while let Some(path) = paths.pop() {
        assert_eq!(path.metadata().unwrap().uid(), user, "{}", path.display());
        paths.extend(path.read_dir().into_iter().flatten().map(|entry| entry.unwrap().path()));
    }
}

/// Like the last, this shows something only to root.
#[tokio::test]
async fn a_link_in_another_users_folder_does_not_make_root_give_away_what_it_leads_to() {
    use std::os::unix::fs::{MetadataExt, chown, symlink};

    for link in ["deletions", ".staging"] {
        let (folder, secrets) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        if chown(folder.path(), Some(4321), Some(4321)).is_err() {
            return;
        }
        std::fs::create_dir(secrets.path().join("keys")).unwrap();
        symlink(secrets.path(), folder.path().join(link)).unwrap();
        if let Ok(bucket) = DirectoryBucket::open(folder.path()) {
            bucket.put("deletions/entry", "end".into()).await.unwrap_err();
        }
        assert_eq!(secrets.path().metadata().unwrap().uid(), 0);
        let left = secrets.path().read_dir().unwrap().map(|entry| entry.unwrap().file_name());
        assert_eq!(left.collect::<Vec<_>>(), ["keys"]);
    }
}

/// This too shows something only to root.
#[test]
fn a_link_that_is_made_while_root_waits_for_its_turn_does_not_have_what_it_leads_to_cleared() {
    use std::os::unix::fs::{MetadataExt, chown, symlink};

    let (folder, secrets) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    if chown(folder.path(), Some(4321), Some(4321)).is_err() {
        return;
    }
    let (root, staging) = (folder.path().to_owned(), folder.path().join(".staging"));
    std::fs::create_dir(secrets.path().join("keys")).unwrap();
    std::fs::create_dir(&staging).unwrap();
    let turn = std::fs::File::open(&staging).unwrap();
    turn.lock().unwrap();
    let opening = std::thread::spawn(move || DirectoryBucket::open(root).is_ok());
    while turn.metadata().unwrap().uid() == 0 && !opening.is_finished() {
        std::thread::yield_now();
    }
    std::fs::rename(&staging, folder.path().join("aside")).unwrap();
    symlink(secrets.path(), &staging).unwrap();
    turn.unlock().unwrap();
    let is_open = opening.join().unwrap();
    let left = secrets.path().read_dir().unwrap().map(|entry| entry.unwrap().file_name());
    assert_eq!(left.collect::<Vec<_>>(), ["keys"]);
    assert!(!is_open);
}

#[test]
fn a_bucket_that_seems_to_be_our_own_does_not_have_a_linked_folder_cleared() {
    let (folder, secrets) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    fs::create_dir(secrets.path().join("keys")).unwrap();
    std::os::unix::fs::symlink(secrets.path(), folder.path().join(".staging")).unwrap();
    assert!(DirectoryBucket::open(folder.path()).is_err());
    assert!(secrets.path().join("keys").exists());
}

#[tokio::test]
async fn folders_that_are_lost_under_a_writer_are_made_again() {
    let folder = tempfile::tempdir().unwrap();
    let bucket = DirectoryBucket::open(folder.path()).unwrap();
    bucket.put("8f/first", "first".into()).await.unwrap();
    for lost in ["8f", ".staging"] {
        fs::remove_dir_all(folder.path().join(lost)).unwrap();
        bucket.put("8f/next", lost.into()).await.unwrap();
        assert_eq!(bucket.get("8f/next", 0..100).await.unwrap(), lost);
    }
}

#[tokio::test]
async fn nothing_is_stored_in_the_place_of_an_unmounted_disk() {
    let folder = tempfile::tempdir().unwrap();
    let (root, away) = (folder.path().join("root"), folder.path().join("away"));
    let bucket = DirectoryBucket::open(&root).unwrap();
    bucket.put("8f/first", "first".into()).await.unwrap();
    fs::rename(&root, &away).unwrap();
    bucket.put("8f/next", "next".into()).await.unwrap_err();
    bucket.put("new/next", "next".into()).await.unwrap_err();
    assert!(!root.exists());
    fs::create_dir(&root).unwrap();
    bucket.put("8f/next", "next".into()).await.unwrap_err();

    fs::remove_dir(&root).unwrap();
    fs::rename(&away, &root).unwrap();
    bucket.put("8f/next", "next".into()).await.unwrap();
}

/// A folder in an object's place opens and then fails every read, as a file on a bad sector does.
#[tokio::test]
async fn an_unreadable_object_is_damaged_only_while_its_disk_takes_writes() {
    let folder = tempfile::tempdir().unwrap();
    let bucket = DirectoryBucket::open(folder.path()).unwrap();
    let failure = async |name| {
        fs::create_dir_all(folder.path().join(name).join("filling")).unwrap();
        bucket.get(name, 0..1).await.unwrap_err().kind()
    };
    assert_eq!(failure("8f/pack").await, ErrorKind::Corrupt);
    assert_eq!(failure("deletions/entry").await, ErrorKind::Retry);
    fs::remove_dir_all(folder.path().join(".staging")).unwrap();
    assert_eq!(failure("8f/pack").await, ErrorKind::Retry);
}
