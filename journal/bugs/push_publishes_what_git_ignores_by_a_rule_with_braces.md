# A push published a file that git ignores

**Found by.** A test of our client, on `673b733c`.

**How it showed.** `/{{cookiecutter.name}}/keys.yml` in `.gitignore` did not keep that file out of a public push.

**Cause.** The client matched with the crate `ignore`, for which braces are alternatives.

**Fix.** It uses gitoxide's patterns, as the server does.

**Test.** `random_rules_ignore_what_git_ignores` compares 300 seeded pairs of files with git itself.
