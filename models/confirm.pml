/* A read through the log, confirmed by a second member (crates/metadata/src/etcd/confirm.rs).
 * One record, whose value counts its writes. Member 0 is damaged: its copy may show any value, and
 * its revisions may be one behind the others', as they are after it has misjudged a condition. */
#define MEMBERS 3
#define WRITES 2
#define NONE 255

byte committed = 1;
byte applied[MEMBERS] = 1;
byte wrong;               /* what the damaged member shows */
bool shows_wrong, is_behind;

#define REVISION(m) (applied[m] - (m == 0 && is_behind))
#define VALUE(m, revision) (m == 0 && shows_wrong -> wrong : revision + (m == 0 && is_behind))

active proctype group() {
  end: do
  :: atomic { committed <= WRITES -> committed++ }
  :: atomic { applied[0] < committed -> applied[0]++ }
  :: atomic { applied[1] < committed -> applied[1]++ }
  :: atomic { applied[2] < committed -> applied[2]++ }
  od
}

active proctype reader() {
  byte least, first, revision, value, second, third;
  /* The damage is of one kind or the other. It shows no value that a sound member has yet to apply. */
  if
  :: shows_wrong = true; wrong = 0
  :: is_behind = true
  :: skip
  fi;
  least = committed;
  select(first : 0 .. 2);
  atomic { applied[first] = committed; revision = REVISION(first); value = VALUE(first, revision) };
#ifdef BUG_ONE_MEMBER_IS_BELIEVED
  assert(value >= least);
#endif
#define ASK(m, answer) if :: REVISION(m) >= revision -> answer = VALUE(m, revision) :: answer = NONE fi
  ASK((first + 1) % MEMBERS, second);
  ASK((first + 2) % MEMBERS, third);
  if
  :: second == value || third == value -> assert(value >= least)
#ifdef BUG_THE_OTHER_TWO_ARE_BELIEVED
  :: second == third && second != NONE -> assert(second >= least)
#endif
  :: else       /* It reads again, through another member. */
  fi
}
