# Reads of one frozen cell stopped those of all

**How it showed.** Fifty clients asked for files in a frozen cell, and left. A file in a healthy cell could not be read for minutes.

**Found by.** The review of 89b5310.

**Cause.** Fetches kept their share of `read_memory` and `read_depth` while they waited for the cell.

**Fix.** Each cell has a lane of its own in front of the shared limit, and a fetch gives its shared turn back after three seconds
(`store/src/read/fetch_limits.rs`). A stalled cell then holds only its own lane, whether or not its readers leave.

**Test.** `reads_of_a_frozen_cell_leave_room_for_those_of_another`.

**Cost.** Each cell that takes over three seconds to answer may hold up to `read_memory` of its own. A fetch passes two queues and sets a timer. Speed
was not measured.
