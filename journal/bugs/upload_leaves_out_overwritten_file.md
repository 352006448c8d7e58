# An acknowledged upload by huggingface_hub 2.9 lacked one of its files

**How it showed.** After the switch, Ada uploaded new weights and an unchanged `config.json`. Bob overwrote both while her weights were on their way. Her commit then held her weights and his configuration.

**Found by.** A tester of the clients.

**Cause.** Preupload told that release what is at each path. It leaves out each file that has the same, and its commit names no parent.

**Fix.** No release after 1.8 is told (`drops_unchanged_files` in `gateway/src/compat/client.rs`). That [already held](replaced_folder_loses_unchanged_file.md) for those before 2.9, and for all before the switch.

**Test.** `a_commit_has_an_unchanged_file_that_was_overwritten_during_its_upload` in `lab/scenarios/tests/clients/repeats.rs`.

**Cost.** Release 2.9 sends unchanged inline files again, and names unchanged large ones. Not measured. An unchanged upload with an outdated `parent_commit` now gets a 412 there.
