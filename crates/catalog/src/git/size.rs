//! Which of git's tables count towards an account's [history](crate::history_size).

use super::Stored;
use super::draft::Receipt;
use super::pieces::Piece;
use super::recent::Tip;
use super::refs::GitTag;
use super::twins::GitTwin;
use crate::history_size::Tally;

#[tessera_runtime::boxed]
impl Tally<'_> {
    pub(crate) async fn add_git_records(&mut self) -> tessera_store::Result<()> {
        self.add::<Receipt>().await?;
        self.add::<Tip>().await?;
        self.add::<GitTag>().await?;
        self.add::<GitTwin>().await?;
        self.add::<Stored>().await?;
        self.add::<Piece>().await
    }
}
