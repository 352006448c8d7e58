# One blocked file stopped an undelete of many

**How it showed.** `undelete --purged-within` brought back none of 130 files, because one was blocked.

**Found by.** A random series of operators' commands.

**Cause.** A request for files is refused whole if one is blocked, and the command asked for all that were listed.

**Fix.** The list says which are blocked. The command leaves those out and names them, as it does for a repository. A file that is named by its hash is still refused.

**Test.** `a_blocked_file_keeps_no_other_recent_file_from_coming_back`.
