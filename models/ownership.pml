/* One cell, and the stores that may believe that it is theirs.
 *
 * The old store (epoch 1) has compacted a pack from object X into object Y, or has swept it, and one
 * of its nodes is about to delete X. That node also takes the objects of other stores for strays. It
 * may sleep between any two steps, and its DELETE may arrive at any later time.
 *
 * Meanwhile two operators each restore a backup whose record still names X, and its second
 * copy Z, which the old store may have replaced too. A restored store that
 * opens starts a node, which writes an object and collects. A copy of the old store's metadata and a
 * node that was given an empty bucket try to start as well.
 *
 * Checked: the store that owns the cell has every object that it relies on; no two stores are open
 * at one epoch; and only an operator's takeover changes who owns the cell. */

#define X 1
#define Y 2
#define Z 128                  /* it lies in another cell, which has the same claims and a log of its own */
#define COPY(n) (4 << (n))     /* restore n's copy of X */
#define UPLOAD(n) (16 << (n))  /* an object that store n writes once it is open */

byte objects = X | Z;   /* the objects in the cell, as bits */
byte logged;        /* those that the deletion log names */
byte merged;        /* those whose entries a collector has since merged into a new one */
byte claim = 1;     /* the highest epoch in the cell */
byte oldest = 1;    /* the claims of epochs below this have been removed */
byte taken = 1;     /* the highest epoch that the old store or a takeover has claimed */
byte epoch[2], relied_on[2];
bool is_open[2];

/* A listing of the claims may come back short. It then shows a node only its own, if that is there. */
inline look_and_delete(doomed, own) {
  if :: claim == own || oldest <= own -> objects = objects & ~doomed :: claim != own fi
}

/* Deletes the objects `doomed` on behalf of a store at epoch `own`. */
inline delete(doomed, own) {
#if defined(BUG_DELETE_UNANNOUNCED)
  if :: claim == own -> objects = objects & ~doomed :: else fi
#elif defined(BUG_LOOK_BEFORE_ANNOUNCING)
  if :: claim == own -> logged = logged | doomed; objects = objects & ~doomed :: else fi
#elif defined(BUG_DELETE_WITHOUT_LOOKING)
  logged = logged | doomed; objects = objects & ~doomed
#else
  logged = logged | doomed;
  look_and_delete(doomed, own)
#endif
}

active proctype old_node() {
  byte strays;
  if :: objects = objects | Y :: skip fi;
  if :: strays = objects & ~Y :: strays = Z fi;
  delete(strays, 1)
}

/* After one false 404, a collector merges an entry although its DELETE is still to come. */
active proctype merger() {
  byte entry;
end:
  atomic { logged != 0 -> entry = logged; merged = entry };
  logged = logged & ~entry
}

/* A listing is no snapshot. At worst it passes the merged entry's place first. */
inline list_and_read_log() {
  in_log = in_log | merged;
  in_log = in_log | logged
}

proctype restore(byte n) {
  byte seen, in_log, listed, strays;
#ifdef BUG_EPOCH_FROM_CLOCK
  if :: epoch[n] = 2 :: epoch[n] = 4 fi;
#else
  seen = claim;
  /* The last term stands for the random digits of an epoch. */
#ifdef BUG_EPOCH_WITHOUT_NONCE
  epoch[n] = (seen / 2 + 1) * 2;
#else
  epoch[n] = (seen / 2 + 1) * 2 + n;
#endif
#endif
#ifdef BUG_READ_LOG_BEFORE_CLAIMING
  in_log = logged;
#endif
  atomic { if :: epoch[n] > claim -> claim = epoch[n]; taken = claim :: else fi };
#ifndef BUG_KEEP_EARLIER_CLAIMS
  atomic { if :: epoch[n] > oldest -> oldest = epoch[n] :: else fi };
#endif
  if :: claim != epoch[n] -> goto done :: else fi;
#if !defined(BUG_READ_LOG_BEFORE_CLAIMING) && !defined(BUG_IGNORE_DELETION_LOG)
  list_and_read_log();
#ifndef BUG_LIST_LOG_ONCE
  list_and_read_log();
#endif
#endif
  listed = objects;
  if
#ifdef BUG_KEEP_LOGGED_SECOND
  :: listed & ~in_log & X -> relied_on[n] = listed & (X | Z)
#else
  :: listed & ~in_log & (X | Z) -> relied_on[n] = listed & ~in_log & (X | Z)
#endif
  :: listed & ~in_log & Y -> relied_on[n] = Y
  :: listed & in_log & X ->
     if :: objects & X -> objects = objects | COPY(n); relied_on[n] = COPY(n) :: else fi
  :: else ->
#ifdef BUG_KEEP_MISSING_RECORD
     relied_on[n] = X
#else
     skip   /* the record is removed, or marked as damaged */
#endif
  fi;
  is_open[n] = true;

  /* A node of this store starts, perhaps long afterwards. */
#ifdef BUG_NODE_CLAIMS_AT_START
  atomic { if :: claim != epoch[n] -> claim = epoch[n] :: else fi };
#endif
  if :: claim != epoch[n] -> goto done :: else fi;
  atomic { objects = objects | UPLOAD(n); relied_on[n] = relied_on[n] | UPLOAD(n) };
  strays = objects & ~relied_on[n];
  delete(strays, epoch[n]);
done: skip
}

/* A copy of the first restored store's metadata, made as it opened, has the same epoch. */
active proctype copied_metadata() {
  byte known, strays;
end:
  atomic { is_open[0] -> known = relied_on[0] };
#ifdef BUG_COPY_STARTS
  strays = objects & ~known;
  delete(strays, epoch[0])
#endif
}

/* A node of the first restored store is given an empty bucket for a cell that is on the store's list. */
active proctype empty_bucket() {
end:
  is_open[0];
#ifdef BUG_CLAIM_ANY_EMPTY_BUCKET
  relied_on[0] = relied_on[0] | 64   /* an upload that no other node can find */
#endif
}

#define HARMED(n) (is_open[n] && claim == epoch[n] && (objects & relied_on[n]) != relied_on[n])

active proctype invariant() {
end:
  atomic {
    HARMED(0) || HARMED(1) || claim != taken || (is_open[0] && is_open[1] && epoch[0] == epoch[1]) ->
    assert(false)
  }
}

init { atomic { run restore(0); run restore(1) } }
