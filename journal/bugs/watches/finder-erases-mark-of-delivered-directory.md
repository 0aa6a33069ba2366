# A watch shared a delivered directory after Finder had written into it

Found by a second reading of trees.

## How it showed

Another machine's subscription delivered a project's directory to a file server, and it got a `.DS_Store`. An outsider's watch then shared it with the
group. The subscription also wrote later files below that name into the delivered directory.

## Cause

The only mark of an output was its mtime, and each new entry replaces that of a directory. A crash between the publication and the setting of that
mtime had the same effect. On exFAT, which drops the mark, a project's directory was never recognized (by reading the code).

## Options

They were compared by reasoning only.

| Evidence | Survives | Why it lost |
|---|---|---|
| A mark in the mtime of each file inside | A rename, a copy, and the move of one file | The files must keep their exact mtimes (F5), which the fault test compares to the nanosecond. exFAT and HFS+ drop it. This was the first choice, until that check was read |
| An extended attribute of the directory | A rename, and most copies | Linux has none on NFSv3 and exFAT. Over SMB, a Mac uses named streams and Linux extended attributes, so a mixed pair can miss it without an error |
| That attribute, and a file where the volume is remote or refuses it | The same | Two mechanisms, and a subscriber on the file server itself sees a local volume |
| A file inside the directory | Everything | The output would differ from the share, and a manifest of a camera card would have an unlisted file |
| The size and the time of a listed share | Everything but a retraction | A guess, since two renders of a shot have one size. Each new file of a tree would need a scan of all its ancestors |
| **An empty file beside the directory** | Any change inside it, on every volume and for every client | Chosen |

## Fix

The job syncs `.reelswarm-output-NAME` before it publishes a directory. A watch looks for the markers of the item, of its ancestors and of the directories
inside it. The name is literal, so the volume's own rules for case apply. With a folded
name, creating `PACKAGE` as a parent would have deleted the marker of `package`.

An independent test then broke that fix in five ways:

| Leak | Cause | Fix |
|---|---|---|
| A new version with the same sizes and with mtimes in the future, in place of a held one | `touch` only had to exceed the time of the marker | The record keeps that time, and a later marker is a new delivery |
| A delivery in place of the watched directory | The marker beside that was not read | Its files are held like those of another volume. Holding everything below such a marker would hold each later export too |
| A held directory that is renamed and then gains or loses a file, is moved into a new one, or is copied in a tree | A rename leaves the marker behind, and the first fix compared only whole directories | The record keeps hashes of the last name, size and mtime of 64 files, and any item with one of them is held. All hashes of 100,000 frames would be 2 MB for each item |

## Test

`trees/watch_holds_delivered_directory_after_finder_visit` and `trees/watch_holds_directory_delivered_in_place_of_another`. The fault test allowed no other file beside the outputs. It now requires a marker for each
delivered directory, and allows none for a path that no subscription has requested.

## Cost and what remains

- One hidden file for each delivered directory, which stays after the user has deleted that. An export that later takes the name is held until `touch`.
- A directory is not recognized if it both gets a new entry and is renamed, moved or copied before the watch has held it as an output. That includes one
  that is older than the watch. `trees/xfail_watch_holds_directory_renamed_before_its_hold` shows it. An extended attribute in addition would cover most volumes.
- A few files that are taken out of a large held directory can miss the sample, and a copy that drops the mtimes always does.
- A directory that was held for another reason needs a second `touch`.
- The directories that earlier releases have delivered have only their mtime.
