# A full quota made a push send everything

**Found by.** A test of our client, on `673b733c`.

**How it showed.** The push tried three times, the last with the whole file, and exited with the code for a wrong command.

**Cause.** A refusal in the body of a shard's answer lost its status, so each was taken for lost chunks.

**Fix.** It keeps its status, and is judged in the same place as a refusal in the answer's head.

**Test.** `a_full_quota_refuses_a_push_once_and_as_what_it_is`.
