# A push deleted the files behind a dangling link

**Found by.** A test of our client, on `673b733c`.

**How it showed.** With `--include '*.safetensors' --delete '*.safetensors'`, a link to a disk that was not mounted counted as an empty folder.

**Cause.** The link's own name was matched against the patterns, as if it were a file.

**Fix.** What cannot be read may be a folder. If a pattern could include a file below it, and the branch has a folder there, the push is refused. Otherwise the link is left out, and named.
We first refused whatever the branch had. That failed an honest push of `--include '*.json'` beside a dead `latest.log`.

**Test.** `a_link_that_leads_nowhere_may_be_a_folder_of_included_files`.
