# Keys at rest

## The problem

`identity` had the device's two secrets in plain bytes, so any backup of a data directory could act as that device and open every file that was ever shared with it.
All other keys are derived from these two. An admin's `root.key` can lie beside them.

Two things made this more than a library call. The ctime of `identity` is the sign of a restore, so a rewrite would end the unused tokens, pause watches and take the device out of quorums.
And a daemon starts before its user has logged in.

## What is stored where

| Option | Verdict |
|---|---|
| The two secrets in the keychain | No wrapping at all. But deleting a data directory would no longer erase the device, and `root.key` would need an item of its own |
| **A random storage key in the keychain, which wraps the secrets** | Chosen. Neither half is of use alone. The wrap is the construction of epoch wraps under another context |
| An item named by the device ID | A second conversion, or that of a copied directory, would replace the key that the backups need |
| **An item named by a hash of its key** | Chosen. No write can replace another key, and a wrong backup file is recognized before anything is written. Unused items stay in the keychain |

`keyring` 4.2.0 was the first choice. It keeps the result of its first connection for the life of the process, so a daemon that started before the Secret Service would wait forever.
`keyring-core` with the two stores of the same project connects for each attempt.

## A rewrite that is no restore

| Option | Verdict |
|---|---|
| A second file, `protected-identity`, and deletion of the first as the commit | Atomic. But restoring an earlier backup over the directory brings the plain file back beside it, and nothing shows which one counts |
| A marker file whose ctime replaces that of `identity` | A backup from before the marker leaves it untouched, so that restore goes unnoticed |
| **Rewrite `identity`, then record that its new ctime stands for the earlier one** | Chosen. Any restore of the file gives it a third ctime. A crash between the two writes counts as a restore, which is the safe mistake |

The protected file is version 2 of the same record, so that `8964bde` asks for an upgrade and does not call it corrupt. After `keys unprotect`, that release sees a restore, since it does not read the record.

## New devices

`init` and `join` set up a plain device and then convert it. Writing only protected bytes would gain nothing: the seed from which the keys are derived must be on disk before the
join request leaves, so that a lost reply can be repeated. It also keeps a keychain's prompt or failure from costing a token.

## Tested

`keys/keychain_protects_keys_and_lock_means_waiting` runs GNOME Keyring on a private bus: absent, locked, unlocked later, emptied, and restored from `keys backup`. A token from before the conversion still
admits a device after two restarts.

## What remains

- The macOS store only type-checks. Its keychain ties access to the code signature, so an unsigned upgrade will probably prompt once.
- A dismissed prompt returns after a minute at most.
- Exports of the root key and of the storage key have no passphrase.
