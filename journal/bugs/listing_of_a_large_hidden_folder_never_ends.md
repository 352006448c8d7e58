# A large hidden folder could not be listed

**Found by.** A test of the fixes to buckets, with real clients and a real MinIO.

**How it showed.** With a key `data`, each listing of the 25,000 keys in `data/train/` got a 503 after 19 s, even one of ten keys.

**Cause.** The request walked the whole prefix to keep its keys. The walk ended with the request, and the next began again.

**Fix.** Until the bucket begins to switch, a listing keeps the keys of its own page. If that shows folders, one walk keeps their keys. It outlasts the request, which waits 5 s for it.

**Test.** `a_page_of_a_hidden_folder_needs_no_walk_of_it`.

**What remains.** Once the bucket has begun to switch, the request still walks the whole prefix, so a hidden folder whose walk takes over 19 s cannot be listed by its own prefix. A node that stops during a walk has kept only some keys of the folders that it showed.
