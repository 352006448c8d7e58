# Rules that make git check out large files

## The problem

The API takes a large file at any path, and git checks it out only if `.gitattributes` gives that path to git-lfs. Release 0.4 judged that with a parser of its own, read only the top file, and gave up in silence in five places.
Each gave a clone that succeeded with pointers in place of weights.

## Options

| Option | Verdict |
|---|---|
| Refuse a commit whose rules do not fit | No. A folder of 3,500 pictures is honest work. |
| Let the rules grow without bound | No. Git tries every rule on every file, and each commit hashes them all. |
| One rule, `* filter=lfs`, and an exception for each inline file | No. The same bound, for repositories of code. It is kept as the last resort. |
| Exact rules until they fill 240 KiB, and then wider ones | Chosen. The largest groups go first: an extension in a folder, that extension anywhere, a folder, everything. |

A deeper `.gitattributes` overrides all above it, so a rule goes into the file that would otherwise decide. Git stops reading at a zero byte, so in a UTF-16 file the rules go before the first one. Only that needs format level six.
The one case that no rule can mend is a folder or a submodule called `.gitattributes` at the top, and that is refused.

Exceptions for inline files are the only rules that are ever left out. Git then checks out the right bytes, and shows the file as changed.

## Reading as git does

`gix-attributes` parses the lines, and `gix-glob` matches them. Gitoxide's own search was not used: it tries every line on every path, which is 300 million tries for a hub's file of 17,000 lines, and it cannot be held across an `await`.
Ours looks plain patterns up in a map, and expands macros in ten lines.

Gitoxide reads as git does from a working tree. A checkout reads from the index, where a byte order mark spoils the first line and a zero ends the text. Git also drops lines of 2,048 bytes.

`git_agrees_whatever_the_rules_are` makes random commits with random rules, and asks `git check-attr --cached`. CI runs 12 seeds of 16 commits, and 200 seeds have passed.
It found that git 2.47 lets the stars of `a**/b` cross folders, and gitoxide does not. A path that such a pattern may match always gets a rule of its own.
The test of widening found that a file with an extension was not looked up under `/folder/*`.

## What it costs

Usually only a commit's own paths are judged. All files are, in three passes through the tree, when a `.gitattributes` changes, gets its first added rule, or runs out of room. Release 0.4 looked at 10,000.
A file that is uploaded again unchanged does not count.

## Older commits

They cannot change. A branch is mended by the next commit that makes all files be judged. That is any commit if its files fit in one node of the catalog's tree, or if its rules had run out of room, and otherwise any change to a `.gitattributes` by the API.
