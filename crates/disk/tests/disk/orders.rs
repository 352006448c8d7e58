//! A disk erases a volume only on an order, and never passes for a holder afterwards.

use tessera_disk::*;

use crate::rig::*;

#[tokio::test]
async fn an_order_erases_the_copy_and_the_disk_then_denies_nothing() {
    let mut rig = Rig::in_memory().await;
    let volume = rig.volume().await;
    rig.write(volume, "a", 5).await;
    let before = rig.read(volume).await;
    rig.order_erasure(volume, 0).await;
    rig.prove(0).await.unwrap();
    assert_eq!(rig.disk(0).get(volume, "a", 0..9).await, Err(Error::NotHeld { volume }));

    // A restore that could not ask this disk brings back a record that counts on it.
    rig.membership.identity.epoch = 1;
    rig.store(&before.restored(1)).await;
    rig.restart(0, rig.buckets[0].clone()).await;
    rig.prove(0).await.unwrap();
    assert_eq!(rig.disk(0).get(volume, "a", 0..9).await, Err(Error::NotHeld { volume }));
    assert!(!rig.read(volume).await.is_complete_on(rig.id(0)));
}

#[tokio::test]
async fn a_spare_does_not_pass_for_the_holder_that_it_once_was() {
    let mut rig = Rig::in_memory().await;
    let volume = rig.volume().await;
    rig.write(volume, "a", 5).await;
    let before = rig.read(volume).await;
    rig.order_erasure(volume, 0).await;
    rig.prove(0).await.unwrap();
    rig.add_spare(volume, 0).await;
    rig.disk(0).follow(volume).await.unwrap();

    rig.membership.identity.epoch = 1;
    rig.store(&before.restored(1)).await;
    rig.prove(0).await.unwrap();
    assert_eq!(rig.disk(0).get(volume, "a", 0..9).await, Err(Error::NotHeld { volume }));
}

#[tokio::test]
async fn a_disk_that_is_unnamed_or_has_a_stale_order_keeps_its_copy_and_offers_it() {
    let rig = Rig::in_memory().await;
    let (volume, disk) = (rig.volume().await, rig.id(3));
    rig.write(volume, "a", 5).await;
    let earlier = Tenure { disk, since: rig.read(volume).await.generation };
    rig.add_spare(volume, 3).await;
    rig.disk(3).mend(volume, "a").await.unwrap();
    for erasures in [vec![], vec![earlier]] {
        rig.change(volume, |it| {
            it.forget(disk);
            it.erasures = erasures;
        })
        .await;
        let record = rig.disk(3).follow(volume).await.unwrap();
        assert!(record.erasures.is_empty() && !record.holding(disk).unwrap().is_complete);
        assert_eq!(rig.disk(3).get(volume, "a", 0..9).await, Ok(content(5)));
    }
}

#[tokio::test]
async fn an_order_in_the_record_erases_nothing_until_the_second_key_repeats_it() {
    let rig = Rig::over_the_wire(server_settings(), client_settings()).await;
    let volume = rig.volume().await;
    rig.write(volume, "a", 5).await;
    let stay = rig.write_erasure(volume, 0).await;
    let gateway = WireConnector::new(ClientSettings { delete_key: None, ..client_settings() });
    let refusal = gateway.unwrap().connect(&rig.record(0)).erase(volume, stay).await;
    assert!(matches!(refusal, Err(Error::Denied { .. })));
    rig.prove(0).await.unwrap();
    rig.disk(0).follow(volume).await.unwrap();
    rig.disk(0).erase(volume, Generation { number: 9, ..stay }).await.unwrap();
    assert_eq!(rig.disk(0).get(volume, "a", 0..9).await, Ok(content(5)));

    rig.disk(0).erase(volume, stay).await.unwrap();
    assert_eq!(rig.disk(0).get(volume, "a", 0..9).await, Err(Error::NotHeld { volume }));
}
