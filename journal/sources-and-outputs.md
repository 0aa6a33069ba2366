# Sources, outputs and directory shares

The choices here were reasoned, not compared by measurement.

## A source that changes

The size and mtime miss a rewrite with a restored mtime. A second hashing pass costs 30 to 120 s for 60 GB, which is
all the slack of the main job. The ctime cannot be restored and costs one `fstat` for each read, so it was chosen. Two
writes in one clock tick can share a ctime, so opening a source waits until its ctime is 20 ms old (2 s without fractions).

A `chmod` or a new extended attribute also fails the share.

## Writes that advance no timestamp

The ctime misses stores to already dirty pages of a shared mapping, and a `write` call that began before the share.
Tried on Linux 6.18, with a mapping whose descriptor was closed:

| Before the store | ctime advances on ext4 | On tmpfs |
|---|---|---|
| Nothing; also with `msync` or `munmap` afterwards | No | No |
| `sync_file_range` or `fdatasync` through a read-only descriptor | Yes | No |
| A new mapping, whose first access is the store | Yes | Yes |
| A new mapping, and a load from the page | Yes | No |

A read lease was refused on both for as long as the mapping existed.

| Option | Result |
|---|---|
| Write the whole source back before the first `fstat` | Rejected: a fresh export has gigabytes of dirty pages, which would delay the first piece |
| Fail the share if the lease is refused | Rejected: it fails a finished file that a program has left open |
| Read the source twice, but only if the lease is refused | Chosen. It needs no help from the file system, and a source without a writer costs four system calls per opened file |
| Write back each range just before reading it | Chosen where leases are unavailable, as for another user's file |

macOS has neither call. There `lsof` runs in the background at the start and again at the end, and a writer or any mapping
causes the second read. That path has not been run.

Every file is opened once more after sealing. That lease finds a mapping that was created meanwhile on tmpfs, and the `open`
makes an NFS client revalidate its cached attributes (reasoned from close-to-open consistency, not run). An unconditional second
read on network volumes was rejected: it comes from the client's cache, and cannot see pages that another machine has not written back.

## Publishing

The method is probed before the download: an unnamed file, then a no-replace rename, then a hard link. For a directory
on a volume without a no-replace rename, two alternatives were rejected. A plain `rename` replaces an empty directory.
`mkdir` followed by `rename` leaves an empty output after a crash. Such a fetch is refused, which excludes NFS.

Scanning the destination for unlocked staging cleans up only when somebody fetches there again, so the store also
records each staging path. A torn record could name an ancestor of that path, so its last component must equal the
record's own name.

## Directories

Staging the packed stream and then unpacking it doubles the writes and adds a pass after the last piece. Pieces are
written directly into their files instead, and one that arrives before the listing is deferred. All entries are
created first with `O_EXCL`, so the volume reports name collisions by its own rules and no Unicode table is needed.
The test kernel has no case folding, so the test simulates a collision with a hard link.

Refusing all symbolic links is simpler, but editing projects contain them. Lexical normalization is unsafe: with
`b -> .`, the target `b/..` leaves the tree. So `..` is allowed only at the start of a target.

Local Linux volumes are synced with one `syncfs`, which also waits for other programs' writes. Others get an `fsync`
for each entry and one full flush.

## macOS

It has been neither compiled nor run there. The calls were checked against the source of rustix 1.1.7 and excerpts of
Apple's `fcntl(2)`. `File::sync_all` is not enough: it is `F_FULLFSYNC`, which SMB mounts reject (golang/go pull request
64258), so that error falls back to `fsync`. Linux tests run the portable paths by making the Linux-only calls fail.

## ASC MHL

Its hashes are sequential and pieces arrive in any order, so the manifest needs its own read pass. `ascmhl` 1.2 verifies
new histories, and extended and nested ones in all six formats:
`cargo test -p reelswarm-store reference_tool -- --ignored`. `gix-ignore` was tried for the ignore patterns. It added
about 18 crates and rebuilt the derive macros, so `glob` replaced it.
