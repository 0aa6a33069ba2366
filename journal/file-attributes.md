# Times, modes and extended attributes

A single file lost its mtime and mode, and every share lost Finder tags and resource forks, without a word. The options were
compared by reasoning and by byte counts. Nothing here was timed.

Three constraints decide it. A single file's digest is the BLAKE3 hash of its content. Attributes are sealed under the file key. Devices
that run `3583b36` keep one index, and still fetch the content.

## A single file

| Where the metadata travels | Result |
|---|---|
| After the content, in the sealed stream | `3583b36` derives the layout from the listed size and checks the digest over all of it, so it fails or writes the trailer |
| New fields of `Share` | `3583b36` refuses a version 1 payload with further bytes, and does not index a version 2 one |
| A new kind of entry | The first guess. But `3583b36` retains unknown entries for good, so no release could compact one. Every file has an mtime, and an entry costs at least 512 bytes of its member's 48 MiB: 98,000 shares in a lifetime, retracted or not. A fetcher also could not know whether one is still on its way |
| An optional swarm message, stored with the copy | A holder that runs `3583b36` drops it, so a saved file could lose its attributes |
| Tags | 4 kB, but they show up in the lists and filters of `3583b36` |
| A second share beside the file | No size limit. But saving, retraction, resharing, lists and subscriptions would each have to treat two files as one, and `3583b36` would deliver the second one |
| Further `Grant`s | Compacted with the file, but each is a reshare in the audit log, and recovery keeps only a bounded number |
| **Direct wraps of the `Share`, to a key that no device can have** | Chosen |

`3583b36` checks only the number of direct wraps, and looks only for its own. The record arrives with the entry that a fetch already waits for, and is
preserved, recovered and compacted with it. It adds 114 bytes to the `Share` of a file without attributes. The costs:

- 32 wraps hold 2,544 bytes. Finder's tags, comments and `FinderInfo` and a small fork fit; a custom icon does not. The sharer and each fetcher are
  warned, and told to use a directory. A second share is the way to lift this limit.
- A large record leaves fewer wraps for devices, so the sharer may have to publish a `Rekey` first.
- When `3583b36` admits another device of its member, it unwraps the key of every file with a direct wrap. Its source puts that at a third of a second for a large index.

## A directory

A new version of the listing would be refused by `3583b36`. One AppleDouble file for each item would double the entries and need a second parser of
untrusted input. So one listed file holds all attributes. `3583b36` writes it out; this release stages it beside the tree, and keeps it in the output's
record, because the output is served by sealing it again and a volume may have dropped or changed the attributes themselves.

## Which attributes

On Linux, a name always gets the prefix `user.`, so no list has to be complete to keep out `security.*`, `system.*` and `trusted.*`. macOS has no namespaces,
so there a list of refused names decides. An allow list was rejected: it would silently drop what editing programs store. `com.apple.decmpfs` is on the
list because it can replace verified content.

The `xattr` crate reads into 4 KiB first and relies on `ERANGE`. XNU's `vfs_xattr.c` returns the start of a resource fork without that error, so forks would be cut
off silently. `rustix` is used, and asks for the length first.
