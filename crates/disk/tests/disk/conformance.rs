//! The one suite that a disk passes whole, however it is kept and reached.

use std::sync::Arc;

use futures::future::join_all;
use tessera_disk::*;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::pki_types::PrivateKeyDer;

use crate::rig::*;

#[tokio::test]
async fn a_disk_in_memory_conforms() {
    run(Rig::in_memory().await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_disk_on_files_conforms() {
    run(Rig::on_files().await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_disk_over_the_wire_conforms() {
    run(Rig::over_the_wire(server_settings(), client_settings()).await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_disk_over_tls_conforms_and_is_trusted_only_on_its_authority() {
    let [made, other] =
        [(); 2].map(|()| rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap());
    let key = PrivateKeyDer::Pkcs8(made.signing_key.serialize_der().into());
    let config = ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into());
    let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let config = Arc::new(config.with_single_cert(vec![made.cert.der().clone()], key).unwrap());
    let server =
        ServerSettings { tls: Some(Arc::new(move || config.clone().into())), ..server_settings() };
    let trusting = |authorities| ClientSettings { authorities, ..client_settings() };
    let rig = Rig::over_the_wire(server, trusting(Some(made.cert.pem()))).await;
    for authorities in [None, Some(other.cert.pem())] {
        let stranger = WireConnector::new(trusting(authorities)).unwrap();
        assert!(stranger.connect(&rig.record(0)).describe().await.is_err());
    }
    run(rig).await;
}

async fn run(rig: Rig) {
    any_range_reads_back(&rig).await;
    a_listing_keeps_to_its_prefix_and_a_deleted_object_is_gone(&rig).await;
    a_disk_answers_only_as_itself_and_for_its_volumes(&rig).await;
    no_write_is_acknowledged_behind_a_seal(&rig).await;
    a_spare_copies_from_the_holders_and_denies_nothing(&rig).await;
}

async fn any_range_reads_back(rig: &Rig) {
    let (volume, disk, mut total) = (rig.volume().await, rig.disk(0), 0);
    for size in [0, 1, 1000, 5 << 20] {
        let (name, bytes) = (format!("ranges/{size}"), content(size as usize));
        // More parts than one system call takes.
        let object = Object::new(bytes.chunks(3000).map(|part| bytes.slice_ref(part)).collect());
        total += size;
        assert_eq!(disk.put(volume, &name, object.clone()).await.unwrap().bytes, total);
        assert_eq!(disk.stamp(volume, &name).await, Ok(object.summary()));
        assert_eq!(disk.verify(volume, &name).await, Ok(object.summary()));
        for range in
            [0..1, 0..u64::MAX, size / 3..size / 2 + 1, size / 2..size + 9, size + 5..size + 9]
        {
            let expected =
                bytes.slice(range.start.min(size) as usize..range.end.min(size) as usize);
            assert!(disk.get(volume, &name, range.clone()).await.unwrap() == expected, "{range:?}");
        }
    }
}

async fn a_listing_keeps_to_its_prefix_and_a_deleted_object_is_gone(rig: &Rig) {
    let (volume, disk) = (rig.volume().await, rig.disk(0));
    assert_eq!(disk.list(volume, "").await.unwrap(), []);
    for name in ["a/b", "a/c_d", "a_-e", "ab"] {
        disk.put(volume, name, object(40_000)).await.unwrap();
    }
    assert_eq!(disk.list(volume, "").await.unwrap().len(), 4);
    for _ in 0..2 {
        disk.delete(volume, "a/b").await.unwrap();
    }
    assert_eq!(disk.list(volume, "a/").await.unwrap(), [("a/c_d".to_owned(), 40_000)]);
    assert_eq!(disk.get(volume, "a/b", 0..1).await, Err(Error::NotFound { name: "a/b".into() }));
    for name in ["../../label", "", ".hidden", "a//b", &"long".repeat(70)] {
        assert!(matches!(disk.put(volume, name, object(1)).await, Err(Error::Invalid { .. })));
        assert!(matches!(disk.delete(volume, name).await, Err(Error::Invalid { .. })));
    }
}

async fn a_disk_answers_only_as_itself_and_for_its_volumes(rig: &Rig) {
    let (volume, disk) = (rig.volume().await, DiskId(1));
    let other = rig.membership.connector.connect(&DiskRecord { id: disk, ..rig.record(0) });
    assert_eq!(other.get(volume, "a", 0..1).await, Err(Error::NoSuchDisk { disk }));
    assert_eq!(rig.disk(0).describe().await.map(|it| (it.id, it.is_proved)), Ok((rig.id(0), true)));
    for (disk, volume) in [(rig.disk(3), volume), (rig.disk(0), VolumeId::new(0))] {
        assert_eq!(disk.put(volume, "a", object(1)).await, Err(Error::NotHeld { volume }));
        assert_eq!(disk.get(volume, "a", 0..1).await, Err(Error::NotHeld { volume }));
        assert_eq!(disk.list(volume, "").await, Err(Error::NotHeld { volume }));
    }
}

async fn no_write_is_acknowledged_behind_a_seal(rig: &Rig) {
    let (volume, disk) = (rig.volume().await, rig.disk(0));
    let write = async |writer: usize| {
        for number in 0.. {
            match disk.put(volume, &format!("{writer}-{number}"), object(300_000)).await {
                Ok(_) => {}
                Err(error) => {
                    return (error == Error::Sealed { volume }).then_some(number).unwrap();
                }
            }
        }
        unreachable!()
    };
    let seal = async {
        disk.put(volume, "first", object(1)).await.unwrap();
        VolumeRecord::seal(&rig.membership.metadata, volume, 0).await.unwrap();
        assert!(disk.follow(volume).await.unwrap().is_sealed);
        disk.list(volume, "").await.unwrap()
    };
    let (acknowledged, listed) = tokio::join!(join_all((0..8).map(write)), seal);
    assert_eq!(listed.len(), 1 + acknowledged.iter().sum::<usize>());
    assert_eq!(disk.list(volume, "").await.unwrap(), listed);
}

async fn a_spare_copies_from_the_holders_and_denies_nothing(rig: &Rig) {
    let (volume, spare) = (rig.volume().await, rig.disk(3));
    rig.disk(1).put(volume, "a", object(3 << 20)).await.unwrap();
    rig.add_spare(volume, 3).await;
    assert_eq!(spare.get(volume, "a", 0..1).await, Err(Error::NotHeld { volume }));
    assert_eq!(spare.put(volume, "b", object(1)).await, Err(Error::Sealed { volume }));
    assert_eq!(spare.mend(volume, "a").await, Ok(Mended::WasMissing));
    assert_eq!(spare.mend(volume, "a").await, Ok(Mended::WasSound));
    assert!(spare.get(volume, "a", 0..u64::MAX).await.unwrap() == content(3 << 20));
    assert!(matches!(spare.mend(volume, "b").await, Err(Error::NotFound { .. })));
    rig.disk(1).delete(volume, "a").await.unwrap();
    assert_eq!(rig.disk(0).mend(volume, "a").await, Ok(Mended::WasMissing));
    assert!(spare.volumes().await.unwrap().contains(&rig.read(volume).await));
}
