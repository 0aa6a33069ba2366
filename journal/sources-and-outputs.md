# Sources, outputs and directory shares

The choices here were reasoned, not compared by measurement.

## A source that changes

The size and mtime miss a rewrite with a restored mtime. A second hashing pass costs 30 to 120 s for 60 GB, which is
all the slack of the main job. The ctime cannot be restored and costs one `fstat` for each read, so it was chosen. Two
writes in one clock tick can share a ctime, so opening a source waits until its ctime is 20 ms old (2 s without fractions).

At first a `chmod`, a new extended attribute or a new `.DS_Store` also failed the share, and every fetch with it. A player or Finder causes
those by only looking.

| Option | Result |
|---|---|
| Ignore the ctime | Misses a rewrite with a restored mtime |
| After any new ctime, read the file twice | The first plan. It accepts a rewrite with a restored mtime of a part that has not been read yet, which `source_that_changes_during_sealing_fails_the_share` can do |
| Read it twice only if the mode, owner, link count, flags or attributes differ too; otherwise fail | Chosen. A change that leaves no trace, like a `chmod` to the same mode, still fails the share |

A directory with a new timestamp is listed again, and only a new name of the user fails the share. Files like `.DS_Store` are copied into memory at the start,
because Finder rewrites them in place. Leaving them out was rejected: `._NAME` holds the resource fork of `NAME`.

## Links that leave a directory

`--follow-links` replaces only the links that a share would refuse, so the links inside a bundle stay links. A link inside a followed directory is judged against that
directory and not against the share: `../x` can be inside the share by its text, and name another file there than on the sharer's disk.

## Names that a volume refuses

The type of the file system does not tell the rules. Measured through FUSE: exfat-fuse refuses `a:b` with `ENOENT` and accepts `CON` and `c.`; ntfs-3g with `windows_names` refuses
all three with `EINVAL`. So the output's name is created once inside the staging directory, and the Windows rules only explain a refusal.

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

The first run on those volumes found that exfat-fuse ignores `utimensat` with `UTIME_OMIT` for the access time, and reports success. Both times are now set, and the result is read back.
exFAT also has neither a no-replace rename nor hard links, so an ASC MHL manifest is renamed over its own reservation there.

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

It has not run there. `.ci/check-macos` type-checks it, and found an unused variable at its first run. conda-forge had no standard library for Apple silicon at
1.95, so the script installs a whole 1.96 toolchain. The C code of `aws-lc-sys` and `blake3` needs Apple's SDK, and is replaced with empty files.

The calls were checked against the source of rustix 1.1.7 and excerpts of
Apple's `fcntl(2)`. `File::sync_all` is not enough: it is `F_FULLFSYNC`, which SMB mounts reject (golang/go pull request
64258), so that error falls back to `fsync`. Linux tests run the portable paths by making the Linux-only calls fail.

| Problem | Apple's source | Options |
|---|---|---|
| Long send queues | XNU 12377 calls `tcp_notsent_lowat_check` only in the kqueue filter, which `poll` also uses | A small `SO_SNDBUF` would also cap the bytes in flight. Chosen: a flush polls the socket, and waits for the event if it is not writable |
| HFS+ stalls | `hfs_fsync` zero-fills every unwritten range at `F_FULLFSYNC`, and `hfs_filedone` at the last close | Only not extending the file is not enough: the picker also takes the newest pieces, and a stored copy has its log at the end. `UF_NODUMP` skips the fill at a sync but not at a close. Chosen: no extension, and no periodic sync or close while pieces arrive. A crash then loses that progress |
| Idle sleep | `caffeinate(8)` | The `keepawake` crate would add a D-Bus stack to the lock file. Chosen: `caffeinate -i -w`, until 15 minutes pass without progress |

## ASC MHL

Its hashes are sequential and pieces arrive in any order, so the manifest needs its own read pass. `ascmhl` 1.2 verifies
new histories, and extended and nested ones in all six formats:
`cargo test -p reelswarm-media reference_tool -- --ignored`. `gix-ignore` was tried for the ignore patterns. It added
about 18 crates and rebuilt the derive macros, so `glob` replaced it.
