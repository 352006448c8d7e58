# The journal

One file for each key decision: the problem and how we knew, the options with their numbers, the choice, and
what we got wrong. Figures are of the commit that the entry describes. The present ones are in
[performance](../docs/performance.md) and [space](../docs/space.md).

[`bugs/`](bugs) has a page for each recent bug: how it showed, its cause, its fix, its test and what the fix cost. [`bugs.md`](bugs.md) lists the earlier ones.
The testers and reviewers that these pages name are models.

| About | Entry | What we had wrong |
|---|---|---|
| Measuring | [The main job](main-job.md), [its data](checkpoint-data.md), [the baseline](baseline.md) | That processor time is steady on a shared machine. |
| | [The figures of release 0.4](release-0.4-figures.md), and [of earlier builds](earlier-figures.md) | That 2 GB would show what 10 GB costs. |
| | [Where the time goes on 500 machines](where-the-time-goes.md), and [where it went in 0.4](where-the-time-went.md) | That the orders sink the first etcd group, and that the disks are slow. |
| | [The checks and doubts of the speed work after 0.4](speed-after-0.4.md) | |
| | [Transfers that fail on one machine](transfers-given-up.md) | That a regression made them fail. |
| | [From 16 machines to 128](scaling.md) | That a busy etcd was what held migration back. |
| | [The commits of a migrated repository](a-repositorys-commits.md) | That one job could take a repository to its switch in eight. |
| | [Migration with a thousand workers](many-workers.md) | That pushes, and not new members, would keep a large account from switching. |
| | [What the fixes have cost](cost-of-fixes.md) | |
| | [Three heuristics, each compared once](heuristics-compared.md) | |
| Storing | [Chunking](chunking.md) | That our four-lane scan beat the library's. |
| | [The stored formats](formats.md), [the codec](codec.md), [trees](trees.md) | That serving as stored would at least be quicker for Xet clients. |
| | [The delta codec](delta-codec.md) | |
| | [Finding earlier chunks](deduplication.md) | That an account's latest files are what a new one resembles. |
| | [A base with a thousand fine-tunes](popular-base.md) | That naming a public base reveals nothing private. |
| | [A short part that many accounts share](short-shared-parts.md) | That denser samples could be given to every file. |
| | [Unseen damage](unseen-damage.md) | That reading back what an upload reuses is too dear. |
| | [Fragmentation](fragmentation.md) | That it needs a cap. |
| Serving | [Reading](reading.md) | That slow readers were nearly free, and that more read-ahead is better. |
| | [The S3 bridge](s3-bridge.md), [uploads in parts](parts.md) | |
| | [Taking over a bucket](bucket-takeover.md) | That a bucket can switch in one step, as a hub does. |
| | [A bucket in the host's name](bucket-in-the-host.md), [what `verify` cannot see in a bucket](what-a-bucket-hides.md) | |
| | [Damage during a bucket's takeover](damage-during-a-buckets-takeover.md) | That a record of an import stands for sound bytes. |
| | [Who is told of Xet on a branch](xet-on-branches.md), [tags from cards](card-tags.md) | That withholding Xet's headers is safe for every old release. |
| | [A real edge](edge.md) | That CORS for every site gives away only what is public. |
| | [Renaming a switched repository](renames.md) | That somebody must finish it after a crash. |
| | [Sending](sending.md) | That the copy was worth removing, and that huge pages are free. |
| | [The cache](cache.md) | That one hop must beat two. |
| | [What the path to a cell costs](cell-cost.md) | That a full Ceph pays much for each request. |
| | [What the cache keeps](cache-policy.md) | That a cache which holds more must cost less. |
| | [Read-ahead that was evicted before it was sent](evicted-read-ahead.md) | That a trace had ruled it out. |
| | [A congestion window for each cell](cell-window.md) | That a cell's usual time can be learned while it is busy. |
| | [A cold node's first second](cold-start.md) | That cheaper changes add up to a faster node, and that a full disk should be shared fairly. |
| | [Why a new node's first seconds were late](first-seconds.md) | That a wait for metadata is a wait for its disk or its writer. |
| | [Being on time on separate machines](steering.md) | That a resolve waited for etcd, and that three good runs meant that we had arrived. |
| | [Steering by what each gateway has cached](steering-by-cache.md) | That fetching less would put the rest on time, and that reading from every etcd member is free. |
| | [Steering to the machine that holds the bytes](steering-to-holders.md) | That every client takes two ranges of one pack. |
| | [When steering goes wrong](steering-failures.md) | That a client which survives a dead node also survives a frozen one. |
| | [Past saturation](overload.md) | That late downloads show that a gateway is full, and that slowing them would help. |
| | [Four small gateways in an overload](small-gateways.md) | That the first reads of held downloads make the share on time fall after 8 s. |
| | [Uploads that survive](surviving-uploads.md) | That offering whole packs would be enough. |
| | [Writing](writing.md) | That an upload may keep its memory while its sender dawdles. |
| | [A push of 12 GB](large-push.md) | That the limit of four packs at once slows it. |
| | [Files of their real size](real-size.md) | That fetching eight parts ahead was enough, and that small files waited for their chunks. |
| | [What a written byte costs](written-bytes.md) | That hashing two files at once would gain most. |
| | [Every written byte once](write-cost.md), [what the main job costs a node](read-cost.md) | That a cold metadata file made the first seconds late. |
| | [A node's distance from its floor](node-cost.md) | That copies and small system calls were what was left. |
| | [What one request may cost](request-budget.md) | That a limit on a request's size limits its cost. |
| | [Clients' stale caches](stale-caches.md) | That nothing we send can make a client wait past its ten seconds. |
| | [Requests that a deletion overtakes](overtaken.md) | That a 503 which blamed the switch had anything to do with a switch. |
| | [Resumed downloads](resumed-downloads.md) | That every client resumes at the URL that it was sent to. |
| | [Writes whose reply was lost](lost-replies.md) | That a step which is conditional is safe to repeat. |
| | [Answers that mix two moments](one-moment.md) | That a second's cache of an absence is harmless. |
| | [Slow disks](slow-disks.md) | That a test which failed once was merely unlucky. |
| | [Dedup answers that name no real pack](excerpts.md) | That concealing a pack's other chunks conceals its owner. |
| | [Quotas and the audit log](quotas.md) | That a second parser sees the same request. |
| | [Access](access.md), [our own client](client.md), [patterns, deletions and many ranks](training-habits.md) | |
| | [The client and the user's disk](local-files.md) | That a file which was right when we checked it is right when we finish. |
| | [What people type, and defaults that did harm](typed-input.md) | That the case of a unit does not matter. |
| | [Private URLs end with their token](urls-end-with-their-token.md), [blocking a file](blocks.md), [a purge takes only what was listed](unlisted-files.md) | |
| | [A commit that depends on its own paths](rebased-commits.md), [what a bucket remembers](a-buckets-last-hour.md) | |
| Migrating | [Taking over](migration.md) | That forks which move together deduplicate by themselves. |
| | [Git and the pages, through a gateway](passed-routes.md) | That a push can be recorded before it is sent, as a deletion is. |
| | [A hub that is real git](real-hubs.md) | That the first page of a history shows whether it holds a merge. |
| | [What `verify` proves](verifying.md) | That a hub which lists nothing wrong has nothing wrong. |
| | [Migrating the largest repositories](large-repositories.md) | That a seal is short if no file is copied under it. |
| | [Three costs that grew with a history or an estate](costs-that-grew.md) | |
| | [What `verify` need not read again](rereading.md) | That a file whose root is unchanged is unchanged. |
| | [Copies to the legacy hub that nobody sent](copy-allowance.md) | That sharing a cost fairly bounds it. |
| | [Rights that come from the legacy hub](legacy-rights.md) | That `whoami` says what a token may do. |
| | [Tokens are tried after a switch](trials-after-the-switch.md) | That each token's record should say how far it has been tried. |
| | [Which legacy hub a node has](attachment.md) | That one flag could say both "stop asking the hub" and "turn it off". |
| | [When the legacy hub denies a repository, or goes backwards](absence.md) | That a hub which answers is telling the truth. |
| | [A second look at the legacy hub's false answers](legacy-review.md) | That doubting the hub costs a healthy one nothing. |
| | [The false answers that were still believed](second-answers.md) | That no false list of files, purge or name loses anything silently. |
| | [Meeting the rate](migration-rate.md) | That migration fell short by giving way to pulls. |
| | [Rates without the metadata store](rate-ledger.md) | |
| | [Pulls before the switch](unswitched-reads.md) | That history's order is the order to copy in. |
| | [A pull is the file's migration](one-reading.md) | That ranges must follow the reading for a first download to be quick. |
| | [What a pull waits for during a migration](migration-waits.md) | That more connections are faster, and that every read must wait for a seal. |
| | [Migration's start and tail](migration-tail.md) | |
| | [Not overloading the legacy hub](legacy-load.md) | That a benchmark on one machine could show whether gradual enrolment helps. |
| | [Resuming the copy of a long file](resumed-copies.md) | |
| | [A purge waits for the switch](purge-after-the-switch.md), [one note for each tag](one-note-for-each-tag.md) | That a late answer must be acknowledged. |
| | [After a salvage, the operator states rights](grants-after-a-salvage.md) | That grants make the doubts about a name's late holders needless. |
| | [`verify` reads every root](verify-reads-every-root.md), [pushing an unfetched object](pushing-an-unfetched-object.md) | |
| | [When a name changes hands](names-change-hands.md), [stating what `verify` cannot see](stating-what-is-unseen.md) | |
| | [The hub gives its users' roles](the-hub-gives-roles.md), [passing on only what is listed](only-what-is-listed.md) | |
| | [Trying the legacy hub once](trying-the-hub.md) | |
| | [A switch that readers do not wait for](quiet-seals.md) | That every read can be compared with the import. |
| | [The hub's answer decides](the-hubs-answer-decides.md) | That a right to commit is a member's whole right to write. |
| | [Serving git](serving-git.md) | That commits without git's ids were a corner that could be refused. |
| | [Git's view of large files](git-attributes.md), [exports and verdicts](export-and-verdicts.md) | |
| | [Git's speed](git-speed.md) | That a long clone waited for its small reads. |
| | [Keeping git's objects](git-objects.md) | That blocking on links could come first, as a small change. |
| Collecting | [Collection](collection.md) | |
| | [The trash, repairs and checksums](trash.md) | That a proof about what records name covers every deletion. |
| | [Pruning and squashing](pruning.md) | That a user may be told how much a prune really frees. |
| | [When a commit arrived](arrivals.md), [each table's fate](table-fates.md) | |
| | [A removal is exact, and shows](exact-removals.md) | |
| | [Undelete, and showing use](undelete.md) | That what undoes a purge must be written in its transaction. |
| | [Sharing every step of a collection](shared-collection.md) | |
| | [Collecting a small store](small-collections.md) | That only a busy machine made it slow. That an empty store on loopback showed the cure. |
| | [Work that takes days](resuming.md) | |
| | [A full disk](full-disk.md) | That a test on a full disk shows that the product can make room. |
| | [One store owns a cell](ownership.md) | That checking the owner before a collection fences a store that was replaced. |
| | [Writes that a restore forgets, and the legacy hub keeps](forgotten-writes.md) | That the torture run forbids a stricter rule. |
| | [A restore accounts for each file](restored-files.md) | That a pack is swept only after its files were purged. |
| | [Repeating removals after a restore](removal-log.md), [places for claims and logs](places.md) | |
| | [When an upload ends](when-an-upload-ends.md) | That its first commit ends it. |
| | [Cells whose failures looked like answers](honest-cells.md), [backups by default](scheduled-backups.md) | |
| Engines | [The choice of engines](engines.md) | That every read must go through etcd's log. |
| | [200 million records](metadata-size.md), [backup](backup.md) | That a page with a limit costs etcd only that page. |
| | [Answers that grew with the store](large-stores.md) | |
| | [A token is used before it is examined](first-use-of-a-token.md) | That a download's URL ends with its token, whether or not that has a record. |
| | [Examining a token without its owners' repositories](tokens-without-repositories.md) | |
| | [Asking etcd less, and waiting for it less](metadata-calls.md) | That a frozen leader costs only its election. |
| | [Who calls the metadata](fewer-calls.md) | That a push's reads were many because a lane splits them. |
| | [The round trips of a cold pull](round-trips.md) | That making a stream begins its fetch. |
| | [A pull decides each thing once](deciding-once.md), [which requests a client is spared](client-requests.md) | That the test of round trips counted all that a new token waits for. |
| | [What a frozen etcd follower costs](frozen-follower.md) | That it caused the run's longest wait, and that small pages are gentle. |
| | [What a push waits for](pushes.md) | |
| | [The trips of a push](trips-of-a-push.md) | |
| | [More partitions](splitting.md), [an etcd member at a new address](member-addresses.md) | That a record's key says where it belongs. |
| | [Reading from the quicker two members](two-member-reads.md), [what etcd costs](etcd-cost.md) | That two equal answers are enough, and that syncing often is free. |
| | [Less work for an etcd member that is behind](lagging-members.md) | That keeping every sync suffices. |
| | [Congested groups](congested-groups.md), and [packets to etcd](packets-to-etcd.md) | That a delay alone shows congestion. |
| | [Reads that do not wait for etcd's disk](reads-beside-syncs.md), [where its requests come from](etcd-requests.md) | That a read waits for the log, and that three members sync at different times. |
| | [Moving partitions between etcd groups](regrouping.md) | That a position in its name protects an object wherever its pin is. |
| | [Believing etcd only with proof](metadata-proof.md) | That a read through the log is an answer of the whole group. |
| | [The last second before a checkpoint](last-second.md) | That a loss is acceptable once it is listed. |
| | [A flipped bit in the embedded store](embedded-damage.md) | That a checksum on every record protects one that is not found. |
| | [A frozen node at peak](frozen-storage.md) | That a cache hides it. |
| | [Two copies, and second requests](two-copies.md) | That a reader knows which objects hold its pack. |
| | [The models of own disks](own-disks-models.md) | That one sealed survivor is enough, and that a counter can tell a disk from its clone. |
| | [All disks as one cell](own-disks-cell.md) | That weighting by free space would fill the disks evenly. |
| | [The places: logs on five disks](places.md) | That 3,000 random schedules leave nothing for a model to find. |
| | [Restoring on own disks](restoring-on-disks.md) | That the disks which survive are enough to write a claim. |
| | [The disk server and its protocol](own-disks-server.md) | That a label needs only two marks, and that a holder must be told what to do. |
| | [What a write costs on own disks](own-disks-writes.md) | That checksums cost their arithmetic, and not their passes over memory. |
| | [Cold connections to disks](cold-connections.md) | That idle disks answer in two round trips. |
| | [Pushes on busy disks](writes-on-busy-disks.md) | That long packs made pushes late, and then that they never did. |
| | [The second key, and other holes of own disks](own-disks-holes.md) | That no gateway ever writes an entry of a log twice. |
| | [Nothing waits while it holds what others need](nothing-stands-still.md) | |
| | [A copy counts only with evidence](evidence-for-copies.md) | |
| | [Repair on own disks](own-disks-repair.md) | That free space says which disk should give volumes away. |
| | [A server that is lost at peak](lost-machines.md) | That a probe is quick enough for a short pull. |
| | [Two releases on one store](upgrades.md) | That a rule in a comment keeps formats compatible. |
| | [One format level](format-level.md) | That an embedded store's processes are upgraded together. |
| | [No node serves below the previous level](oldest-served-level.md) | That deleting the checks would make `hub-takeover` much smaller. |
| | [An installed program](packaging.md) | That `fdatasync` gained nothing, from a file system without a journal. |
| | [A benchmark for a thousand machines](visits.md) | That a late cluster has busy processors. |
| | [The main job on own disks](main-job-on-disks.md) | That the processor was the limit, and that `lto = "off"` only saves time. |
| | [Own disks on separate machines](machines-on-disks.md) | That a low mean showed the disks to be idle, and that an earlier second request would help. |
| | [The capacity plan on Ceph](capacity-on-ceph.md) | That etcd's first group would give way only at 1,000 nodes. |
| | [Popular content on own disks](popular-content.md) | That a disk which has been behind is short of speed. |
| | [A cluster on one machine, and its busy cell](busy-cells.md) | That the disk was the limit, and that a quicker build would do for measuring. |
| | [What an idle node costs](idle-nodes.md) | |
| | [A thousand nodes on a thousand disks](a-thousand-disks.md) | That what one node asks shows what all ask as they start together. |
| | [Starts of all nodes, and new tokens](starts-and-new-tokens.md) | That short entries in memory would end the reads of the logs' disks. |
| | [The main job on separate machines](separate-machines.md) | That front gateways carry few bytes. |
| | [Where a busy machine's round trips wait](queues.md) | That a gateway's link was full, and that there was a queue at all. |
| | [The main job on 264 machines](264-machines.md) | That a low enough load would be on time. |
| | [Short pulls on separate machines](short-pulls.md) | That something was cold in a run's first seconds. |
| | [Steering within a zone](zones.md) | That slow downloads were those of crowded hosts. |
| | [264 machines again, with two builds in turn](264-machines-again.md) | That another set of machines would be about as crowded. |
| | [How long the checks take](time-of-ci.md) | |
| | [How long a build takes](build-time.md) | |
| Checking | [The simulation](simulation.md) | That long random stories find every planted bug. |
| | [Checking from outside](faults.md) | That a planted bug which goes unseen has no effect. |
| | [A second legacy hub, and a hostile reading](review.md) | That `verify` read from the disks. |
| | [A legacy hub that is real git](git-backed-hub.md) | That a hub which shares no code with us shares no beliefs either. |
| | [Why our checks missed so much](missed.md) | That an engine either answers truly or does not answer. |
| | [Why the same bugs kept coming](recurring-causes.md) | That the switch was the dangerous part. |
| | [Taking migration out from under the hub](structure.md) | That 490 methods in one cycle need a redesign. |
| | [Seams](seams.md) | |
| | [Checking own disks from outside](own-disks-checks.md) | That stopping the nodes stops all writes. |
| | [Every run of the fault tests](fault-runs.md), [the check of release 0.4](release-0.4-check.md), [why no long copy was seen to resume](resumed-copies-under-load.md) | |
| | [The first fixes after release 0.4](fixes-after-0.4.md) | That a fix whose script and control hold breaks nothing. |
| | [Tests that draw their own steps](random-tests.md) | That a slow link stands for a slow disk. |
| | [The promises on 240 machines](promises-on-many-machines.md) | |
| | [The older bugs, and what their fixes broke](older-bugs.md) | |
| | [Bugs that were said to have no fix](no-fix.md) | That nothing can be done if two cases look alike. |
| | [Every bug that was found](bugs.md) | |
