# An earlier release's `tessera status` failed while a node was unready

**How it showed.** During an upgrade, the older command said that a newer node's answer made no sense, just when a node needed attention.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** The answer gave a [new state](unready_node_counts_as_live.md), `unready`, which that command cannot read.

**Fix.** `/api/status` gives such a node as `live` with its objection, as its heartbeat does, and names it among the problems, which every release prints.
This release's command works the state out. `/api/nodes`, which no command reads, still says `unready`.

**Test.** `an_unready_node_is_described_in_words_that_earlier_commands_know`.

**Cost.** A program that reads `/api/status` must look at `objection` or `problems`.
