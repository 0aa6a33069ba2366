# A watch shared a delivered directory after Finder had written into it

Found by a second reader of trees.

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
inside it. The mtime of the marker is the time that a `touch` has to exceed. The name is literal, so the volume's own rules for case apply. With a folded
name, creating `PACKAGE` as a parent would have deleted the marker of `package`.

A rename leaves the marker behind, so a watch also holds a directory that has the paths, sizes and mtimes of a held output.

## Test

`trees/watch_holds_delivered_directory_after_finder_visit`. The fault test allowed no other file beside the outputs. It now requires a marker for each
delivered directory, and allows none for a path that no subscription has requested.

## Cost and what remains

- One hidden file for each delivered directory, which stays after the user has deleted that. An export that later takes the name is held until `touch`.
- A directory is not recognized if it both gets a new entry and is renamed, moved or copied before the watch has held it.
- The directories that earlier releases have delivered have only their mtime.
