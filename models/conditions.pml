/* Writes of one key that gateways forward to a server which ignores the condition of a deletion, and
 * `If-Match` on an absent key. Each takes effect only while its condition holds. No request outlasts
 * its note's age limit here. Each -DBUG_* removes one rule. */
#define ABSENT 0
#define WRITERS 3
#define CLASHES(other) (other != me && noted[other] && (conditional[me] || conditional[other]) && (deletion[me] || deletion[other]))

byte bucket = 1;                  /* the key's ETag */
bool noted[WRITERS], conditional[WRITERS], deletion[WRITERS];

active [WRITERS] proctype writer() {
  byte me = _pid, wanted;
  bool clashes;
  atomic {
    if :: conditional[me] = true; wanted = bucket :: skip fi;
    if :: deletion[me] = true :: skip fi;
    if :: conditional[me] && wanted == ABSENT -> goto done :: else fi
  };
note:
  noted[me] = true;
look:
  clashes = CLASHES(0) || CLASHES(1) || CLASHES(2);
#ifdef BUG_PLAIN_WRITE_DOES_NOT_WAIT
  clashes = clashes && conditional[me];
#endif
  if
  :: clashes && conditional[me] -> noted[me] = false; goto note
  :: clashes && !conditional[me] -> goto look
  :: else
  fi;
#ifndef BUG_CONDITION_LEFT_TO_THE_SERVER
  if :: conditional[me] && bucket != wanted -> goto done :: else fi;
#endif
  atomic {
    if
    :: conditional[me] && !deletion[me] && bucket != ABSENT && bucket != wanted -> skip
    :: else -> assert(!conditional[me] || bucket == wanted); bucket = (deletion[me] -> ABSENT : me + 2)
    fi
  };
done:
  noted[me] = false
}
