/* A root that counts its keys, against the collector (store/src/counted.rs, keyspace/src/change.rs).
 * Two keys may name one file, which lies in one pack. Three requests of any kind run at once.
 * gc.pml has the pack's side in full. Each -DBUG_* removes one rule, and must break the invariant. */

byte named = 1;           /* bit k: key k names the file */
byte awaited;             /* acknowledged uploads of the Hub API that have no key yet */
byte keys = 1, uploads;   /* the count */
bool root = true, wasNamed = true;
bool neverNamed;          /* in truth, no key has named the file since it got its root */
bool timedOut;            /* the timer has ended some uploads, which are then promised nothing */
byte current;             /* bit r: the keys and the count are as request r read them */
byte pins;                /* bit r: request r has pinned the pack */
bool present = true, noted;

inline read() { atomic { sawNamed = named; sawKeys = keys; sawUploads = uploads; current = current | r } }

/* Pin, and then check: that rescues the pack, or stores it again. */
inline secure() { pins = pins | r; atomic { present = true; noted = false } }

#ifdef BUG_COUNT_UNCONDITIONAL
#define AS_READ true
#else
#define AS_READ (current & r)
#endif
#define GAINED ((sawNamed & k) == 0)

inline commit(newNamed, newKeys, newUploads) {
  named = newNamed; keys = newKeys; uploads = newUploads;
  neverNamed = (neverNamed || !root) && !named;
  root = keys + uploads > 0; wasNamed = root && (wasNamed || keys > 0);
  current = 0; pins = pins & ~r
}

proctype request(byte r) {
  byte k, sawNamed, sawKeys, sawUploads;
  if :: k = 1 :: k = 2 fi;
  if
  :: skip;                                          /* PUT */
#ifdef BUG_KNOWN_FILE_NOT_PINNED
     if :: root :: else -> secure() fi;
#else
     secure();
#endif
     do
     :: read();
        atomic { if :: AS_READ -> commit(named | k, sawKeys + GAINED, sawUploads); break :: else fi }
     od
  :: do                                             /* DELETE, or a PUT of another file */
     :: read();
        atomic {
          if
          :: GAINED -> break
          :: !GAINED && AS_READ -> commit(named & ~k, sawKeys - 1, sawUploads); break
          :: else
          fi }
     od
  :: named & ~k;                                    /* a copy, which pins nothing, and so needs the root */
     do
     :: read();
        atomic {
          if
#ifndef BUG_COPY_NEEDS_NO_ROOT
          :: sawKeys + sawUploads == 0 -> break
#endif
          :: else -> if :: AS_READ -> commit(named | k, sawKeys + GAINED, sawUploads); break :: else fi
          fi }
     od
  :: skip;                                          /* an upload of the Hub API, and then its commit */
     if
#ifdef BUG_UPLOAD_SKIPPED_IF_PRESENT
     :: atomic { root -> awaited++ }
#endif
     :: secure();
        do
        :: read();
           atomic {
             if
             :: AS_READ ->
#ifdef BUG_UPLOAD_NOT_COUNTED
                commit(named, sawKeys, sawUploads); root = true;
#else
                commit(named, sawKeys, sawUploads + 1);
#endif
                awaited++; break
             :: else
             fi }
        od
     fi;
     do
     :: read();
        atomic {
          if
          :: AS_READ && !root -> break
          :: AS_READ && root -> commit(named | k, sawKeys + GAINED, sawUploads - (sawUploads > 0)); awaited--; break
          :: else
          fi }
     od
  fi;
  atomic { k = 0; sawNamed = 0; sawKeys = 0; sawUploads = 0; current = current & ~r }
}

proctype collector() {
  bool marked;
  end: do
  :: atomic { present -> noted = true };
#ifdef BUG_ROOTS_BEFORE_PINS
     marked = root; marked = marked || pins > 0;
#else
     marked = pins > 0; marked = marked || root;
#endif
     atomic { present = present && (marked || !noted); marked = false; noted = false }
  od
}

active proctype timer() {
  byte r;
  end: atomic {
#ifdef BUG_ANY_UPLOAD_TIMES_OUT
    uploads > 0 ->
#else
    uploads > 0 && wasNamed ->
#endif
    assert(!neverNamed); commit(named, keys, 0); timedOut = true }
}

active proctype invariant() { end: atomic { (named || awaited && !timedOut) && !(root && present) -> assert(false) } }

init { atomic { run collector(); run request(1); run request(2); run request(4) } }
