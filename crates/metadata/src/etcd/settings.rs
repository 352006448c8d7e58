//! Where a node's settings say that the etcd groups are, and how it joins one.

use std::collections::HashSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::DEADLINE;
use super::addresses::{AddressBook, Addresses};
use super::group_identity::{Joined, identify_within};
use super::group_list::{GroupList, GroupState, Listed};
use super::member::Member;
use super::tls::EtcdTls;
use crate::{Error, Result, Versioned};

/// Where the etcd groups are.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EtcdSettings {
    /// The client URLs of each group's members, in the order of the groups' numbers. Groups that
    /// were added later may be left out.
    pub groups: Vec<Vec<String>>,
    /// Tables to keep several records to a key (`bucketed.rs`). The list never changes.
    // At 6.25 million records, a member took 2.8 GiB in place of 5.5, and restarted in 14 s in
    // place of 102. It is off because a small store gains nothing, and it costs a quarter of the
    // swaps and a third more disk. Name `pack` and `hint` when creating a store whose groups will
    // assignment millions of records (journal/metadata-size.md).
    #[serde(default)]
    pub bucketed_tables: Vec<String>,
    /// Needed for `https://` URLs.
    pub tls: Option<EtcdTls>,
    /// Without one, a group is found only while one of its URLs leads to a member.
    #[serde(skip)]
    pub address_book: Option<Arc<dyn AddressBook>>,
    /// Where this node reaches its cells. Nothing else tells a store from a whole copy of it.
    #[serde(skip)]
    pub cell_addresses: Vec<String>,
    /// Whether to leave a group that nobody has used as it is. To label it would shut older releases out.
    #[serde(skip)]
    pub joins_only: bool,
}

#[tessera_runtime::boxed]
impl EtcdSettings {
    /// Fails if a group is empty, a URL is repeated, or a URL or a TLS file cannot be used. It sends nothing.
    pub fn check(&self) -> Result<()> {
        if self.groups.is_empty() || self.groups.iter().any(Vec::is_empty) {
            let cause = "name at least one etcd group, and a member of each".into();
            return Err(Error::Misconfigured { cause });
        }
        // Any group but the first may be retired, and have left its URLs to a later one.
        let (first, others) = (&self.groups[0], &self.groups[1..]);
        check_distinct([first])?;
        others.iter().try_for_each(|other| check_distinct([first, other]))?;
        let mut urls = self.groups.iter().flatten();
        urls.try_for_each(|url| Member::new(url, self.tls.as_ref()).map(drop))
    }

    /// The groups of a store that began with so many: those that it has `stored`, or else ours.
    pub(super) fn group_list(
        &self,
        stored: Option<Versioned<GroupList>>,
        founders: usize,
    ) -> Result<GroupList> {
        let (named, count) =
            (self.groups.len(), stored.as_ref().map_or(founders, |it| it.value.0.len()));
        if named > count || (named < count && stored.is_none()) {
            let cause = format!(
                "the settings name {named} etcd group(s), and the store has {count}; restore the first \
                 settings, and use `tessera etcd add-group` or `retire-group`"
            );
            return Err(Error::Misconfigured { cause });
        }
        let founder = |(number, urls): (usize, &Vec<String>)| Listed {
            urls: urls.clone(),
            place: self.place(number, founders),
            state: GroupState::Active,
        };
        let list = stored.map_or_else(
            || GroupList((1..).zip(&self.groups).map(founder).collect()),
            |it| it.value,
        );
        let live =
            self.groups.iter().zip(&list.0).filter(|(_, it)| it.state != GroupState::Retired);
        check_distinct(live.map(|(urls, _)| urls))?;
        Ok(list)
    }

    /// The first group's label says how many groups the store began with.
    pub(super) async fn join_first(&self) -> Result<(Vec<Member>, Joined)> {
        let (members, named) = (self.members(&self.groups[0]).await?, self.groups.len());
        let identity = identify_within(self, &members, &self.place(1, named), DEADLINE).await?;
        let stated = identity.1.strip_prefix("etcd group 1 of ");
        let stated = stated.and_then(|rest| rest.split([' ', ',']).next()?.parse().ok());
        let founders = stated.filter(|count| *count > 0).unwrap_or(named);
        Ok((members, Joined::new(identity, 1, &self.place(1, founders), founders)?))
    }

    /// Fails if group `number` would be reached by its stored URLs, although the `first` group is at no
    /// address that the `list` knows. That may be a copy, and the URLs would lead to the original's group.
    pub(super) async fn check_not_copied(
        &self,
        number: usize,
        list: &GroupList,
        (first, joined): (&[Member], &Joined),
    ) -> Result<()> {
        let is_known = || urls_of(first).any(|url| list.0[0].urls.contains(&url));
        if number <= self.groups.len() || is_known() {
            return Ok(());
        }
        // etcd gives its own list only while it has a leader, which it may have lacked at first.
        self.addresses(first, Some(joined.cluster_id)).update().await;
        if is_known() {
            return Ok(());
        }
        let cause = format!(
            "etcd group 1 is at new addresses, so it may be a copy, and the stored URLs of group \
             {number} may lead to the original; name all {} groups in `[etcd] groups`",
            list.0.len()
        );
        Err(Error::Misconfigured { cause })
    }

    /// Fails if group `number` would be reached by its stored URLs, although the nodes that use those have
    /// other cells than ours. We may be a copy's, at the very addresses of the original's first group.
    pub(super) fn check_same_cells(&self, number: usize, list: &GroupList) -> Result<()> {
        if number <= self.groups.len() || list.knows_cells(&self.cell_addresses) != Some(false) {
            return Ok(());
        }
        let cause = format!(
            "this node's cells are at new addresses, so its store may be a copy, and the stored URLs of \
             etcd group {number} may lead to the original; name all {} groups in `[etcd] groups`",
            list.0.len()
        );
        Err(Error::Misconfigured { cause })
    }

    /// The settings' URLs for a group, if they have any, go before those that are `listed`.
    pub(super) async fn join(
        &self,
        number: usize,
        listed: &Listed,
        founders: usize,
    ) -> Result<(Vec<Member>, Joined)> {
        let members = self.members(self.groups.get(number - 1).unwrap_or(&listed.urls)).await?;
        let identity = identify_within(self, &members, &listed.place, DEADLINE).await?;
        Ok((members, Joined::new(identity, number, &listed.place, founders)?))
    }

    pub(super) async fn members(&self, urls: &[String]) -> Result<Vec<Member>> {
        let members = urls.iter().map(|url| Member::new(url, self.tls.as_ref()));
        let members: Vec<_> = members.collect::<Result<_>>()?;
        self.addresses(&members, None).update().await;
        Ok(members)
    }

    pub(super) fn addresses(&self, members: &[Member], cluster_id: Option<u64>) -> Addresses {
        Addresses { members: members.to_vec(), cluster_id, book: self.address_book.clone() }
    }

    fn place(&self, number: usize, founders: usize) -> String {
        let bucketing: String =
            self.bucketed_tables.iter().map(|table| format!(" bucketing {table}")).collect();
        format!("etcd group {number} of {founders}{bucketing}")
    }
}

fn check_distinct<'a>(groups: impl IntoIterator<Item = &'a Vec<String>>) -> Result<()> {
    let mut seen = HashSet::new();
    let Some(url) = groups.into_iter().flatten().find(|url| !seen.insert(*url)) else {
        return Ok(());
    };
    let cause = format!("the etcd groups name {url} more than once; name each member once");
    Err(Error::Misconfigured { cause })
}

/// The members' URLs in this node's settings and in etcd's own list, which all nodes share.
pub(super) fn urls_of(members: &[Member]) -> impl Iterator<Item = String> {
    members.iter().flat_map(|it| [it.configured_url().to_owned(), it.advertised_url()])
}
