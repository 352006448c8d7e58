# Replacing an etcd member at a new address

## The problem

A guard with an old member's name, an empty disk and new URLs already joined its group, in 0.5 s. But nodes knew only their configured URLs. With the old list,
49 of 49 reads failed once a second member stopped, so every node needed a restart. The other two guards were worse off: after a restart they waited for ever for a write through the member that had gone.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Require DNS names | It works where the operator controls DNS, and still does. It is no answer for addresses that come with the machine. |
| A command that stores the new URLs in the metadata | A second list that can differ from etcd's own, and one more step to forget. The first group's URLs could not be read without them. |
| Always use etcd's list, as its own client's `AutoSync` does | It would bypass a proxy, or use addresses that the node cannot reach. It also adds idle calls for each node and group. |
| **Use etcd's list only for a member that is silent and no longer listed** | |

A member keeps its place in the node's list, and only the connection behind it changes. No safety rule changed: a DNS name could always lead elsewhere from one call to the next, so answers were already counted by member id.

## When all three have moved

A node that restarts then has nobody to ask. A file on its disk would not help a node whose disk is empty, or one that was down meanwhile. So nodes note the present URLs in the cells.

The entry is named after the configured URLs. Naming it after the group's number was the first plan. But after a restore into new groups, a node that found those down would have been led to the old store.

## Guards

A guard matches by name, because a stopped member's report bears its name. Two cases were not in the first plan:

- A voter that stops while the newcomer is a learner can start again only on the newcomer's report. The group then has no leader, and the learner may have no name yet. So guards read the list without requiring a leader, and take a nameless entry for the member that is missing.
- After a loss of power nobody answers. If the newcomer's log is the shortest and the others do not know its address, only one of them can start. So guards keep what they have learned on their disks.

## Cost

Nothing while all members answer, apart from one call for each group when a node starts. While a member is down, each node makes three calls every half second at first, and every 10 s after 80 s.
