# The users' commands took a secret as a flag

**How it showed.** The documents promise that no secret is a flag, but `tessera ls --token SECRET` worked, and other users of the machine could see it.

**Found by.** A comparison of the documents with the program.

**Cause.** The rule was applied to nodes and the operator's commands only.

**Fix.** The flag is gone, and the token is read from `TESSERA_TOKEN` alone. We had kept it so as not to break scripts, but each such script was showing its token.

**Test.** `no_command_takes_a_token_as_a_flag` in `lab/scenarios/tests/operations/documents.rs`.

**Cost.** A script that passes `--token` fails at once, until it sets the variable.
