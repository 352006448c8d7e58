//! An overloaded gateway. `crates/admission/tests` shows whom it admits, in virtual time.

use anyhow::Result;
use futures::future::try_join_all;
use lab_cluster::{ADMIN_TOKEN, Node};
use lab_driver::{Client, Protocol};
use lab_scenarios::eventually;
use lab_scenarios::files::{MIB, ensure_same, noise};

#[tokio::test]
async fn held_downloads_get_their_bytes_and_the_gateway_says_that_it_is_overloaded() -> Result<()> {
    let node = Node::start().await?;
    let model = Client::new(&node.url).token(ADMIN_TOKEN).model("ada/model");
    let bytes = noise(1, 20 * MIB);
    model.create(false).await?;
    model.push(Protocol::WholeFile, "main", "a.bin", bytes.clone()).await?;
    let says = async |overloaded: bool| {
        Ok(node.operator.status().await?["nodes"][0]["overloaded"] == overloaded)
    };

    let gate = node.gates.close("admitting-downloads")?;
    eventually("the gateway is overloaded", async || says(true).await).await?;
    let overload = node.gates.close("admitting-new-downloads")?;
    let cases = Protocol::BOTH.into_iter().flat_map(|it| [(it, 0..20 * MIB), (it, 77..3 * MIB)]);
    let pulls = cases.map(async |(protocol, range)| {
        let wanted = range.start as u64..range.end as u64;
        ensure_same(&model.pull_range(protocol, "main", "a.bin", wanted).await?, &bytes[range])
    });
    let meanwhile = async {
        let holds = async || Ok(node.operator.counter("tessera_admission_holds_total").await? >= 5);
        eventually("every large download is held", holds).await?;
        // Nothing else waits.
        model.push(Protocol::Xet, "main", "b.bin", bytes.clone()).await?;
        ensure_same(
            &model.pull_range(Protocol::WholeFile, "main", "b.bin", 5..99).await?,
            &bytes[5..99],
        )?;
        gate.open();
        Ok(())
    };
    futures::try_join!(try_join_all(pulls), meanwhile)?;
    assert!(says(true).await?, "held downloads must finish while the overload lasts");

    overload.open();
    eventually("the overload is over", async || says(false).await).await
}
