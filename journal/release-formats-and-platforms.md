# Formats, packaging and platforms of the first release

## Versions

Jobs, rules, rule states and audit lines were plain JSON or text, and a reader skipped what it could not parse. A renamed
field, or a downgrade, would have dropped queued jobs silently and then reused their file names. The binary `Record`
encoding was the other option, but it cannot be appended to and an admin cannot read it. They are now JSON lines in an
envelope with a version: a damaged line is skipped, and another version is an error.

`config.toml` is copied between machines and a store can be on a volume of its own, so the version of `identity` does not
cover them. For both, no stated version means 1 and a later one is refused, which changed no existing file. The `.path` files
belong to the store's version. `setup-seed` needs none: it is 32 random bytes that exist only during one command.

## Test vectors

Vectors that the implementation prints prove only that it has not changed. The wire vectors and the stored copy were
therefore encoded by a separate Python program, which is not committed. No encoding needed a correction.

The archived data directory has one current device, because a restored log with other devices would make the test dial
ports that it does not own. Its two other members are removed, which also puts removals and rekeys in the log. Rule IDs
depend on absolute paths, so the test moves the archived states to new rules.

## macOS

No Mac was available. With Rust 1.96 and `rust-std-aarch64-apple-darwin` from conda-forge, the whole workspace and its
tests pass `cargo check`. Nothing is linked, and the C code of the dependencies is skipped:

```sh
CC_aarch64_apple_darwin=true AR_aarch64_apple_darwin=true \
cargo check --workspace --all-targets --target aarch64-apple-darwin \
  --config 'target.aarch64-apple-darwin.aws_lc_0_48_0.include=""' \
  --config 'target.aarch64-apple-darwin.aws_lc_0_48_0.rustc-cfg=["universal","aws_lc_has_native_private_seed"]'
```

It found no error. Reading found two: `TCP_NOTSENT_LOWAT`, on which short queues depend, was compiled out because `socket2`
lacks it on macOS, and a resumed job synced its directory without the fallback for SMB volumes.

A debug build was then linked with `cargo-zigbuild` 0.25 and `ziglang` 0.17 from PyPI, which has stubs of the system
library and needs no Apple SDK. It took under 5 minutes of CPU, including the C code, and gave a Mach-O executable with no
undefined symbol:

```sh
cargo zigbuild --locked -p reelswarm --target aarch64-apple-darwin --profile link \
  --config 'profile.link.inherits="dev"' --config 'profile.link.package."*".opt-level=0'
```

## The configuration file

Of 29 variants of the file as editors save it, 20 were read correctly, none was misread and 9 were refused. Two refusals
were fixed: `storage_role` now ignores case, and an error on a line with a no-break space or a curly quote names that
character. Trying values found one silent misread, `"1.500 GB"`, which is 1500 GB in German; it is now refused.
