//! The PostgreSQL engine, as a client of a real group.

use anyhow::Result;
use lab_cluster::PostgresGroup;
use tessera_metadata::{PostgresEngine, conformance};

#[tokio::test]
async fn a_postgres_group_conforms() -> Result<()> {
    let group = PostgresGroup::start(20).await?;
    let connect = || PostgresEngine::connect(group.connection_strings());
    conformance::run(connect().await?, connect().await?).await;
    Ok(())
}
