//! Chooses which partitions to move, so that the groups have equal shares after few moves.

use std::collections::BTreeMap;

use crate::Partition;

/// Takes the number of each partition's group, and of the groups that are to have partitions, in order.
/// Returns the partitions to move, each with its new group.
///
/// Group `n` gets partition `n - 1`, so that the first few partitions fail apart. Each group gives up
/// evenly spaced partitions, since the lowest may be the largest.
pub(super) fn plan(holders: &[usize], groups: &[usize]) -> Vec<(Partition, usize)> {
    let is_fixed = |partition: usize| groups.contains(&(partition + 1));
    let mut wanted = holders.to_vec();
    let (mut surplus, mut movable) =
        (BTreeMap::<usize, isize>::new(), BTreeMap::<_, Vec<_>>::new());
    for (place, group) in groups.iter().enumerate() {
        surplus
            .insert(*group, -(holders.len().saturating_sub(place).div_ceil(groups.len()) as isize));
    }
    for (partition, group) in wanted.iter_mut().enumerate() {
        if is_fixed(partition) {
            *group = partition + 1;
        } else {
            movable.entry(*group).or_default().push(partition);
        }
        *surplus.entry(*group).or_default() += 1;
    }
    for (group, partitions) in movable {
        let count = surplus[&group].max(0) as usize;
        for step in 0..count {
            let (neediest, its) =
                surplus.iter_mut().min_by_key(|(_, it)| **it).expect("a group stays");
            *its += 1;
            wanted[partitions[step * partitions.len() / count]] = *neediest;
        }
    }
    let changes = (0..=u16::MAX).map(Partition).zip(wanted).zip(holders);
    changes.filter(|((_, to), from)| to != *from).map(|(change, _)| change).collect()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn apply(holders: &mut [usize], moves: &[(Partition, usize)]) {
        moves.iter().for_each(|(partition, to)| holders[usize::from(partition.0)] = *to);
    }

    #[test]
    fn a_new_group_gets_its_share_and_nothing_else_moves() {
        let holders = Vec::from_iter((0..4096).map(|partition| partition % 3 + 1));
        let moves = plan(&holders, &[1, 2, 3, 4]);
        assert!(moves.len() == 1024 && moves.iter().all(|(_, to)| *to == 4));
        assert!((3..=7).contains(&moves.iter().filter(|(it, _)| it.0 < 16).count()));
    }

    proptest! {
        #[test]
        fn a_plan_that_is_interrupted_and_made_again_ends_with_equal_shares(
            mut holders in prop::collection::vec(1..6usize, 1..40),
            others in prop::collection::btree_set(2..8usize, 0..6),
            done in 0..40usize,
        ) {
            holders[0] = 1;
            let groups = Vec::from_iter([1].into_iter().chain(others));
            let first = plan(&holders, &groups);
            apply(&mut holders, &first[..done.min(first.len())]);
            let rest = plan(&holders, &groups);
            apply(&mut holders, &rest);
            prop_assert!(holders[0] == 1 && plan(&holders, &groups).is_empty());
            let shares = Vec::from_iter(groups.iter().map(|it| holders.iter().filter(|at| *at == it).count()));
            prop_assert_eq!(shares.iter().sum::<usize>(), holders.len());
            prop_assert!(shares.iter().all(|share| share.abs_diff(shares[0]) <= 1));
        }
    }
}
